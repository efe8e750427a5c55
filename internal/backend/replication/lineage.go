package replication

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// This file keeps the lineage of a replica set, by which a client tells a restart from a rollback (R32).

func (s *Server) getCommitCounts() (counts backendrpc.CommitCounts) {
	for class := range counts {
		counts[class] = s.store.GetCommitCount(backend.Class(class))
	}
	return counts
}

// loadLineage ends the disk's last boot at once, since this process's commits would otherwise count as that boot's after the next start.
func (r *replicaSet) loadLineage() error {
	lineage := inferLineage(r.membership.Load(), r.position) // A stored one replaces it.
	r.lineage.Store(lineage)
	if err := r.server.loadRecord(getLineageKey(r.members), lineage); err != nil {
		return err
	}
	r.loadProgress(lineage)
	return r.endBoot(r.server.startCommitCounts)
}

// updateLineage stores and publishes what change makes of a copy of the lineage.
func (r *replicaSet) updateLineage(change func(next *backendrpc.Lineage)) error {
	if !r.updateLock.Acquire(1, r.server.options.PeerTimeout) {
		return errDiskStalled
	}
	defer r.updateLock.Release(1)
	next := *r.lineage.Load()
	change(&next)
	if err := r.server.storeRecord(getLineageKey(r.members), &next); err != nil {
		return err
	}
	r.lineage.Store(&next)
	return nil
}

func (r *replicaSet) extendLineage(merged *backendrpc.Lineage) error {
	return r.updateLineage(func(next *backendrpc.Lineage) { next.Merge(merged) })
}

// endBoot adds the last boot on this disk to the lineage, unless that has been done.
func (r *replicaSet) endBoot(counts backendrpc.CommitCounts) error {
	bootID := r.membership.Load().OwnBootID
	if bootID == r.lineage.Load().EndedBootID {
		return nil
	}
	return r.updateLineage(func(next *backendrpc.Lineage) {
		next.AddBoot(r.position, backendrpc.BootProgress{BootID: bootID, CommitCounts: counts})
		next.EndedBootID = bootID
	})
}

// fetchLineages returns the lineage that this disk has after a merge of sources that starts later.
// Every merge within the set begins with it, and it fails if that would mix two histories.
func (r *replicaSet) fetchLineages(membership *backendrpc.Membership, sources ...*peer) (*backendrpc.Lineage, error) {
	histories := []diskHistory{r.getOwnHistory()}
	merged := *histories[0].lineage
	for _, source := range sources {
		boot := membership.Boots[source.position]
		request := &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: r.members, BootID: boot.ID}, IsForMerge: true}
		if !r.isCaughtUp(membership) {
			request.MergingBootIDs[r.position] = membership.Boots[r.position].GetRunID()
		}
		reply, err := backendrpc.GetLineage.Call(r.server.relaying, rpc.Peer{Name: source.name, Address: boot.Address}, r.server.options.PeerTimeout, request)
		if err != nil {
			return nil, fmt.Errorf("get the lineage of %s: %w", source.name, err)
		}
		history := diskHistory{position: source.position, lineage: &reply.Lineage}
		if err := checkSources(histories, history); err != nil {
			return nil, err
		}
		histories = append(histories, history)
		merged.Merge(&reply.Lineage)
	}
	return &merged, r.recordHistory(&merged)
}

// mergeWithLineage merges the peer, and then its lineage. So a disk that returns with the only copy of some writes makes its running peers acceptable again.
func (p *peer) mergeWithLineage(membership *backendrpc.Membership, groups []*group) error {
	merged, err := p.set.fetchLineages(membership, p)
	if err == nil {
		err = p.mergeGroups(membership, groups, func(*group) {})
	}
	if err != nil {
		return err
	}
	unchanged, progress := *p.set.lineage.Load(), merged.GetBoot(p.position, membership.Boots[p.position].ID)
	unchanged.AddBoot(p.position, progress)
	if slices.EqualFunc(unchanged.Boots[:], merged.Boots[:], slices.Equal) && unchanged.CoveredBootIDs == merged.CoveredBootIDs {
		return p.storeMergedProgress(membership, progress)
	}
	return p.set.extendLineage(merged)
}

// isAcceptingLoss reports whether a catch-up from required proceeds only because of Options.AcceptsLoss.
func (r *replicaSet) isAcceptingLoss(membership *backendrpc.Membership, current *view, required []*peer) bool {
	lacksUncoveredPeer := slices.ContainsFunc(r.peers[:], func(remote *peer) bool {
		return !slices.Contains(required, remote) && !r.isCoveredBySurvivor(membership, remote) && !membership.IsCovered[remote.position]
	})
	return r.server.options.AcceptsLoss && (len(r.listIncompleteDisks(membership, current)) > 1 || membership.IsOld && lacksUncoveredPeer)
}

func (r *replicaSet) getLossCount() uint64 { return r.lineage.Load().LossCount }

func (r *replicaSet) raiseLossCount(lossCount uint64) error {
	if lossCount <= r.getLossCount() {
		return nil
	}
	return r.extendLineage(describeLoss(lossCount, r.membership.Load()))
}

// listLosses includes the loss of a catch-up in progress, since a group serves before that ends.
func (r *replicaSet) listLosses() []backendrpc.AcceptLossRequest {
	losses := r.lineage.Load().ListLosses(r.members)
	if pending := r.pendingLineage.Load(); pending != nil {
		return backendrpc.MergeLosses(losses, pending.Lineage.ListLosses(r.members))
	}
	return losses
}

// inheritLosses precedes the import of a slot, whose gaps only a metadata server's --accept-loss can give up.
// A count that names this set becomes its own, so clients disregard their observations of it from an abandoned history.
func (r *replicaSet) inheritLosses(losses []backendrpc.AcceptLossRequest) error {
	for _, loss := range losses {
		if loss.Set == r.members {
			if err := r.raiseLossCount(loss.LossCount); err != nil {
				return err
			}
		}
	}
	if known := r.lineage.Load().InheritedLosses; slices.Equal(known, backendrpc.MergeLosses(known, losses)) {
		return nil
	}
	return r.extendLineage(&backendrpc.Lineage{InheritedLosses: losses})
}

// describeLoss returns what a loss that is accepted under membership adds to a lineage.
func describeLoss(lossCount uint64, membership *backendrpc.Membership) *backendrpc.Lineage {
	loss := &backendrpc.Lineage{LossCount: lossCount}
	for position, boot := range &membership.Boots {
		if !boot.IsExcluded() {
			loss.RetainedBootIDs[position] = boot.ID
		}
	}
	return loss
}

// adoptLossCount serves a replica that needs no catch-up after a loss was accepted on its peer.
func (p *peer) adoptLossCount() {
	membership := p.set.membership.Load()
	if confirmation := p.getConfirmation(membership); confirmation != nil && confirmation.IsCaughtUp && p.set.isCaughtUp(membership) {
		_ = p.set.raiseLossCount(confirmation.LossCount) // The next heartbeat repeats it.
	}
}

func (s *Server) registerLineageHandlers() {
	backendrpc.GetLineage.HandleInline(s.endpoint, func(request *backendrpc.LineageRequest, respond func(*backendrpc.LineageReply, error)) {
		if request.MergingBootIDs == (backendrpc.BootIDs{}) {
			respond(s.handleGetLineage(request))
		} else { // It writes to the disk.
			s.endpoint.Runtime.Go(func() { respond(s.handleGetLineage(request)) })
		}
	})
	backendrpc.AcceptLoss.Handle(s.endpoint, func(request *backendrpc.AcceptLossRequest) (*rpc.Empty, error) {
		set, err := s.getReplicaSet(request.Set)
		if err != nil {
			return nil, err
		}
		s.logger.Warn("an operator has accepted the loss of acknowledged writes", "set", request.Set, "loss_count", request.LossCount)
		return &rpc.Empty{}, set.raiseLossCount(request.LossCount)
	})
	backendrpc.AbandonSet.Handle(s.endpoint, func(request *backendrpc.AcceptLossRequest) (*rpc.Empty, error) {
		for _, set := range s.view.Load().activeSets {
			if err := set.inheritLosses([]backendrpc.AcceptLossRequest{*request}); err != nil {
				return nil, err
			}
		}
		return &rpc.Empty{}, nil
	})
}

func (s *Server) getReplicaSet(members backendrpc.ReplicaSet) (*replicaSet, error) {
	set := s.view.Load().sets[members]
	if set == nil {
		return nil, fmt.Errorf("%w: %s is not in replica set %v", backendrpc.ErrTopologyMismatch, s.self.Name, members)
	}
	return set, nil
}

func (s *Server) handleGetLineage(request *backendrpc.LineageRequest) (*backendrpc.LineageReply, error) {
	set, err := s.getReplicaSet(request.Route.Set)
	if err != nil {
		return nil, err
	}
	route := request.Route
	if route.BootID == 0 {
		route.BootID = set.bootID.Load()
	}
	if err := s.checkBoot(route); err != nil {
		return nil, err
	}
	if err := set.recordMergingBoot(request); err != nil {
		return nil, err
	}
	reply := &backendrpc.LineageReply{BootID: route.BootID, Lineage: *set.lineage.Load(), WaivedWitnesses: s.waiver.listNames()}
	reply.Lineage.AddBoot(set.position, backendrpc.BootProgress{BootID: route.BootID, CommitCounts: s.getCommitCounts()})
	if !request.IsForMerge {
		pending := set.pendingLineage.Load()
		if pending == nil || pending.BootID != route.BootID {
			return nil, backendrpc.ErrCatchingUp
		}
		reply.Lineage.Merge(&pending.Lineage)
	}
	return reply, nil
}
