package replication

import (
	"errors"
	"fmt"

	"tenure/internal/backend/localstore"
	"tenure/internal/backend/wire"
	"tenure/internal/buffer"
	"tenure/internal/rpc"
)

// maxReadAttempts bounds the retries of a read that races with overwrites.
const maxReadAttempts = 4

// readValue returns the verified value of entry, which is not a tombstone.
func (s *Server) readValue(replica *group, entry wire.Entry) (*buffer.Buffer, error) {
	value, err := s.store.Read(replica.id.GetClass(), appendStoredKey(nil, entry))
	if err == nil && wire.ComputeChecksum(value.Bytes) != entry.Stamp.Checksum {
		value.Release()
		return nil, fmt.Errorf("%w: key %q fails its checksum", wire.ErrCorrupt, entry.Key)
	}
	return value, err
}

// readRecord returns the current state of key, with its value if it has one. A
// value that is missing or damaged is an error, never an absent key (R2).
func (s *Server) readRecord(replica *group, key string) (wire.Stamp, *buffer.Buffer, error) {
	for range maxReadAttempts {
		stamp := replica.getState(key).stamp
		if !stamp.HasValue() {
			return stamp, nil, nil
		}
		value, err := s.readValue(replica, wire.Entry{Key: key, Stamp: stamp})
		switch {
		case err == nil:
			return stamp, value, nil
		case errors.Is(err, localstore.ErrClosed):
			return wire.Stamp{}, nil, wire.ErrStopped
		case errors.Is(err, localstore.ErrNotFound):
			// A commit in progress may have removed the value. An empty write waits until it has published the new state.
			if err := s.applyWrite(write{group: replica}); err != nil {
				return wire.Stamp{}, nil, err
			}
		}
		if replica.markCorrupt(key, stamp) {
			s.logger.Warn("backend value is unreadable; a peer will repair it", "key", key, "error", err)
			return wire.Stamp{}, nil, fmt.Errorf("%w: server=%s key=%q: %w", wire.ErrCorrupt, s.getName(), key, err)
		}
	}
	return wire.Stamp{}, nil, fmt.Errorf("%w: key %q changed during %d reads", rpc.ErrOverloaded, key, maxReadAttempts)
}
