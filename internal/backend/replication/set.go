package replication

import (
	"slices"
	"sync/atomic"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

// replicaSet is this server's membership in one set of three servers. It is one instance of spec/quorum.pml.
type replicaSet struct {
	server   *Server
	members  backendrpc.ReplicaSet
	position int
	peers    [backendrpc.ReplicaCount - 1]*peer
	// wake ends the wait of runMerges.
	wake sched.Signal

	// updateLock serializes the changes of membership, which is published only after it is on the disk.
	updateLock *sched.Semaphore
	membership atomic.Pointer[backendrpc.Membership]
	// bootID is the ID that this process chose last, or 0.
	bootID atomic.Uint64
	// mergedBootIDs holds, by GroupID, the boot under which the group caught up, and caughtUpBootID the one under which all did.
	mergedBootIDs  [placement.GroupCount]atomic.Uint64
	caughtUpBootID atomic.Uint64
	// spaceLevel is the backend.SpaceLevel of the quorum that has the most space.
	spaceLevel atomic.Uint32
	// lineage is on the disk, and changes under updateLock. pendingLineage is set by each attempt to catch up (R32).
	lineage        atomic.Pointer[backendrpc.Lineage]
	pendingLineage atomic.Pointer[backendrpc.LineageReply]
	// loadedBoots are this server's boots in the lineage when the process loaded the set. It never changes.
	loadedBoots []backendrpc.BootProgress
	// isRecoverySource means that this disk had yet to catch up after a recovery when the process loaded the set. It never changes.
	isRecoverySource bool
	// Only runMerges uses offer, which is nil before the first attempt to catch up, and damage.
	offer  *lineageOffer
	damage sourceDamage
	// hasUnrecordedWrite is set by a client's write, until recordWrites has run.
	hasUnrecordedWrite atomic.Bool
	// isMergeApproved is set by an operator, and lets the set catch up from empty or old disks once (R24).
	isMergeApproved atomic.Bool
	// maxReportedProgress holds, by position, the highest progress in any heartbeat.
	maxReportedProgress [backendrpc.ReplicaCount]atomic.Pointer[backendrpc.BootProgress]
}

func loadReplicaSet(server *Server, layout *backendrpc.Layout, members backendrpc.ReplicaSet) (*replicaSet, error) {
	runtime := server.endpoint.Runtime
	r := &replicaSet{
		server: server, members: members, position: members.FindPosition(layout.FindServer(server.self.Name)),
		wake: runtime.NewSignal(), updateLock: sched.NewSemaphore(runtime, 1),
	}
	for index := range r.peers {
		position := (r.position + 1 + index) % backendrpc.ReplicaCount
		r.peers[index] = &peer{set: r, position: position, name: layout.Servers[members[position]].Name, wake: runtime.NewSignal()}
		r.peers[index].contactTime.Store(int64(runtime.Now()))
	}
	membership := &backendrpc.Membership{HasCaughtUp: server.predatesFirstLayout.Load() && isFirstSet(layout, members), ImportedEpoch: initialEpoch}
	r.membership.Store(membership)
	if err := server.loadRecord(getMembershipKey(members), membership); err != nil {
		return nil, err
	}
	r.isRecoverySource = membership.RecoverySources[r.position]
	r.approveRecoveredMerge(membership, r.position)
	return r, r.loadLineage()
}

func (r *replicaSet) start() {
	for _, remote := range r.peers {
		r.server.endpoint.Runtime.Go(remote.runHeartbeats)
	}
	r.server.endpoint.Runtime.Go(r.runMerges)
}

func (r *replicaSet) isActive() bool { return slices.Contains(r.server.view.Load().activeSets, r) }

func (r *replicaSet) getOtherPeer(remote *peer) *peer {
	if r.peers[0] == remote {
		return r.peers[1]
	}
	return r.peers[0]
}

// isCurrent reports whether membership names this process, and does not exclude it.
func (r *replicaSet) isCurrent(membership *backendrpc.Membership) bool {
	bootID := r.bootID.Load()
	return bootID != 0 && membership.Boots[r.position].ID == bootID
}

func (r *replicaSet) isCaughtUp(membership *backendrpc.Membership) bool {
	bootID := r.caughtUpBootID.Load()
	return bootID != 0 && membership.Boots[r.position].ID == bootID
}

// getServingBootID returns the boot under which group counts toward quorums, or 0 (R3).
func (r *replicaSet) getServingBootID(group placement.GroupID) uint64 {
	bootID := r.membership.Load().Boots[r.position].ID
	if r.mergedBootIDs[group].Load() != bootID {
		return 0
	}
	return bootID
}

// getBootIDs returns the recorded IDs of the peers, and ownBootID. The ID of an excluded peer matches no process (R25).
func (r *replicaSet) getBootIDs(ownBootID uint64) (bootIDs backendrpc.BootIDs) {
	for position, boot := range &r.membership.Load().Boots {
		bootIDs[position] = boot.ID
	}
	bootIDs[r.position] = ownBootID
	return bootIDs
}

// updateMembership stores and publishes what change makes of a copy of the membership.
func (r *replicaSet) updateMembership(change func(next *backendrpc.Membership)) error {
	previous := r.membership.Load()
	next := *previous
	if change(&next); next == *previous {
		return nil
	}
	if !r.updateLock.Acquire(1, r.server.options.PeerTimeout) {
		return errDiskStalled
	}
	defer r.updateLock.Release(1)
	next = *r.membership.Load()
	change(&next)
	if err := r.server.storeRecord(getMembershipKey(r.members), &next); err != nil {
		return err
	}
	r.membership.Store(&next)
	r.notifyLoops()
	return nil
}

func (r *replicaSet) notifyLoops() {
	r.wake.Notify()
	for _, remote := range r.peers {
		remote.wake.Notify()
	}
}

// hasRecorded reports whether raiseBoot would ignore each of boots, now and later.
func (r *replicaSet) hasRecorded(boots [backendrpc.ReplicaCount]backendrpc.Boot) bool {
	for position, recorded := range &r.membership.Load().Boots {
		if boots[position].ID > recorded.ID {
			return false
		}
	}
	return true
}

// raiseBoot records boot unless a later one is known. So a replaced process never regains its position (R25).
func raiseBoot(membership *backendrpc.Membership, position int, boot backendrpc.Boot) {
	if boot.ID > membership.Boots[position].ID {
		membership.Boots[position], membership.IsCovered[position] = boot, false
	}
}
