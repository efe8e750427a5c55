package replication

import (
	"errors"
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/rpc"
)

// maxReadAttempts bounds the retries of a read that races with overwrites.
const maxReadAttempts = 4

// readFunction is Read or ReadUncached of a localstore.Store.
type readFunction func(class backend.Class, key []byte) (*buffer.Buffer, error)

// readValue returns the verified value of entry, which is not a tombstone.
func readValue(replica *group, entry backendrpc.Entry, read readFunction) (*buffer.Buffer, error) {
	value, err := read(replica.id.GetClass(), appendStoredKey(nil, entry))
	if err == nil && backendrpc.ComputeChecksum(value.Bytes) != entry.Stamp.Checksum {
		value.Release()
		return nil, fmt.Errorf("%w: key %q fails its checksum", backendrpc.ErrCorrupt, entry.Key)
	}
	return value, err
}

// readCachedValue is readValue for the event loop, and returns only the selected range. It returns nil if the value needs readRecord.
func (s *Server) readCachedValue(replica *group, entry backendrpc.Entry, selected backend.GetOptions) *buffer.Buffer {
	if !entry.Stamp.HasValue() {
		return nil
	}
	class, storedKey := replica.id.GetClass(), appendStoredKey(make([]byte, 0, len(entry.Key)+stampBytes), entry)
	if isRange(selected) {
		return s.store.ReadCachedRange(class, storedKey, entry.Stamp.Checksum, selected)
	}
	value := s.store.ReadCached(class, storedKey)
	if value != nil && backendrpc.ComputeChecksum(value.Bytes) != entry.Stamp.Checksum {
		value.Release()
		return nil
	}
	return value
}

// readRecord returns the current state of key, with its value if it has one. A
// value that is missing or damaged is an error, never an absent key (R2).
func (s *Server) readRecord(replica *group, key string, read readFunction) (backendrpc.Stamp, *buffer.Buffer, error) {
	for range maxReadAttempts {
		stamp := replica.getState(key).stamp
		if !stamp.HasValue() {
			return stamp, nil, nil
		}
		value, err := readValue(replica, backendrpc.Entry{Key: key, Stamp: stamp}, read)
		switch {
		case err == nil:
			return stamp, value, nil
		case errors.Is(err, localstore.ErrClosed):
			return backendrpc.Stamp{}, nil, backendrpc.ErrStopped
		case diskio.ClassifyError(err) == diskio.ClassTransient:
			return backendrpc.Stamp{}, nil, fmt.Errorf("%w: server=%s key=%q: %w", rpc.ErrOverloaded, s.self.Name, key, err)
		case errors.Is(err, localstore.ErrNotFound):
			// A commit in progress may have removed the value. An empty write waits until it has published the new state.
			if err := s.applyWrite(write{group: replica}); err != nil {
				return backendrpc.Stamp{}, nil, err
			}
		}
		if replica.markCorrupt(key, stamp, true) {
			s.logger.Warn("backend value is unreadable; a peer will repair it", "key", key, "error", err)
			return backendrpc.Stamp{}, nil, fmt.Errorf("%w: server=%s key=%q: %w", backendrpc.ErrCorrupt, s.self.Name, key, err)
		}
	}
	return backendrpc.Stamp{}, nil, fmt.Errorf("%w: key %q changed during %d reads", rpc.ErrOverloaded, key, maxReadAttempts)
}
