package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
)

// ErrSuperseded is the reason of an exit when another process holds the server's name (R25).
var ErrSuperseded = errors.New("another process has replaced this backend server")

// errAwaitingPeers means that only a heartbeat can bring progress.
var errAwaitingPeers = errors.New("the peers have not confirmed the membership")

// generationShift separates a boot ID's counter from the random bits that make it unique.
const generationShift = 32

// runMerges takes the set through its boot, its catch-up, the cover of an exclusion, and anti-entropy.
func (r *replicaSet) runMerges() {
	s := r.server
	runtime := s.endpoint.Runtime
	var antiEntropyTime time.Duration
	for s.ctx.Err() == nil {
		var err error
		switch membership := r.membership.Load(); {
		case !r.isActive():
		case !r.isCurrent(membership):
			err = r.chooseBoot(membership)
		case !r.isCaughtUp(membership):
			err, antiEntropyTime = r.catchUp(membership), runtime.Now()
		default:
			err = errors.Join(r.coverExclusion(membership), r.mergeMissedImports(membership), r.updateMembership(r.permitOmission))
			if runtime.Now()-antiEntropyTime >= s.options.AntiEntropyInterval {
				r.runAntiEntropy(membership)
				antiEntropyTime = runtime.Now()
			}
		}
		if err != nil && !errors.Is(err, errAwaitingPeers) && !errors.Is(err, errMergeOutdated) {
			s.logger.Debug("backend merge failed; retrying", "set", r.members, "error", err)
			runtime.Sleep(s.options.RetryInterval)
			continue
		}
		r.wake.Wait(heartbeatInterval)
	}
}

func (r *replicaSet) hasPendingMerge(membership *backendrpc.Membership) bool {
	return !r.isCaughtUp(membership) || r.findUncoveredPeer(membership) != nil
}

// chooseBoot records a new boot ID above all that the peers know, unless this process has been replaced.
func (r *replicaSet) chooseBoot(membership *backendrpc.Membership) error {
	s, recorded := r.server, membership.Boots[r.position]
	for _, remote := range r.peers {
		if remote.getState().heartbeat == nil && !r.canSkipPeer(membership, remote) {
			return errAwaitingPeers
		}
	}
	// A heartbeat is published after its boots, so an unchanged membership includes the boots of both.
	if r.membership.Load() != membership {
		return errMergeOutdated
	}
	if err := r.checkSuccession(membership); err != nil {
		s.stop(err)
		return err
	}
	// A boot on this disk would make the right one look old when it returns.
	if slices.Contains(r.listBlockingDisks(membership, s.view.Load()), s.self.Name) {
		return errAwaitingPeers
	}
	// A set without keys blocks no disk, but may have keys by the time that the right one returns.
	if current := s.view.Load(); len(current.setGroups[r.members]) == 0 && current.isRefilling() {
		return errAwaitingPeers
	}
	isBehind := r.isBehindOwnBoot()
	if err := r.endBoot(s.getCommitCounts()); err != nil {
		return err
	}
	if membership.OwnBootID == 0 { // A disk with a boot and no lineage would pass for one of format 3.
		if err := r.extendLineage(&backendrpc.Lineage{}); err != nil {
			return err
		}
	}
	boot := backendrpc.Boot{Address: s.self.Address}
	boot.ID = (recorded.ID>>generationShift+1)<<generationShift | uint64(uint32(s.endpoint.Runtime.Random()))&^1
	r.bootID.Store(boot.ID)
	return r.updateMembership(func(next *backendrpc.Membership) {
		if next.Boots[r.position].GetRunID() == recorded.GetRunID() {
			next.IsOld = isBehind || isOldDisk(next, next, r.position)
			raiseBoot(next, r.position, boot)
			next.OwnBootID = boot.ID
		}
	})
}

// checkSuccession fails if the name has run elsewhere since this disk was last used, or is running elsewhere now.
// Safety needs neither check, since only the highest boot counts. They keep an old process from displacing its successor.
func (r *replicaSet) checkSuccession(membership *backendrpc.Membership) error {
	s, recorded := r.server, membership.Boots[r.position]
	runID := recorded.GetRunID()
	if runID == 0 || runID == r.bootID.Load() {
		return nil
	}
	if membership.OwnBootID != 0 && runID != membership.OwnBootID && recorded.Address != s.self.Address {
		return s.describeSuccessor(recorded.Address)
	}
	holder := rpc.Peer{Name: s.self.Name, Address: recorded.Address}
	if _, err := backendrpc.CheckBoot.Call(s.endpoint, holder, s.options.PeerTimeout, &backendrpc.PeerRoute{Set: r.members, BootID: runID}); err == nil {
		return fmt.Errorf("%w: %s is running at %s; stop one of the two", ErrSuperseded, s.self.Name, recorded.Address)
	}
	return nil
}

// checkRegistration is checkSuccession for a server without slots, which has no peers. It stops the server and returns false if next has
// replaced its address by another. The disk then never stores next, so every later start fails too, and registers nothing.
func (s *Server) checkRegistration(current, next *backendrpc.Layout) bool {
	index := current.FindServer(s.self.Name)
	if index < 0 || current.Servers[index].Address != s.self.Address || next.Servers[index].Address == s.self.Address || next.CountSlots(index) > 0 {
		return true
	}
	s.stop(s.describeSuccessor(next.Servers[index].Address))
	return false
}

func (s *Server) describeSuccessor(address string) error {
	return fmt.Errorf("%w: %s has run at %s since this data directory was last used; to move it back here, stop it there and empty this directory",
		ErrSuperseded, s.self.Name, address)
}

// isCoveredBySurvivor reports whether the third member's disk covers the current exclusion of remote.
func (r *replicaSet) isCoveredBySurvivor(membership *backendrpc.Membership, remote *peer) bool {
	survivor := r.getOtherPeer(remote).getState().heartbeat
	return survivor != nil && survivor.Membership.Boots[remote.position] == membership.Boots[remote.position] && survivor.Membership.IsCovered[remote.position]
}

// canSkipPeer reports whether catch-up may proceed without remote: its current exclusion is covered by one of the other two
// disks, or waived by an operator. An emptied disk needs the operator, since it cannot tell the survivor from a replaced process (R25).
func (r *replicaSet) canSkipPeer(membership *backendrpc.Membership, remote *peer) bool {
	boot := membership.Boots[remote.position]
	if !boot.IsExcluded() || r.getOtherPeer(remote).getState().heartbeat == nil {
		return false
	}
	isCovered := membership.IsCovered[remote.position] || r.isCoveredBySurvivor(membership, remote)
	return isCovered && membership.HasCaughtUp || remote.waivedBootID.Load() == boot.ID
}

// listRequiredPeers returns the peers that catch-up must merge, once all of them have confirmed membership.
func (r *replicaSet) listRequiredPeers(membership *backendrpc.Membership) []*peer {
	var required []*peer
	for _, remote := range r.peers {
		if remote.getConfirmation(membership) != nil {
			required = append(required, remote)
		} else if !r.canSkipPeer(membership, remote) {
			return nil
		}
	}
	return required
}

// isOldDisk reports whether the disk that holds stored has missed a run of the member at position, by its own record or by latest.
func isOldDisk(stored, latest *backendrpc.Membership, position int) bool {
	return stored.IsOld || latest.Boots[position].GetRunID() > stored.OwnBootID
}

// listBlockingDisks returns the names of the members whose disks have never caught up or are known to be old, if they keep
// the set from catching up. Two such disks may replace the only two that hold an acknowledged write (R24).
func (r *replicaSet) listBlockingDisks(membership *backendrpc.Membership, current *view) []string {
	if r.isEmptyRecoverySource(membership) {
		return []string{r.server.self.Name}
	}
	if index := slices.IndexFunc(r.peers[:], r.isSoleNewerDisk); index >= 0 {
		return []string{r.server.self.Name, r.getOtherPeer(r.peers[index]).name}
	}
	names := r.listIncompleteDisks(membership, current)
	hasUsedDisk := membership.HasCaughtUp || slices.ContainsFunc(r.peers[:], func(remote *peer) bool {
		heartbeat := remote.getState().heartbeat
		return heartbeat == nil || heartbeat.Membership.HasCaughtUp
	})
	if len(names) <= 1 || r.isMergeApproved.Load() && hasUsedDisk {
		return nil
	}
	return names
}

// listIncompleteDisks returns the names of the members whose disks have never caught up or are known to be old.
func (r *replicaSet) listIncompleteDisks(membership *backendrpc.Membership, current *view) (names []string) {
	if len(current.setGroups[r.members]) == 0 {
		return nil
	}
	isIncomplete := func(stored *backendrpc.Membership, position int) bool {
		return !stored.HasCaughtUp || isOldDisk(stored, membership, position)
	}
	if isIncomplete(membership, r.position) || r.isBehindOwnBoot() {
		names = append(names, r.server.self.Name)
	}
	for _, remote := range r.peers {
		if heartbeat := remote.getState().heartbeat; heartbeat == nil || r.canSkipPeer(membership, remote) {
			continue
		} else if isIncomplete(&heartbeat.Membership, remote.position) || r.isPeerBehindOwnBoot(heartbeat) {
			names = append(names, remote.name)
		}
	}
	return names
}

// catchUp merges the required peers class by class, and lets each group count as soon as it has merged all of them (R3).
func (r *replicaSet) catchUp(membership *backendrpc.Membership) error {
	required, bootID := r.listRequiredPeers(membership), membership.Boots[r.position].ID
	if len(required) == 0 {
		return errAwaitingPeers
	}
	// This layout is at least the peers', so no earlier boot has acknowledged anything for a group that it does not assign to the set.
	current := r.server.view.Load()
	if len(r.listBlockingDisks(membership, current)) > 0 {
		return errAwaitingPeers
	}
	damaged := r.selectDamagedSource(membership, current, required)
	lineage, err := r.fetchLineages(membership, required, damaged)
	if err != nil {
		return err
	}
	offer := &lineageOffer{boots: membership.Boots, damaged: damaged, lineage: lineage}
	if r.offer != nil && r.offer.boots[r.position].ID == bootID && !r.offer.permitsSuccessor(offer) {
		return cmp.Or(r.excludeBoot(r.position, membership.Boots[r.position]), errMergeOutdated) // Clients check the next boot anew.
	}
	r.offer = offer
	r.pendingLineage.Store(&backendrpc.LineageReply{BootID: bootID, Lineage: *lineage})
	groups := current.setGroups[r.members]
	if len(groups) > 0 {
		r.recordAcceptedDisk(current)
	}
	var pending [backendrpc.ClassCount][]*group
	for _, replica := range r.server.groups {
		if len(groups) == 0 || groups[0] != replica {
			r.mergedBootIDs[replica.id].Store(bootID)
			continue
		}
		if groups = groups[1:]; r.mergedBootIDs[replica.id].Load() != bootID {
			pending[replica.id.GetClass()] = append(pending[replica.id.GetClass()], replica)
		}
	}
	if err := r.mergeSources(membership, required, damaged, pending); err != nil {
		return err
	}
	if err := r.extendLineage(lineage); err != nil {
		return err
	}
	if err := r.updateMembership(func(next *backendrpc.Membership) {
		next.MarkCaughtUp()
		r.permitOmission(next)
	}); err != nil {
		return err
	}
	r.caughtUpBootID.Store(bootID)
	r.isMergeApproved.Store(false)
	r.damage = sourceDamage{}
	r.notifyLoops()
	return nil
}

// mergeSources lets each group of pending count once it has merged all sources. damaged is nil, or one of them.
func (r *replicaSet) mergeSources(membership *backendrpc.Membership, sources []*peer, damaged *peer, pending [backendrpc.ClassCount][]*group) error {
	errs := make([]error, len(sources))
	for class := range backend.Class(backendrpc.ClassCount) {
		var mergeCounts [placement.GroupCount]int
		for index, remote := range sources {
			mergeGroups := remote.mergeGroups
			if remote == damaged {
				mergeGroups = remote.mergeIntactValues
			}
			errs[index] = errors.Join(errs[index], mergeGroups(membership, pending[class], func(merged *group) {
				if mergeCounts[merged.id]++; mergeCounts[merged.id] == len(sources) {
					r.mergedBootIDs[merged.id].Store(membership.Boots[r.position].ID)
				}
			}))
		}
	}
	r.recordSourceErrors(membership, sources, errs)
	return errors.Join(errs...)
}

// newMergeSource returns the boot of the peer that membership names. It is outdated once any boot changes.
func (p *peer) newMergeSource(membership *backendrpc.Membership) *mergeSource {
	r, boot := p.set, membership.Boots[p.position]
	return &mergeSource{
		server: r.server, peer: rpc.Peer{Name: p.name, Address: boot.Address}, route: backendrpc.PeerRoute{Set: r.members, BootID: boot.ID},
		isOutdated: func() bool { return r.membership.Load().Boots != membership.Boots },
	}
}

// mergeGroups merges the boot of the peer that membership names, until any boot changes.
func (p *peer) mergeGroups(membership *backendrpc.Membership, groups []*group, onMerged func(*group)) error {
	if len(groups) == 0 {
		return nil
	}
	r, source := p.set, p.newMergeSource(membership)
	startTime := r.server.endpoint.Runtime.Now()
	current, importedEpoch := r.server.view.Load(), p.getImportedEpoch(membership)
	err := source.mergeGroups(groups, func(merged *group) {
		p.mergeTimes[merged.id].Store(int64(startTime))
		r.markMergedImport(current, merged, importedEpoch)
		onMerged(merged)
	})
	return errors.Join(err, r.storeImportedEpoch())
}

func (r *replicaSet) runAntiEntropy(membership *backendrpc.Membership) {
	groups := r.server.view.Load().setGroups[r.members]
	for _, remote := range slices.DeleteFunc(slices.Clone(r.peers[:]), func(remote *peer) bool { return remote.getState().isAbsent }) {
		if err := remote.mergeWithLineage(membership, groups); err != nil {
			r.server.logger.Debug("anti-entropy failed", "peer", remote.name, "error", err)
		}
	}
}
