package index

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

// manifestReference records which runs a manifest names.
type manifestReference struct {
	name string
	// runNames ends with those of the journal.
	runNames     []string
	journalFloor FlushPosition
}

func newManifestReference(name string, current *state) manifestReference {
	reference := manifestReference{name: name, journalFloor: current.journal.floor}
	for _, listed := range current.runs {
		reference.runNames = append(reference.runNames, listed.Name)
	}
	reference.runNames = append(reference.runNames, current.journal.listNames()...)
	return reference
}

// WriteManifest stores the current list of runs, and returns its name for Open.
// If the runs have not changed, it returns the previous name, which is "" for an
// Index that was opened empty. The manifest and its runs are kept until a later
// manifest is passed to MarkCommitted.
func (x *Index) WriteManifest() (name string, err error) {
	x.manifestMutex.Acquire(1, sched.Forever)
	defer x.manifestMutex.Release(1)
	x.limitJournal()
	// The snapshot keeps the runs referenced until the manifest does.
	snapshot := x.NewSnapshot()
	defer snapshot.Close()
	reference := newManifestReference("", snapshot.state)
	x.mutex.Lock()
	previous := x.inventory.manifests[len(x.inventory.manifests)-1]
	x.mutex.Unlock()
	if slices.Equal(previous.runNames, reference.runNames) && previous.journalFloor == reference.journalFloor {
		return previous.name, nil
	}
	value, err := encodeManifest(snapshot.state)
	if err != nil {
		return "", err
	}
	reference.name = x.beginWrite(manifestNamePrefix)
	startTime := x.store.runtime.Now()
	err = x.store.backend.Put(x.partition, getValueKey(reference.name, 0), value)
	x.store.recordManifestPut(x.store.runtime.Now() - startTime)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.inventory.finishWrite(reference.name, 1)
	if err != nil {
		return "", fmt.Errorf("put manifest=%q of shard=%s: %w", reference.name, x.partition.Name, err)
	}
	x.inventory.manifests = append(x.inventory.manifests, reference)
	return reference.name, nil
}

// MarkCommitted states that a committed checkpoint of this epoch names the manifest,
// and that no later checkpoint will name an earlier one. It never blocks.
func (x *Index) MarkCommitted(name string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	position := slices.IndexFunc(x.inventory.manifests, func(reference manifestReference) bool { return reference.name == name })
	if position >= 0 {
		x.inventory.manifests, x.inventory.committed = slices.Delete(x.inventory.manifests, 0, position), true
	}
}

func (x *Index) readManifest(name string) (*manifestRecord, error) {
	value, err := backend.GetReferenced(x.store.backend, x.partition, getValueKey(name, 0), false)
	if err != nil {
		return nil, err
	}
	return decodeManifest(value)
}

func encodeManifest(current *state) ([]byte, error) {
	record := manifestRecord{Journal: current.journal.encode()}
	for _, listed := range current.runs {
		record.Runs = append(record.Runs, listed.runRecord)
	}
	payload, err := record.MarshalMsg(nil)
	return envelope.Wrap(formatVersion, payload), err
}

func decodeManifest(value []byte) (*manifestRecord, error) {
	var record manifestRecord
	if err := unwrapRecord(value, &record); err != nil {
		return nil, err
	}
	for _, listed := range slices.Concat(record.Runs, record.Journal.Runs) {
		if !listed.Segments.isValid() || len(listed.SummaryNumbers) != len(listed.Segments.Ends) {
			return nil, fmt.Errorf("%w: run=%q has an inconsistent list of %d segments", ErrMalformed, listed.Name, len(listed.SummaryNumbers))
		}
	}
	return &record, nil
}
