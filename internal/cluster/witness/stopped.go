package witness

import "tenure/internal/backend/backendrpc"

// LoadObservations returns what the stopped storage server of store has recorded.
func LoadObservations(store Store) ([]backendrpc.Observation, error) {
	record, err := loadRecord(store)
	return record.Observations, err
}
