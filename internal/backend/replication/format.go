package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/envelope"
)

const (
	// formatVersion covers the server's own records and every stored key.
	formatVersion = 2
	// The server's own records are in ClassControl. No encoded key starts with their first byte.
	recordPrefix = "\xff"
	identityKey  = recordPrefix
	layoutKey    = recordPrefix + "layout"
	founderKey   = recordPrefix + "founder"
	scrubKey     = recordPrefix + "scrub"
	probeKey     = recordPrefix + "probe"
	// setPrefix starts the key of each replica set's membership, and lineageSuffix extends that to the key of its lineage.
	setPrefix     = recordPrefix + "set/"
	lineageSuffix = "/lineage"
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

// decodeStoredKey returns an entry whose key shares the memory of stored.
func decodeStoredKey(stored string) (backendrpc.Entry, error) {
	keyLength := len(stored) - stampBytes
	if keyLength < 1 || stored[len(stored)-1] > 1 {
		return backendrpc.Entry{}, fmt.Errorf("%w: stored key %q is malformed", backendrpc.ErrCorrupt, stored)
	}
	stamp := []byte(stored[keyLength:])
	return backendrpc.Entry{Key: stored[:keyLength], Stamp: backendrpc.Stamp{
		Version:  binary.BigEndian.Uint64(stamp),
		Checksum: binary.BigEndian.Uint64(stamp[8:]),
		Deleted:  stamp[16] == 1,
	}}, nil
}

func getMembershipKey(set backendrpc.ReplicaSet) string {
	return fmt.Sprintf("%s%d/%d/%d", setPrefix, set[0], set[1], set[2])
}

func (s *Server) listMembershipKeys() []string {
	return slices.DeleteFunc(s.records.listKeys(), func(key string) bool {
		return !strings.HasPrefix(key, setPrefix) || strings.HasSuffix(key, lineageSuffix)
	})
}

func getLineageKey(set backendrpc.ReplicaSet) string { return getMembershipKey(set) + lineageSuffix }

func encodeRecord(key string, record msgp.Marshaler) localstore.Mutation {
	encoded, _ := record.MarshalMsg(nil) // Generated encoders fail only on interface fields.
	return localstore.Mutation{Key: []byte(key), Value: envelope.Wrap(formatVersion, encoded)}
}

func (s *Server) storeRecord(key string, record msgp.Marshaler) error {
	return s.records.storeRecord(encodeRecord(key, record))
}

func (s *Server) loadRecord(key string, record msgp.Unmarshaler) error {
	return loadRecord(s.store, key, record)
}

// loadRecord leaves record unchanged if key is absent.
func loadRecord(store localstore.Reader, key string, record msgp.Unmarshaler) error {
	stored, err := store.Read(backend.ClassControl, []byte(key))
	if errors.Is(err, localstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read record %q: %w", key, err)
	}
	defer stored.Release()
	encoded, err := envelope.Unwrap(formatVersion, stored.Bytes)
	if err == nil {
		_, err = record.UnmarshalMsg(encoded)
	}
	if err != nil {
		return fmt.Errorf("decode record %q: %w", key, err)
	}
	return nil
}

// checkIdentity claims an empty store, upgrades one of format 1, and refuses one of another server or model.
func (s *Server) checkIdentity() error {
	expected := fmt.Sprintf("server=%s model=%s", s.self.Name, s.topology.Model)
	mutations := []localstore.Mutation{{Key: []byte(identityKey), Value: envelope.Wrap(formatVersion, []byte(expected))}}
	stored, err := s.store.Read(backend.ClassControl, []byte(identityKey))
	if errors.Is(err, localstore.ErrNotFound) {
		return s.store.Commit(backend.ClassControl, mutations)
	} else if err != nil {
		return err
	}
	defer stored.Release()
	if actual, err := envelope.Unwrap(1, stored.Bytes); err == nil {
		records, err := s.buildUpgradeRecords(string(actual))
		if err != nil {
			return err
		}
		return s.store.Commit(backend.ClassControl, append(mutations, records...))
	}
	actual, err := envelope.Unwrap(formatVersion, stored.Bytes)
	if err == nil && string(actual) != expected {
		err = fmt.Errorf("%w: the disk has %s, and the configuration has %s; correct data_dir, or restore cluster.backend", backendrpc.ErrTopologyMismatch, actual, expected)
	}
	return err
}

// buildUpgradeRecords returns the records that a disk of format 1 lacks. Such a disk has only the fingerprint of
// its layout. The configuration must still list that layout's servers first, and may list new ones after them.
func (s *Server) buildUpgradeRecords(identity string) ([]localstore.Mutation, error) {
	for serverCount := len(s.topology.Servers); serverCount >= backendrpc.ReplicaCount; serverCount-- {
		first, err := placement.New(backend.Topology{Model: s.topology.Model, Servers: s.topology.Servers[:serverCount]})
		if err != nil || identity != fmt.Sprintf("server=%s topology=%016x", s.self.Name, first.Fingerprint) {
			continue
		}
		records := []localstore.Mutation{encodeRecord(layoutKey, first.Layout)}
		for _, set := range listSets(first.Layout, first.FindServer(s.self.Name)) {
			records = append(records, encodeRecord(getMembershipKey(set), &backendrpc.Membership{HasCaughtUp: true}))
		}
		return records, nil
	}
	return nil, fmt.Errorf("%w: the disk has format 1 and %s; start %s once with the backend model, servers, hosts and zones that the cluster was created with",
		backendrpc.ErrTopologyMismatch, identity, s.self.Name)
}

// loadKeys fills the groups from the local store.
func (s *Server) loadKeys() error {
	now := s.endpoint.Runtime.Now()
	for class := range backendrpc.ClassCount {
		err := s.store.ScanKeys(backend.Class(class), func(stored string) error {
			if strings.HasPrefix(stored, recordPrefix) {
				s.records.loadCopy(stored)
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
			replica.setState(entry.Key, keyState{stamp: entry.Stamp, deleteTime: now, isLoaded: true})
			return nil
		})
		if err != nil {
			return fmt.Errorf("scan class %d: %w", class, err)
		}
	}
	return nil
}
