package metadata

import (
	"cmp"
	"errors"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// Errors of the maintenance calls.
var (
	// ErrEntryChanged means that the entry is gone, is covered, or differs from the expected one. Nothing was changed.
	ErrEntryChanged = errors.New("entry changed since it was scanned")
	// ErrVolumeRejected means that a replacement piece is in a volume that the map lacks or has condemned, or that has too few copies.
	ErrVolumeRejected = errors.New("replacement piece is in an unknown or condemned volume, or in one with too few copies")
)

// ShardStatus describes a shard that is being served.
type ShardStatus struct {
	ID    clustermap.ShardID
	Epoch clustermap.Version
}

// ListShards returns the shards that are being served, in order of ID.
func (s *Server) ListShards() []ShardStatus {
	current := s.owner.Load()
	if current == nil {
		return nil
	}
	var statuses []ShardStatus
	for _, serving := range current.listServingShards() {
		statuses = append(statuses, ShardStatus{serving.id, serving.epoch})
	}
	return statuses
}

// GetRequestCount returns the number of reads and writes that clients have sent.
func (s *Server) GetRequestCount() uint64 { return s.counters.reads.Load() + s.counters.writes.Load() }

func (s *Server) findServingShard(id clustermap.ShardID) (*shard, error) {
	if active := s.owner.Load(); active != nil {
		if target := active.findShard(id); target != nil && target.getState() == stateServing {
			return target, nil
		}
	}
	return nil, errNotServing
}

// Refresh points entry's object to replacement, which holds the same bytes, and dates it now, if that version is
// current and not covered. The ETag and Last-Modified stay. It returns after the commit.
func (s *Server) Refresh(entry *metadatarpc.Entry, replacement []object.Piece) error {
	return s.decideEntry(entry, func(t *transaction, indexKey []byte, current *metadatarpc.Entry) error {
		bucket := t.clusterMap.FindBucket(entry.Bucket)
		if !isSameVersion(current, entry) || !isRefreshable(bucket, entry.Key) || isCovered(t.clusterMap, entry.Bucket, entry.Key, &current.Object) {
			return ErrEntryChanged
		}
		if !t.acceptsPieces(replacement, bucket.Limits.GetCopyCount()) {
			return ErrVolumeRejected
		}
		if o := t.shard.owner; o.log.IsOverloaded() || o.isBehindOnFlushes() {
			return errOverloaded
		}
		current.Object.Pieces, current.Object.WrittenAt = replacement, t.getWriteTime(bucket, current.Object.WrittenAt)
		t.stageObject(indexKey, &current.Object)
		return nil
	})
}

func isSameVersion(left, right *metadatarpc.Entry) bool {
	return left.Object.Creator == right.Object.Creator && left.Object.WrittenAt == right.Object.WrittenAt && left.Object.ETag == right.Object.ETag
}

// PieceMove replaces the piece Old by Replacement, which holds the same bytes.
type PieceMove struct {
	Old         object.Piece
	Replacement []object.Piece
}

// Relocate applies those of moves whose pieces entry's object or part still has, and returns
// ErrEntryChanged if there are none. The ETag and the version stay. It returns after the commit.
func (s *Server) Relocate(entry *metadatarpc.Entry, moves ...PieceMove) error {
	return s.decideEntry(entry, func(t *transaction, indexKey []byte, current *metadatarpc.Entry) error {
		if current.UploadID == "" && isCovered(t.clusterMap, current.Bucket, current.Key, &current.Object) {
			return ErrEntryChanged
		}
		pieces, movedCount := slices.Clone(current.Object.Pieces), 0
		for _, move := range moves {
			position := slices.Index(pieces, move.Old)
			if position < 0 {
				continue
			}
			if !t.acceptsPieces(move.Replacement, t.clusterMap.GetCopyCount(current.Bucket)) {
				return ErrVolumeRejected
			}
			pieces, movedCount = slices.Replace(pieces, position, position+1, move.Replacement...), movedCount+1
		}
		if movedCount == 0 {
			return ErrEntryChanged
		}
		current.Object.Pieces = pieces
		if current.UploadID == "" {
			t.stageObject(indexKey, &current.Object)
		} else {
			t.stageValue(index.KindSet, indexKey, current)
		}
		return nil
	})
}

// Expire deletes entry's object, or its upload with all parts, if that version
// is still current. It ignores write rules, and returns after the commit.
func (s *Server) Expire(entry *metadatarpc.Entry) error {
	return s.decideEntry(entry, func(t *transaction, _ []byte, current *metadatarpc.Entry) error {
		if entry.PartNumber != 0 || !isSameVersion(current, entry) {
			return ErrEntryChanged
		}
		if current.UploadID == "" {
			t.stageRemoval(current.Bucket, current.Key, &current.Object)
			return nil
		}
		parts, err := t.loadParts(current.UploadID)
		if err == nil {
			t.stageUploadRemoval(current, parts)
		}
		return err
	})
}

// entryChange is the submission of a maintenance call. Those free space, and the collector paces them, so overload refuses none.
type entryChange struct {
	indexKey []byte
	modify   entryDecision
	done     sched.Signal
	err      error
}

func (e *entryChange) decide(t *transaction) error {
	value, err := t.getValue(e.indexKey)
	if value == nil {
		return cmp.Or(err, ErrEntryChanged)
	}
	current, err := decodeEntry(e.indexKey, value)
	if err != nil {
		return err
	}
	return e.modify(t, e.indexKey, &current)
}

func (e *entryChange) finish(err error) {
	e.err = err
	e.done.Notify()
}

func (e *entryChange) getWaiter() commitlog.Waiter { return e.finish }

func (*entryChange) reserveMemory() bool { return true }

// entryDecision examines the current state of an entry, and may stage changes in t.
type entryDecision func(t *transaction, indexKey []byte, current *metadatarpc.Entry) error

// decideEntry runs modify on the current state of entry, in its key's order.
func (s *Server) decideEntry(entry *metadatarpc.Entry, modify entryDecision) error {
	active := s.owner.Load()
	if active == nil {
		return errNotServing
	}
	keyHash := clustermap.HashKey(entry.Bucket, entry.Key)
	target := active.findShardByHash(keyHash)
	if target == nil {
		return errNotServing
	}
	change := &entryChange{indexKey: getEntryKey(entry), modify: modify, done: s.Endpoint.Runtime.NewSignal()}
	target.submit(keyHash, change)
	change.done.Wait(sched.Forever)
	return change.err
}

func getEntryKey(entry *metadatarpc.Entry) []byte {
	switch {
	case entry.UploadID == "":
		return appendObjectKey(nil, entry.Bucket, entry.Key)
	case entry.PartNumber == 0:
		return getUploadKey(entry.Bucket, entry.Key, entry.UploadID)
	default:
		return getPartKey(entry.UploadID, entry.PartNumber)
	}
}
