package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// layoutChangeTimeout limits a request that makes a backend server commit a layout.
const layoutChangeTimeout = 15 * time.Second

// probeLayout takes the newest layout that a backend server has reported, unless its disk may be of an abandoned history. It then probes
// the servers of that layout that the configuration lacks, except for drained ones.
func (c *Client) probeLayout(s *snapshot) {
	newest := c.committedLayout
	for _, node := range s.nodes {
		status := node.backend
		if status != nil && status.Layout != nil && !status.IsLayoutUnconfirmed && len(status.DivergedPeers) == 0 && (newest == nil || status.LayoutVersion > newest.Version) {
			newest = status.Layout
		}
	}
	if s.isLayoutUnknown = newest == nil; s.isLayoutUnknown {
		return
	}
	loaded, err := placement.Load(newest)
	if err != nil {
		return
	}
	s.placement = loaded
	probedCount := len(s.nodes)
	for index, server := range newest.Servers {
		isProbed := slices.ContainsFunc(s.nodes[:probedCount], func(node nodeSnapshot) bool { return node.Name == server.Name })
		if !isProbed && (!server.IsDrained || newest.CountSlots(index) > 0) {
			s.nodes = append(s.nodes, nodeSnapshot{Node: config.Node{Name: server.Name, Role: config.RoleBackend, Host: server.Host, Zone: server.Zone, Address: server.Address}})
		}
	}
	added := s.nodes[probedCount:]
	_ = sched.RunParallel(c.Endpoint.Runtime, len(added), probeConcurrency, func(index int) error {
		added[index].err = c.probeNode(&added[index], nil)
		return nil
	})
}

// listSwitchingSources returns the replica sets that have stopped serving a slot. The slot is unavailable until its new set has read two of them (R26).
func (s *Status) listSwitchingSources(layout *placement.Placement) (sets [][]*NodeStatus) {
	for _, slot := range layout.Slots {
		if slot.Phase == backendrpc.PhaseSwitching {
			var set []*NodeStatus
			for _, server := range slot.Others {
				set = append(set, s.FindNode(layout.Servers[server].Name))
			}
			sets = append(sets, set)
		}
	}
	return sets
}

func (n *NodeStatus) hasStaleLayout() bool { return n.Backend != nil && n.Backend.HasStaleLayout() }

// markBackendStates applies layout to the backend servers. It keeps the names of removed ones, which nodes of other roles may have taken.
func (s *Status) markBackendStates(layout *placement.Placement) {
	for index, server := range layout.Servers {
		switch node, slotCount := s.FindNode(server.Name), layout.CountSlots(index); {
		case node == nil || node.Role != config.RoleBackend && slotCount == 0:
		case node.Role != config.RoleBackend:
			s.addProblem(KindNodeUnreachable, []string{node.Name}, "the backend server %s holds %s, and its name now belongs to a %s node; "+
				"rename that node, or wait until the slots are refilled elsewhere", node.Name, formatCount(slotCount, "slot", "slots"), node.Role)
		case slotCount == 0 && node.hasStaleLayout(): // It stays not ready.
		case server.IsDrained && slotCount == 0:
			node.State, node.Detail = StateDrained, ""
		case server.IsDrained:
			if node.State == StateNotReady {
				s.addProblem(KindNodeNotReady, []string{node.Name}, "%s is %s: %s", node.Name, node.State, node.Detail)
			}
			node.State, node.Detail = StateDraining, formatCount(slotCount, "slot remains", "slots remain")
		case node.Backend != nil && node.Backend.DiskError != "":
			node.State, node.Detail = StateDiskFailed, node.Backend.DiskError
		}
	}
}

func (s *Status) addBackendProblems(layout *placement.Placement) {
	if names := s.listNodeNames(func(node *NodeStatus) bool { return node.Backend != nil && node.Backend.RefusesDeletes }); len(names) > 0 {
		s.addProblem(KindWritesUnavailable, names, "writes fail, deletes too: %s have used up their reserve of disk space; enlarge their disks or add backend servers", formatNames(names))
	} else if names := s.listNodeNames(func(node *NodeStatus) bool { return node.Backend != nil && node.Backend.RefusesGrowth }); len(names) > 0 {
		s.addProblem(KindWritesUnavailable, names, "writes other than deletes fail: %s lack space for more metadata; delete objects, enlarge their disks or add backend servers", formatNames(names))
	}
	s.addNodeProblem(KindDiskFull, "has only its reserve of disk space left", "have only their reserve of disk space left", func(node *NodeStatus) bool {
		return node.Backend != nil && node.Backend.IsSpaceLow && node.State != StateDrained
	})
	if targets, err := placement.PlanTargets(layout.Layout); err != nil {
		s.addProblem(KindBackendMoving, nil, "the backend's slots cannot be placed: %v; add a backend server on another host", err)
	} else if count := targets.CountPendingSlots(layout.Layout); count > 0 {
		names, remedy := s.listUnreachableTargets(layout, &targets), ""
		if len(names) > 0 {
			remedy = fmt.Sprintf("; start or replace %s, or run 'tenure drain NODE --wait 0' for each backend server that stays down", formatNames(names))
		}
		s.addProblem(KindBackendMoving, names, "%d of %d backend slots have yet to move; a move needs its three new servers running, with free space%s", count, backendrpc.SlotCount, remedy)
	} else if names := s.listNodeNames(func(node *NodeStatus) bool { return node.Backend != nil && node.Backend.HasUnrecordedLabels }); len(names) > 0 {
		s.addProblem(KindBackendMoving, names, "the backend's layout has yet to record the new host or zone of %s, for which slots may move", formatNames(names))
	} else if names := s.listReturnedServers(layout); len(names) > 0 {
		s.addProblem(KindBackendMoving, names, "the backend's layout has yet to record the return of %s, for which slots may move", formatNames(names))
	}
}

// listReturnedServers returns the backend servers that answer, and that the plan of the moves still omits as silent or down.
func (s *Status) listReturnedServers(layout *placement.Placement) (names []string) {
	for _, server := range layout.Servers {
		if node := s.FindNode(server.Name); node != nil && node.Backend != nil && !server.IsDrained && server.Availability != backendrpc.AvailabilityUp {
			names = append(names, server.Name)
		}
	}
	return names
}

// listUnreachableTargets returns the servers that do not answer, and are in the target set of a slot that has yet to switch.
// The copy of such a slot cannot complete, and no further batch of slots starts until it does.
func (s *Status) listUnreachableTargets(layout *placement.Placement, targets *placement.Assignment) []string {
	isTarget := map[string]bool{}
	for slotIndex, target := range targets {
		if layout.Slots[slotIndex].Replicas != target {
			for _, serverIndex := range target {
				isTarget[layout.Servers[serverIndex].Name] = true
			}
		}
	}
	return s.listNodeNames(func(node *NodeStatus) bool { return isTarget[node.Name] && !node.IsRunning() })
}

// SetBackendDrain starts or cancels the drain of a backend server. Any backend server that has caught up commits the change.
func (c *Client) SetBackendDrain(status *Status, name string, isDrained bool) error {
	err := errors.New("no backend server has caught up; see 'tenure status'")
	for _, node := range status.Nodes {
		if !node.isQuorumMember() {
			continue
		}
		request := &backendrpc.DrainRequest{Name: name, IsDrained: isDrained}
		if c.committedLayout, err = backendrpc.Drain.Call(c.Endpoint, rpc.Peer{Name: node.Name, Address: node.Address}, layoutChangeTimeout, request); err == nil {
			return nil
		} else if refusal, ok := errors.AsType[*rpc.Error](err); ok && errors.Is(refusal, backendrpc.ErrRefused) {
			return refusal
		}
	}
	return err
}

// ExcludeBackendServer lets the running backend servers catch up without the one with name (R25), and returns their names.
func (c *Client) ExcludeBackendServer(name string) (peers []string, err error) {
	// There is no controller while the backend waits, so asking for one would prolong the outage by controllerTimeout.
	s := c.newSnapshot()
	s.nodes = slices.DeleteFunc(s.nodes, func(node nodeSnapshot) bool { return node.Role != config.RoleBackend })
	c.probeNodes(s)
	switch index := slices.IndexFunc(s.nodes, func(node nodeSnapshot) bool { return node.Name == name }); {
	case index < 0:
		return nil, fmt.Errorf("the cluster has no backend server named %q; see 'tenure status'", name)
	case s.nodes[index].backend != nil:
		return nil, fmt.Errorf("%s is running, so it needs no exclusion; see 'tenure status'", name)
	}
	// A peer that applies the exclusion takes a boot ID, which hides that its disk may be old. So none may apply it if another refuses.
	if _, err := callExclusionPeers(s, name, func(peer rpc.Peer, request *backendrpc.ExcludeRequest) error {
		_, err := backendrpc.CheckExclusion.Call(c.Endpoint, peer, probeTimeout, request)
		return err
	}); err != nil {
		return nil, err
	}
	peers, err = callExclusionPeers(s, name, func(peer rpc.Peer, request *backendrpc.ExcludeRequest) error {
		_, err := backendrpc.Exclude.Call(c.Endpoint, peer, probeTimeout, request)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w; some peers may have applied the exclusion", err)
	}
	return peers, nil
}

// callExclusionPeers runs call for each running server that holds keys, and returns their names. It fails unless call succeeds for every peer of name.
func callExclusionPeers(s *snapshot, name string, call func(rpc.Peer, *backendrpc.ExcludeRequest) error) (peers []string, err error) {
	for _, node := range s.nodes {
		if node.backend == nil || node.backend.SlotCount == 0 {
			continue
		}
		if err := call(node.GetPeer(), &backendrpc.ExcludeRequest{Name: name}); err == nil {
			peers = append(peers, node.Name)
		} else if s.placement == nil || s.placement.CountSlots(s.placement.FindServer(node.Name)) > 0 { // Otherwise its layout is stale, and it serves no key.
			return nil, fmt.Errorf("exclude %s: %w", name, err)
		}
	}
	if len(peers) == 0 {
		return nil, fmt.Errorf("no backend server that holds keys answers; start all but %s with their disks, or wait if they are still opening them, and repeat the command", name)
	}
	if missing := listMissingPeers(s.placement, name, peers); len(missing) > 0 {
		return nil, fmt.Errorf("%s shares keys with %s, which must answer for its exclusion; start them, see 'tenure status', and repeat the command", name, formatNames(missing))
	}
	return peers, nil
}

// listMissingPeers returns the servers that serve a slot with name, and are not in reached. layout may be nil.
func listMissingPeers(layout *placement.Placement, name string, reached []string) (missing []string) {
	if layout == nil {
		return nil
	}
	for _, slot := range &layout.Slots {
		for _, serverIndex := range slot.Replicas {
			peer := layout.Servers[serverIndex].Name
			if slot.Replicas.FindPosition(layout.FindServer(name)) >= 0 && peer != name && !slices.Contains(reached, peer) && !slices.Contains(missing, peer) {
				missing = append(missing, peer)
			}
		}
	}
	return missing
}
