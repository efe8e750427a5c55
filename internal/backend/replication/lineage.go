package replication

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/rpc"
)

// This file keeps the lineage of a replica set, by which a client tells a restart from a rollback (R32).

func (s *Server) getCommitCounts() backendrpc.CommitCounts { return getCommitCounts(s.store) }

func getCommitCounts(store localstore.Reader) (counts backendrpc.CommitCounts) {
	for class := range counts {
		counts[class] = store.GetCommitCount(backend.Class(class))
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
	err := r.endBoot(r.server.startCommitCounts)
	r.loadedBoots = r.lineage.Load().Boots[r.position]
	return err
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
// Every merge within the set begins with it, and it fails if that would mix two histories. It omits the commits of damaged, which may be nil.
func (r *replicaSet) fetchLineages(membership *backendrpc.Membership, sources []*peer, damaged *peer) (*backendrpc.Lineage, error) {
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
		if source == damaged {
			merged.Merge(new(omitCommits(reply.Lineage)))
		} else {
			merged.Merge(&reply.Lineage)
		}
	}
	return &merged, r.recordHistory(&merged)
}

// lineageOffer is the lineage that one attempt to catch up shows to clients, with its Membership.Boots and the result of selectDamagedSource.
type lineageOffer struct {
	boots   [backendrpc.ReplicaCount]backendrpc.Boot
	damaged *peer
	lineage *backendrpc.Lineage
}

// permitsSuccessor reports whether one boot may show next after o (R32). Clients have accepted it for all that o claims, so next must not claim less.
// Its groups that have merged already are not merged again, so next must not claim more of the boots that had ended or were excluded at o.
func (o *lineageOffer) permitsSuccessor(next *lineageOffer) bool {
	var ended backendrpc.Lineage
	for position, boots := range next.lineage.Boots {
		ended.Boots[position] = slices.DeleteFunc(slices.Clone(boots), func(boot backendrpc.BootProgress) bool {
			return boot.BootID >= o.boots[position].ID || boot.CommitCounts == backendrpc.CommitCounts{}
		})
	}
	return next.damaged == o.damaged && next.lineage.IncludesLineage(o.lineage) && o.lineage.IncludesLineage(&ended)
}

// mergeWithLineage merges the peer, and then its lineage. So a disk that returns with the only copy of some writes makes its running peers acceptable again.
func (p *peer) mergeWithLineage(membership *backendrpc.Membership, groups []*group) error {
	merged, err := p.set.fetchLineages(membership, []*peer{p}, nil)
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

func (r *replicaSet) getLossCount() uint64 { return r.lineage.Load().LossCount }

// listLosses includes the loss of a catch-up in progress, since a group serves before that ends.
func (r *replicaSet) listLosses() []backendrpc.AcceptLossRequest {
	losses := r.lineage.Load().ListLosses(r.members)
	if pending := r.pendingLineage.Load(); pending != nil {
		return backendrpc.MergeLosses(losses, pending.Lineage.ListLosses(r.members))
	}
	return losses
}

// inheritLosses precedes the import of a slot. Only formats 4 to 6 raised loss counts, and their witnesses may keep observations of the lost writes.
// A count that names this set becomes its own, so clients disregard those observations.
func (r *replicaSet) inheritLosses(losses []backendrpc.AcceptLossRequest) error {
	for _, loss := range losses {
		if loss.Set == r.members && loss.LossCount > r.getLossCount() {
			inherited := &backendrpc.Lineage{LossCount: loss.LossCount}
			for position, boot := range &r.membership.Load().Boots {
				if !boot.IsExcluded() {
					inherited.RetainedBootIDs[position] = boot.ID
				}
			}
			if err := r.extendLineage(inherited); err != nil {
				return err
			}
		}
	}
	if known := r.lineage.Load().InheritedLosses; slices.Equal(known, backendrpc.MergeLosses(known, losses)) {
		return nil
	}
	return r.extendLineage(&backendrpc.Lineage{InheritedLosses: losses})
}

func (s *Server) registerLineageHandlers() {
	backendrpc.GetLineage.HandleInline(s.endpoint, func(request *backendrpc.LineageRequest, respond func(*backendrpc.LineageReply, error)) {
		if request.MergingBootIDs == (backendrpc.BootIDs{}) {
			respond(s.handleGetLineage(request))
		} else { // It writes to the disk.
			s.endpoint.Runtime.Go(func() { respond(s.handleGetLineage(request)) })
		}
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
	reply := &backendrpc.LineageReply{BootID: route.BootID, Lineage: *set.lineage.Load()}
	s.describeWaiver(reply)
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
