package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/envelope"
)

const (
	// formatVersion covers the identity and every stored key.
	formatVersion = 1
	// identityKey is in ClassControl. No encoded key starts with its byte.
	identityKey = "\xff"
	// stampBytes is the size of the version, the checksum and the tombstone flag.
	stampBytes = 17
)

// appendStoredKey appends the local store's key for entry. It includes the
// stamp, so a start reads no value and a stored key never changes its value.
func appendStoredKey(stored []byte, entry backendrpc.Entry) []byte {
	stored = append(stored, entry.Key...)
	stored = binary.BigEndian.AppendUint64(stored, entry.Stamp.Version)
	stored = binary.BigEndian.AppendUint64(stored, entry.Stamp.Checksum)
	if entry.Stamp.Deleted {
		return append(stored, 1)
	}
	return append(stored, 0)
}

func decodeStoredKey(stored []byte) (backendrpc.Entry, error) {
	keyLength := len(stored) - stampBytes
	if keyLength < 1 || stored[len(stored)-1] > 1 {
		return backendrpc.Entry{}, fmt.Errorf("%w: stored key %q is malformed", backendrpc.ErrCorrupt, stored)
	}
	stamp := stored[keyLength:]
	return backendrpc.Entry{Key: string(stored[:keyLength]), Stamp: backendrpc.Stamp{
		Version:  binary.BigEndian.Uint64(stamp),
		Checksum: binary.BigEndian.Uint64(stamp[8:]),
		Deleted:  stamp[16] == 1,
	}}, nil
}

// checkIdentity claims an empty store, and refuses one of another server, topology or format.
func (s *Server) checkIdentity() error {
	expected := fmt.Sprintf("server=%s topology=%016x", s.getName(), s.placement.Fingerprint)
	stored, err := s.store.Read(backend.ClassControl, []byte(identityKey))
	if errors.Is(err, localstore.ErrNotFound) {
		identity := envelope.Wrap(formatVersion, []byte(expected))
		return s.store.Commit(backend.ClassControl, []localstore.Mutation{{Key: []byte(identityKey), Value: identity}})
	} else if err != nil {
		return err
	}
	defer stored.Release()
	actual, err := envelope.Unwrap(formatVersion, stored.Bytes)
	if err == nil && string(actual) != expected {
		err = fmt.Errorf("%w: the disk has %s and the configuration has %s; the model, the server names and their failure domains cannot change",
			backendrpc.ErrTopologyMismatch, actual, expected)
	}
	return err
}

// loadKeys fills the groups from the local store.
func (s *Server) loadKeys() error {
	now := s.endpoint.Runtime.Now()
	for class := range backendrpc.ClassCount {
		err := s.store.ScanKeys(backend.Class(class), func(stored []byte) error {
			if string(stored) == identityKey {
				return nil
			}
			entry, err := decodeStoredKey(stored)
			if err != nil {
				return err
			}
			replica, err := s.locateGroup(entry.Key)
			if err != nil {
				return err
			}
			replica.setState(entry.Key, keyState{stamp: entry.Stamp, deleteTime: now})
			return nil
		})
		if err != nil {
			return fmt.Errorf("scan class %d: %w", class, err)
		}
	}
	return nil
}
