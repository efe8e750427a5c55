package replication

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

// recordStore keeps a copy of the server's own records in memory. No peer has them, and a start needs them, so the scrub rewrites a damaged one from here.
type recordStore struct {
	store  localstore.Store
	logger *slog.Logger
	// lock guards copies, and is held during a write.
	lock   *sched.Semaphore
	copies map[string][]byte
}

func newRecordStore(store localstore.Store, runtime sched.Runtime, logger *slog.Logger) *recordStore {
	return &recordStore{store: store, logger: logger, lock: sched.NewSemaphore(runtime, 1), copies: map[string][]byte{}}
}

// loadCopy runs at the start. It leaves the report of an unreadable record to whoever needs that record.
func (r *recordStore) loadCopy(key string) {
	if key == scrubKey || key == probeKey { // These are written directly, and a start needs neither.
		return
	}
	if value, err := readVerifiedRecord(key, r.store.Read); err == nil {
		r.copies[key] = value
	}
}

func (r *recordStore) storeRecord(record localstore.Mutation) error {
	r.lock.Acquire(1, sched.Forever)
	defer r.lock.Release(1)
	r.copies[string(record.Key)] = record.Value
	return r.store.Commit(backend.ClassControl, []localstore.Mutation{record})
}

func (r *recordStore) listKeys() []string {
	r.lock.Acquire(1, sched.Forever)
	defer r.lock.Release(1)
	return slices.Sorted(maps.Keys(r.copies))
}

// scrubRecords reads every record from the device, and rewrites the damaged ones.
func (r *recordStore) scrubRecords() {
	for _, key := range r.listKeys() {
		if _, err := readVerifiedRecord(key, r.store.ReadUncached); err != nil {
			r.logger.Warn("a record of the backend server is unreadable; rewriting it", "key", key[len(recordPrefix):], "error", err)
			r.lock.Acquire(1, sched.Forever)
			_ = r.store.Commit(backend.ClassControl, []localstore.Mutation{{Key: []byte(key), Value: r.copies[key]}}) // Commit reports the error.
			r.lock.Release(1)
		}
	}
}

func readVerifiedRecord(key string, read readFunction) ([]byte, error) {
	stored, err := read(backend.ClassControl, []byte(key))
	if err != nil {
		return nil, err
	}
	defer stored.Release()
	_, err = envelope.Unwrap(formatVersion, stored.Bytes)
	return bytes.Clone(stored.Bytes), err
}
