package metadata

import (
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

// errNeedsRead aborts a decision that needs a backend read. It runs again after the read.
var errNeedsRead = errors.New("decision needs a backend read")

// prefetched holds what was read from the backend for one request. It stays
// current, because the request holds its key's queue.
type prefetched struct {
	// values maps an index key to its value, or to nil if it is absent.
	values map[string][]byte
	// parts is set once the parts of the request's upload are read, and assembly once a completion has joined them.
	parts    *uploadParts
	assembly *assembly
	// hasLargeUploadSlot is set while the request holds one of largeUploadSlots, which bounds the memory of both.
	hasLargeUploadSlot bool
	// pieceChecks is what checkPiecesSurvive has read, and lossErr its result.
	pieceChecks []pieceCheck
	lossErr     error
	// mapVersion is that of the first decision that needed a read.
	mapVersion clustermap.Version
}

// transaction is a decision's view of a shard. Each shard reuses one under its mutex.
type transaction struct {
	shard      *shard
	clusterMap *clustermap.Map
	prefetched *prefetched
	// missingKey or missingTask names what errNeedsRead asks for.
	missingKey  []byte
	missingTask func() error
	// record holds the staged changes.
	record []byte
	// removedParts, if set, holds further changes that a goroutine has prepared. stageDisplaced adds them to record.
	removedParts *uploadParts
	// decidedPosition is set if the decision gives a pipelined write a final status.
	decidedPosition *metadatarpc.PipelinePosition
	// keyScratch and valueScratch are valid until the next call that builds a key or value.
	keyScratch, valueScratch []byte
	// objectKey and objectValue are the last object entry that getValue returned.
	objectKey, objectValue []byte
	footprint              usage.Footprint
	// write is the storage of decideWrite, whose local value would escape to the heap.
	write clientWrite
}

func (t *transaction) reset(clusterMap *clustermap.Map, values *prefetched) {
	t.clusterMap, t.prefetched = clusterMap, values
	t.missingKey, t.missingTask, t.removedParts, t.decidedPosition = nil, nil, nil, nil
	t.record, t.objectKey, t.objectValue = t.record[:0], t.objectKey[:0], nil
	if cap(t.record) > 1<<16 {
		t.record, t.valueScratch = nil, nil
	}
}

// runBlocking aborts the decision. It runs again once task has succeeded, without the mutex and still in its key's turn.
func (t *transaction) runBlocking(task func() error) error {
	t.missingTask = task
	return errNeedsRead
}

// load decodes the value of indexKey into target, and reports whether it exists.
func (t *transaction) load(indexKey []byte, target msgp.Unmarshaler) (bool, error) {
	value, err := t.getValue(indexKey)
	if value == nil {
		return false, err
	}
	return true, decodeValue(indexKey, value, target)
}

// getValue returns nil if indexKey is absent.
func (t *transaction) getValue(indexKey []byte) ([]byte, error) {
	value, err := t.findValue(indexKey)
	if err == nil && isObjectKey(indexKey) {
		t.objectKey, t.objectValue = append(t.objectKey[:0], indexKey...), value
	}
	return value, err
}

// discardStaleObject forgets a prefetched object if a group of its bucket may have been removed since
// the read. A merge may have dropped that entry, and the map would no longer show that it is covered (R20).
func (t *transaction) discardStaleObject(indexKey []byte) {
	id, _ := splitObjectKey(indexKey)
	if bucket := t.clusterMap.FindBucket(id); bucket != nil && bucket.Retention.GroupsChangedAt > t.prefetched.mapVersion {
		delete(t.prefetched.values, string(indexKey))
		t.prefetched.mapVersion = t.clusterMap.Version
	}
}

func (t *transaction) findValue(indexKey []byte) ([]byte, error) {
	if t.prefetched != nil {
		if isObjectKey(indexKey) {
			t.discardStaleObject(indexKey)
		}
		if value, cached := t.prefetched.values[string(indexKey)]; cached {
			return value, nil
		}
	}
	value, found, ready := t.shard.index.TryGet(indexKey)
	if !ready {
		t.missingKey = append([]byte(nil), indexKey...)
		return nil, errNeedsRead
	}
	if !found {
		return nil, nil
	}
	return value, nil
}

func decodeValue(indexKey, value []byte, target msgp.Unmarshaler) error {
	_, err := target.UnmarshalMsg(value)
	return wrapDecodeError(indexKey, err)
}

func (t *transaction) stageValue(kind index.Kind, indexKey []byte, value msgp.Marshaler) {
	encoded, err := value.MarshalMsg(t.valueScratch[:0])
	if err != nil {
		panic(fmt.Sprintf("encode %T for index key %q: %v", value, indexKey, err))
	}
	t.valueScratch = encoded
	t.record = appendMutation(t.record, kind, indexKey, encoded)
}

// mayStoreCompactValues reports whether every reader of the shard can decode the compact form (R45).
func (t *transaction) mayStoreCompactValues() bool {
	return t.shard.owner.Endpoint.GetClusterVersion().IsActive(object.CompactVersion)
}

func (t *transaction) stageObject(indexKey []byte, version *object.Object) {
	t.valueScratch = version.AppendStored(t.valueScratch[:0], t.mayStoreCompactValues())
	t.record = appendMutation(t.record, index.KindSet, indexKey, t.valueScratch)
}

func (t *transaction) stageDelete(indexKey []byte) {
	t.record = appendMutation(t.record, index.KindDelete, indexKey, nil)
}

// getObjectKey returns a key that is valid until the next use of keyScratch.
func (t *transaction) getObjectKey(bucket clustermap.BucketID, key string) []byte {
	t.keyScratch = appendObjectKey(t.keyScratch[:0], bucket, key)
	return t.keyScratch
}
