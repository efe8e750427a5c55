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

// replicaState says whether a replica has every acknowledged record, and whether it takes more. No replica returns to an earlier state.
type replicaState uint8

const (
	stateCatchingUp replicaState = iota // May lack acknowledged records, and refuses appends. The only successor is stateSealed.
	stateOpen                           // Was created empty for a new volume, and accepts appends.
	stateSealed                         // Lists every acknowledged record, and refuses appends.
)

// catalogState compares a replica's catalog with its records.
type catalogState uint8

const (
	catalogStale  catalogState = iota // Absent, or older than the last change.
	catalogFailed                     // Stale, and the last write has failed.
	catalogSaved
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
	// handedOverAt is the latest ChangedAt under which all listed replicas had every record of this one.
	handedOverAt clustermap.Version
	// openAt is when the replica last saw the volume open in its map.
	openAt time.Duration

	loadState loadState
	state     replicaState
	catalog   catalogState
	// hasJustSavedDamage is set if the last task that maintenance has started was the save for hasUnsavedDamage.
	hasJustSavedDamage bool
	// matchesReplicas is set once the replica has all that the other listed replicas can read, although it awaits a former server.
	matchesReplicas bool
	// verifiedAt is when the last complete scrub of the replica started, or else when the replica was created or scanned.
	verifiedAt time.Duration
	// incompleteFor is how long the replica has been listed, and damaged or not caught up, as of the last round of maintenance.
	incompleteFor time.Duration
	// leaseExpiry delays the deletion of a volume that the map has dropped, for downloads in progress.
	leaseExpiry time.Duration
	// holders has the time of the last renewal of each gateway that has not released its read lease.
	holders map[string]time.Duration
	// removed is set once deletion has begun. No disk operation starts afterwards.
	removed bool
	// isDeleted is set once the files are gone, and the table no longer has the replica. Queues of maintenance may still have it.
	isDeleted bool

	// stored holds the records that the replica should hold, and damaged those of them that it does not hold intact.
	// A record leaves damaged only when a read from the disk has verified it (R33).
	stored    record.Set
	damaged   record.Set
	usedBytes int64
	// lost holds the damaged records that no server could supply. A repair tries them again at lostRetryAt.
	lost        record.Set
	lostRetryAt time.Duration
	// hasLocalFault is set if the last task has failed with errLocalFault.
	hasLocalFault bool
	// unlinkedFiles holds the open extents that have lost their names, until a repair has copied their records.
	unlinkedFiles []*cachedFile
	// expectedBytes is the size that the running copy or catch-up leads to. It is valid if isMeasured is set.
	expectedBytes int64
	isMeasured    bool
	// isRepairCopy is set while a copy with CopyRequest.IsRepair runs.
	isRepairCopy bool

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

func (v *volume) isCaughtUp() bool { return v.state != stateCatchingUp }

func (v *volume) acceptsAppends() bool { return v.state == stateOpen }

// stopAppends makes the replica refuse appends permanently.
func (v *volume) stopAppends() {
	if v.state == stateOpen {
		v.state = stateSealed
	}
}

// invalidateCatalog follows each change of a field that the catalog records.
func (v *volume) invalidateCatalog() {
	if v.catalog == catalogSaved {
		v.catalog = catalogStale
	}
}

// needsCatalog reports whether the replica is final, and its catalog is not current.
func (v *volume) needsCatalog() bool {
	return v.state == stateSealed && v.pendingAppendCount == 0 && v.catalog != catalogSaved
}

func (v *volume) isOpenInMap() bool { return v.listed && v.entry.State == clustermap.VolumeOpen }

func (v *volume) setStored(stored record.Set) {
	v.stored, v.usedBytes = stored, stored.GetCount()*record.Size
}

// getIntactRecords returns the stored records that are not known to be damaged.
func (v *volume) getIntactRecords() record.Set { return v.stored.Subtract(v.damaged) }

// hasIntactRecords reports whether extent has stored records that are not known to be damaged, so that its file must exist.
func (v *volume) hasIntactRecords(extent uint64) bool {
	return v.stored.HasExtent(extent) && (!v.damaged.HasExtent(extent) || v.getIntactRecords().HasExtent(extent))
}

// awaitsRepair reports whether the replica has damaged records that some server may be able to supply.
func (v *volume) awaitsRepair() bool { return v.damaged.GetCount() > v.lost.GetCount() }

// isDamaged reports whether the replica lacks records whose loss no operator has accepted (R2). It requires v.entry.
func (v *volume) isDamaged() bool { return v.awaitsRepair() || len(v.lost) > 0 && !v.entry.Lost }

// hasUnsavedDamage reports whether the catalog is due before any repair, which may wait for a silent peer. A disk that refuses it delays no repair.
func (v *volume) hasUnsavedDamage() bool {
	return len(v.damaged) > 0 && v.needsCatalog() && v.catalog != catalogFailed && !v.removed
}

// hasLostRecords reports whether no server can supply some of the invalid records, except one that is declared lost (R2).
func (v *volume) hasLostRecords(invalid record.Set) bool {
	return v.listed && v.entry.Lost && !v.entry.IsUnmerged() && v.isCaughtUp() && len(invalid.Subtract(v.stored.Subtract(v.lost))) > 0
}
