package replication

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
)

// switchingReader is a read-only backend.Backend over this server's replicas of the slots that are switching away from it.
// It reads no quorum, so it may lack the writes that were acknowledged after this process had caught up.
type switchingReader struct{ server *Server }

// locateKey returns the encoded key and its group, which has caught up in the source set.
func (r switchingReader) locateKey(partition backend.Partition, key string) (string, *group, error) {
	encoded, err := backendrpc.EncodeKey(partition, key)
	if err != nil {
		return "", nil, err
	}
	current, replica := r.server.view.Load(), r.server.groups[r.server.locator.LocateGroup(encoded)]
	slot := &current.Slots[replica.id.GetSlot()]
	set := current.sets[slot.Others]
	if slot.Phase != backendrpc.PhaseSwitching || set == nil {
		return "", nil, fmt.Errorf("%w: slot %d is not switching away from %s", backendrpc.ErrTopologyMismatch, replica.id.GetSlot(), r.server.self.Name)
	}
	if set.getServingBootID(replica.id) == 0 || set.lacksCompletedImport(current, replica) {
		return "", nil, backendrpc.ErrCatchingUp
	}
	return encoded, replica, nil
}

// Get implements backend.Backend.
func (r switchingReader) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	encoded, replica, err := r.locateKey(partition, key)
	if err != nil {
		return nil, false, err
	}
	stamp, value, err := r.server.readRecord(replica, encoded, r.server.store.Read)
	if err != nil || !stamp.HasValue() {
		return nil, false, err
	}
	defer value.Release()
	return slices.Clone(options.ClipValue(value.Bytes)), true, nil
}

// List implements backend.Backend.
func (r switchingReader) List(partition backend.Partition, prefix, after string, limit int) (keys []string, err error) {
	encodedPrefix, replica, err := r.locateKey(partition, prefix)
	if err != nil {
		return nil, err
	}
	isInRange := func(encoded string) bool { return len(keys) < limit && strings.HasPrefix(encoded, encodedPrefix) }
	for start := encodedPrefix; isInRange(start); {
		start = replica.scanPage(start, func(encoded string, state keyState) bool {
			if !isInRange(encoded) {
				return false
			}
			if _, key := backendrpc.DecodeKey(encoded); key > after && state.stamp.HasValue() {
				keys = append(keys, key)
			}
			return true
		})
	}
	return keys, nil
}

// Put implements backend.Backend, and always fails.
func (switchingReader) Put(backend.Partition, string, []byte) error { return errors.ErrUnsupported }

// Delete implements backend.Backend, and always fails.
func (switchingReader) Delete(backend.Partition, ...string) error { return errors.ErrUnsupported }
