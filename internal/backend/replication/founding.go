package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// waitForFirstLayout has its own goroutine, so that a layout is installed while other calls still wait for a dead server.
func (s *Server) waitForFirstLayout() {
	for s.ctx.Err() == nil {
		switch _, isCommitted := s.directory.GetPlacement(); {
		case !isCommitted:
			s.findFirstLayout(s.locator)
		case s.directory.IsLayoutConfirmed() || s.view.Load().hasCaughtUp():
			return
		case s.view.Load().hasFailingPeer():
			s.leaveStaleLayout(s.locator)
		}
		s.endpoint.Runtime.Sleep(s.options.RetryInterval * time.Duration(len(s.locator.Servers)) / backendrpc.ReplicaCount)
	}
}

// findFirstLayout adopts the layout of any configured server. If none has one, this disk becomes a founder, and once all are
// founders it creates the backend. So a disk that finds a layout without being a founder is an addition or a replacement (R24).
func (s *Server) findFirstLayout(configured *placement.Placement) {
	layouts, errs := s.requestFirstLayouts(configured)
	if slices.ContainsFunc(layouts, func(layout *backendrpc.Layout) bool { return layout != nil }) {
		if chosen := chooseUnconfirmedLayout(s.self.Name, configured.Layout, layouts, errs); chosen != nil {
			if _, isCommitted := s.directory.GetPlacement(); !isCommitted {
				s.directory.AdoptLayout(chosen)
			}
		}
		s.awaitedServers.Store(nil)
		return
	}
	var awaitedNames []string
	areAllFounders := true
	for index, err := range errs {
		if errors.Is(err, backendrpc.ErrNotFounder) {
			areAllFounders = false
		} else if !errors.Is(err, backendrpc.ErrNoLayout) {
			awaitedNames = append(awaitedNames, configured.Servers[index].Name)
		}
	}
	if s.awaitedServers.Store(&awaitedNames); len(awaitedNames) > 0 {
		return
	}
	if !s.predatesFirstLayout.Load() && s.storeRecord(founderKey, &backendrpc.Membership{HasCaughtUp: true}) != nil {
		return // The failed write stops the server.
	}
	if s.predatesFirstLayout.Store(true); areAllFounders {
		s.directory.AdoptLayout(configured.Layout)
	}
}

// leaveStaleLayout serves an empty disk whose peers do not all answer. It may have taken the layout of a server that was drained while
// it was down. A newer one replaces that if every peer in it has it, so no disk with an older layout takes part in the catch-up.
func (s *Server) leaveStaleLayout(configured *placement.Placement) {
	layouts, _ := s.requestFirstLayouts(configured)
	for _, layout := range layouts {
		if layout == nil || !s.view.Load().hasFailingPeer() {
			continue
		}
		lacksLayout := func(serverIndex int) bool {
			name := layout.Servers[serverIndex].Name
			return name != s.self.Name && !offersLayout(configured.FindServer(name), layouts, layout.Version)
		}
		sets := listSets(layout, layout.FindServer(s.self.Name))
		if len(sets) > 0 && !slices.ContainsFunc(sets, func(set backendrpc.ReplicaSet) bool { return slices.ContainsFunc(set[:], lacksLayout) }) {
			s.directory.AdoptLayout(layout)
		}
	}
}

// requestFirstLayouts returns the results of requestFirstLayout, parallel to the configured servers.
func (s *Server) requestFirstLayouts(configured *placement.Placement) (layouts []*backendrpc.Layout, errs []error) {
	layouts, errs = make([]*backendrpc.Layout, len(configured.Servers)), make([]error, len(configured.Servers))
	_ = sched.RunParallel(s.endpoint.Runtime, len(errs), len(errs), func(index int) error {
		if errs[index] = backendrpc.ErrNoLayout; configured.Servers[index].Name != s.self.Name {
			layouts[index], errs[index] = s.requestFirstLayout(configured.Servers[index].GetPeer())
		}
		return nil
	})
	return layouts, errs
}

// requestFirstLayout returns the layout of other, if it has one, and adopts it if it is confirmed.
func (s *Server) requestFirstLayout(other rpc.Peer) (*backendrpc.Layout, error) {
	reply, err := backendrpc.GetLayout.Call(s.endpoint, other, s.options.PeerTimeout, &backendrpc.LayoutRequest{})
	if err != nil || reply.Layout == nil {
		return nil, err
	}
	if reply.Layout.Model != string(s.topology.Model) {
		s.stop(fmt.Errorf("%w: %s has the model %s, and the configuration has %s", backendrpc.ErrTopologyMismatch, other.Name, reply.Layout.Model, s.topology.Model))
	}
	if reply.IsConfirmed {
		s.directory.AdoptConfirmedLayout(reply.Layout)
	}
	return reply.Layout, nil
}

// isFirstSet reports whether members has served some slot of layout since the first version.
func isFirstSet(layout *backendrpc.Layout, members backendrpc.ReplicaSet) bool {
	return slices.ContainsFunc(layout.Slots[:], func(slot backendrpc.Slot) bool { return slot.Epoch == 1 && slot.Replicas == members })
}
