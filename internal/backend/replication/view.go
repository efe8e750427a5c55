package replication

import (
	"fmt"
	"maps"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// view is this server's part in one layout, which is on its disk. It is immutable. Version is 0 before the first layout.
type view struct {
	*placement.Placement
	// selfIndex is -1 if the layout lacks this server.
	selfIndex int
	// sets holds every replica set that this process has been in, and activeSets those that the layout uses.
	sets       map[backendrpc.ReplicaSet]*replicaSet
	activeSets []*replicaSet
	// setGroups holds the groups for which a set must catch up: those that it serves or has just stopped serving.
	// They ascend by ID, so control and log groups come first.
	setGroups   map[backendrpc.ReplicaSet][]*group
	servingSets [backendrpc.SlotCount]*replicaSet
}

// holdsSlot is true before the first layout, so that no key is removed.
func (v *view) holdsSlot(slot int) bool {
	return v.Version == 0 || slices.ContainsFunc(v.Slots[slot].ListSets(), func(set backendrpc.ReplicaSet) bool { return set.FindPosition(v.selfIndex) >= 0 })
}

// isRefilling reports whether the disk was empty or old, and has yet to catch up in a set that holds keys.
// It may stand in for one that is not mounted, so no slot moves to it.
func (v *view) isRefilling() bool {
	return slices.ContainsFunc(v.activeSets, func(set *replicaSet) bool {
		membership := set.membership.Load()
		return len(v.setGroups[set.members]) > 0 && (!membership.HasCaughtUp || membership.IsOld)
	})
}

// listSets returns the replica sets of layout that include serverIndex.
func listSets(layout *backendrpc.Layout, serverIndex int) (sets []backendrpc.ReplicaSet) {
	for _, slot := range layout.Slots {
		for _, set := range slot.ListSets() {
			if set.FindPosition(serverIndex) >= 0 && !slices.Contains(sets, set) {
				sets = append(sets, set)
			}
		}
	}
	return sets
}

func (s *Server) installStoredLayout(stored *backendrpc.Layout) error {
	s.view.Store(&view{Placement: &placement.Placement{Layout: &backendrpc.Layout{}}, selfIndex: -1})
	if stored.Version == 0 {
		return nil
	}
	loaded, err := placement.Load(stored)
	if err != nil {
		return err
	}
	s.directory.AdoptLayout(stored)
	return s.installView(loaded)
}

// installView makes next, which is on the disk, decide the requests that follow.
func (s *Server) installView(next *placement.Placement) (err error) {
	installed := &view{
		Placement: next, selfIndex: next.FindServer(s.self.Name),
		sets: map[backendrpc.ReplicaSet]*replicaSet{}, setGroups: map[backendrpc.ReplicaSet][]*group{},
	}
	maps.Copy(installed.sets, s.view.Load().sets)
	var newSets []*replicaSet
	for _, members := range listSets(next.Layout, installed.selfIndex) {
		if installed.sets[members] == nil {
			if installed.sets[members], err = loadReplicaSet(s, next.Layout, members); err != nil {
				return err
			}
			newSets = append(newSets, installed.sets[members])
		}
		installed.activeSets = append(installed.activeSets, installed.sets[members])
	}
	for _, replica := range s.groups {
		slot := &next.Slots[replica.id.GetSlot()]
		installed.servingSets[replica.id.GetSlot()] = installed.sets[slot.Replicas]
		installed.setGroups[slot.Replicas] = append(installed.setGroups[slot.Replicas], replica)
		if slot.Phase == backendrpc.PhaseSwitching {
			installed.setGroups[slot.Others] = append(installed.setGroups[slot.Others], replica)
		}
	}
	s.view.Store(installed)
	for _, set := range newSets {
		set.start()
	}
	for _, set := range installed.activeSets {
		set.wake.Notify()
	}
	s.copyWake.Notify()
	s.importWake.Notify()
	return nil
}

func (s *Server) registerLayoutHandlers() {
	backendrpc.GetLayout.HandleInline(s.endpoint, func(request *backendrpc.LayoutRequest, respond func(*backendrpc.LayoutReply, error)) {
		reply := &backendrpc.LayoutReply{IsConfirmed: s.directory.IsLayoutConfirmed()}
		latest, isCommitted := s.directory.GetPlacement()
		switch reply.HasCaller = latest.FindServer(request.CallerName) >= 0; {
		case s.ctx.Err() != nil:
			respond(nil, backendrpc.ErrStopped)
		case !isCommitted && !s.predatesFirstLayout.Load():
			respond(nil, backendrpc.ErrNotFounder)
		case !isCommitted:
			respond(nil, backendrpc.ErrNoLayout)
		case request.Fingerprint == latest.Fingerprint && request.Version >= latest.Version:
			respond(reply, nil)
		default:
			reply.Layout = latest.Layout
			respond(reply, nil)
		}
	})
	backendrpc.OfferLayout.HandleInline(s.endpoint, func(layout *backendrpc.Layout, respond func(*rpc.Empty, error)) {
		s.directory.AdoptConfirmedLayout(layout)
		respond(&rpc.Empty{}, nil)
	})
	backendrpc.ProbeGroup.HandleInline(s.endpoint, func(request *backendrpc.ProbeRequest, respond func(*backendrpc.ProbeReply, error)) {
		respond(s.handleProbe(request))
	})
}

// runLayoutUpdates stores and installs each layout that the directory adopts, and keeps the directory asking for more.
func (s *Server) runLayoutUpdates() {
	for _, server := range s.view.Load().Servers { // They may not know this one: see client.Directory.IsUnknownToOthers.
		s.directory.RequestLayout(server.Name)
	}
	for s.ctx.Err() == nil {
		latest, isCommitted := s.directory.GetPlacement()
		switch current := s.view.Load(); {
		case !isCommitted:
		case latest.Version > current.Version:
			if err := s.adoptLayout(latest); err != nil {
				s.stop(fmt.Errorf("install backend layout %d: %w", latest.Version, err))
			}
		default:
			s.requestLayouts(current)
		}
		s.layoutWake.Wait(heartbeatInterval)
	}
}

func (s *Server) adoptLayout(next *placement.Placement) error {
	s.layoutLock.Acquire(1, sched.Forever)
	defer s.layoutLock.Release(1)
	if err := s.storeRecord(layoutKey, next.Layout); err != nil {
		return err
	}
	return s.installView(next)
}

// requestLayouts makes up for a lost OfferLayout. The target of a move asks its sources, because the slot is
// unavailable from when they have switched until it has.
func (s *Server) requestLayouts(current *view) {
	isAsked := make([]bool, len(current.Servers))
	for _, slot := range current.Slots {
		if slot.Phase != backendrpc.PhaseCopying || slot.Others.FindPosition(current.selfIndex) < 0 {
			continue
		}
		for _, serverIndex := range slot.Replicas {
			if !isAsked[serverIndex] {
				isAsked[serverIndex] = true
				s.directory.RequestLayout(current.Servers[serverIndex].Name)
			}
		}
	}
	if !s.directory.IsLayoutConfirmed() {
		s.directory.RequestLayout(current.Servers[findOldestSet(current.Layout)[s.endpoint.Runtime.Random()%backendrpc.ReplicaCount]].Name)
	}
	s.directory.RequestLayoutFromNextServer()
}
