package storage

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/record"
)

type loadState uint8

const (
	loaded        loadState = iota // stored is complete.
	catalogUnread                  // The volume was found on disk at start.
	scanRequired                   // The volume has no valid catalog.
)

// volume is the state of one replica. replicaTable.mutex guards its fields.
type volume struct {
	id clustermap.VolumeID
	// entry is the volume in the current map, or nil.
	entry *clustermap.Volume
	// listed is set if entry names this server.
	listed bool
	// assignedAt is the highest ChangedAt under which this server was listed or was asked to copy.
	assignedAt clustermap.Version
	// handedOverAt is the latest ChangedAt under which both listed replicas had every record of this one.
	handedOverAt clustermap.Version
	// openAt is when the replica last saw the volume open in its map.
	openAt time.Duration

	loadState    loadState
	sealed       bool
	caughtUp     bool
	catalogSaved bool
	// matchesPartner is set once the replica has all that its partner can read, although it awaits the former server.
	matchesPartner bool
	// verifiedAt is when the last complete scrub of the replica started, or else when the replica was created or scanned.
	verifiedAt time.Duration
	// heldUntil delays the deletion of a volume that the map has dropped, for downloads in progress.
	heldUntil time.Duration
	// removed is set once deletion has begun. No disk operation starts afterwards.
	removed bool

	// stored holds the records that were synced, and damaged those of them that have since failed to verify.
	stored    record.Set
	damaged   record.Set
	usedBytes int64
	// lost holds the stored records that a repair has found invalid on every replica.
	lost record.Set
	// expectedBytes is the size that the running copy or catch-up leads to.
	expectedBytes int64

	// writeQueues holds the extents that have queued writes, and until the catalog is saved those that have had appends.
	writeQueues        map[uint64]*writeQueue
	pendingAppendCount int
	// userCount counts the reads and write queues that may have a file open.
	userCount int

	// taskRunning is set while a maintenance task or a copy runs. They exclude each other.
	taskRunning  bool
	retryAt      time.Duration
	failureCount int
	copyProgress copyProgress
}

func (v *volume) isOpenInMap() bool { return v.listed && v.entry.State == clustermap.VolumeOpen }

func (v *volume) setStored(stored record.Set) {
	v.stored, v.usedBytes = stored, stored.GetCount()*record.Size
}

// hasLostRecords reports whether no server can supply some of the invalid records, except one that is declared lost (R2).
func (v *volume) hasLostRecords(invalid record.Set) bool {
	return v.listed && v.entry.Lost && v.entry.FormerServer == "" && v.caughtUp && len(invalid.Subtract(v.stored.Subtract(v.lost))) > 0
}
