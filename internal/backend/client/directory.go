package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
)

// Directory follows the backend's layout, and the address at which each server answers. It starts with the layout
// that the configuration implies, and asks the servers after a failed call. A stale layout is safe (R26).
type Directory struct {
	endpoint rpc.Endpoint
	topology backend.Topology
	options  Options
	routing  atomic.Pointer[routing]
	// rotation selects the additional server of a refresh.
	rotation atomic.Uint64
	// isConfirmed is that of a backendrpc.LayoutReply.
	isConfirmed atomic.Bool
	// isDiskAccepted means that the peers of this process's server have accepted its disk.
	isDiskAccepted atomic.Bool
	// listHintSources is set by SetHintSources.
	listHintSources atomic.Pointer[func() []rpc.Peer]
	// unansweredSince is the Runtime.Now from which requestHint waits, or 0 after a reply with a confirmed layout.
	unansweredSince atomic.Int64

	mutex   sync.Mutex
	servers map[string]*serverState
	// histories only grows, and outlives the layouts that name its replica sets.
	histories []*setHistory
}

// routing is immutable.
type routing struct {
	*placement.Placement
	// isConfigured means that the layout comes from the configuration, and may never have existed.
	isConfigured bool
	// servers parallels Placement.Servers.
	servers []*serverState
	// histories parallels Placement.Slots.
	histories [backendrpc.SlotCount]*setHistory
	// activeHistories has each set that serves a slot, or is the source of a switching one.
	activeHistories []*setHistory
}

// serverState outlives the layouts that name its server.
type serverState struct {
	// configuredAddress is empty for a server that the configuration lacks.
	configuredAddress string
	destination       atomic.Pointer[destination]
	// refreshTime is the Runtime.Now of the last refresh that a failure of this server caused.
	refreshTime atomic.Int64
	backlogs    [rpc.LaneCount]backlog
	// lacksSelf means that the server's last reply had a confirmed layout from before this process's server joined.
	lacksSelf atomic.Bool
}

// destination is the address at which a server has last answered.
type destination struct {
	peer   rpc.Peer
	health *rpc.Health
}

func (d *Directory) setDestination(server *serverState, peer rpc.Peer) {
	server.destination.Store(&destination{peer: peer, health: d.endpoint.GetHealth(peer)})
}

func newDirectory(endpoint rpc.Endpoint, topology backend.Topology, options Options) (*Directory, error) {
	configured, err := placement.New(topology)
	if err != nil {
		return nil, err
	}
	d := &Directory{endpoint: endpoint, topology: topology, options: options, servers: map[string]*serverState{}}
	d.installPlacement(configured, true)
	return d, nil
}

func (d *Directory) installPlacement(next *placement.Placement, isConfigured bool) {
	installed := &routing{Placement: next, isConfigured: isConfigured}
	for _, server := range next.Servers {
		state := d.servers[server.Name]
		if state == nil {
			state = &serverState{}
			if isConfigured {
				state.configuredAddress = server.Address
			}
			d.setDestination(state, server.GetPeer())
			state.refreshTime.Store(int64(d.endpoint.Runtime.Now() - refreshInterval))
			d.servers[server.Name] = state
		}
		installed.servers = append(installed.servers, state)
	}
	d.installHistories(installed)
	d.routing.Store(installed)
}

// GetPlacement returns the latest known layout, and whether it is known to have been committed.
func (d *Directory) GetPlacement() (latest *placement.Placement, isCommitted bool) {
	current := d.routing.Load()
	return current.Placement, !current.isConfigured
}

// GetLayoutVersion returns the version of the latest known layout, or 0 if that may never have been committed.
func (d *Directory) GetLayoutVersion() uint64 {
	if current := d.routing.Load(); !current.isConfigured {
		return current.Version
	}
	return 0
}

// IsLayoutConfirmed reports whether the known layout is of the history that the backend servers continue (R32).
func (d *Directory) IsLayoutConfirmed() bool { return d.isConfirmed.Load() && !d.IsUnknownToOthers() }

// IsUnknownToOthers reports whether two working servers have never heard of this one. Servers that joined
// in an abandoned history can form replica sets of their own, in which no peer exposes them.
func (d *Directory) IsUnknownToOthers() bool {
	count := 0
	for _, server := range d.routing.Load().servers {
		if server.lacksSelf.Load() {
			count++
		}
	}
	return count >= quorumSize
}

// RecordAcceptedDisk is called by a server whose peers have accepted its disk. Any confirmed layout that names the server then confirms its own.
func (d *Directory) RecordAcceptedDisk() { d.isDiskAccepted.Store(true) }

// ConfirmLayout replaces RecordAcceptedDisk in a replica set that has the oldest server.
func (d *Directory) ConfirmLayout() { d.isConfirmed.Store(true) }

// AdoptConfirmedLayout is AdoptLayout for a layout of the present history. It confirms the known layout if that then equals it.
func (d *Directory) AdoptConfirmedLayout(layout *backendrpc.Layout) {
	d.AdoptLayout(layout)
	if known := d.routing.Load(); known.Version == layout.Version && known.Slots == layout.Slots && slices.Equal(known.Servers, layout.Servers) {
		d.ConfirmLayout()
	}
}

// GetPeer returns the destination of calls to a server of a committed layout that AdoptLayout has seen.
func (d *Directory) GetPeer(serverIndex int) rpc.Peer {
	return d.routing.Load().servers[serverIndex].destination.Load().peer
}

// ListPeers returns a new slice with the destination of each server of the latest known layout.
func (d *Directory) ListPeers() (peers []rpc.Peer) {
	for _, server := range d.routing.Load().servers {
		peers = append(peers, server.destination.Load().peer)
	}
	return peers
}

// AdoptLayout replaces the known layout by a committed one, unless that is older, invalid or of another backend.
func (d *Directory) AdoptLayout(layout *backendrpc.Layout) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.routing.Load()
	isNewer := current.isConfigured || layout.IsNewerThan(current.Layout)
	if !isNewer || layout.Model != string(d.topology.Model) {
		return
	}
	if !current.isConfigured && d.options.CanAdoptLayout != nil && !d.options.CanAdoptLayout(current.Layout, layout) {
		return
	}
	if next, err := placement.Load(layout); err == nil {
		d.installPlacement(next, false)
		if d.options.OnLayoutChange != nil {
			d.options.OnLayoutChange()
		}
	}
}

// RequestLayout asks the server with name for a newer layout, without blocking. It asks at the configured address and at
// the layout's, since either may be outdated, and later calls go to the one that answers.
// It disregards an unconfirmed layout, which would make servers delete the slots that only an abandoned history has moved.
func (d *Directory) RequestLayout(name string) { d.requestLayout(name, false) }

// RequestLayoutFromPeer is RequestLayout for a server whose disk the caller has found to be of its own history.
func (d *Directory) RequestLayoutFromPeer(name string) { d.requestLayout(name, true) }

func (d *Directory) requestLayout(name string, isSameHistory bool) {
	current := d.routing.Load()
	d.mutex.Lock()
	state := d.servers[name]
	d.mutex.Unlock()
	if state == nil {
		return
	}
	// A server that has really joined is in the layouts of the known ones too.
	if d.options.SelfName != "" && d.isConfirmed.Load() && current.FindServer(name) < 0 {
		return
	}
	addresses := []string{state.configuredAddress}
	if index := current.FindServer(name); index >= 0 {
		addresses = append(addresses, current.Servers[index].Address)
	}
	request := &backendrpc.LayoutRequest{Fingerprint: current.Fingerprint, Version: current.Version, CallerName: d.options.SelfName}
	if d.options.SelfName != "" && !d.isConfirmed.Load() { // Two histories may have different layouts of one version.
		request.Version = 0
	}
	for _, address := range slices.Compact(addresses) {
		if address == "" {
			continue
		}
		peer := rpc.Peer{Name: name, Address: address}
		backendrpc.GetLayout.Send(d.endpoint, peer, d.options.Timeout, request, func(reply *backendrpc.LayoutReply, err error) {
			if err == nil || peer == state.destination.Load().peer {
				state.lacksSelf.Store(err == nil && reply.IsConfirmed && !reply.HasCaller && current.FindServer(d.options.SelfName) >= 0 && !current.isConfigured)
			}
			if err != nil {
				return
			}
			d.setDestination(state, peer)
			if d.options.OnLayoutReply != nil {
				d.options.OnLayoutReply(name, reply)
			}
			if reply.IsConfirmed {
				d.unansweredSince.Store(0)
			}
			if reply.IsConfirmed && reply.HasCaller && d.isDiskAccepted.Load() {
				d.ConfirmLayout()
			}
			if reply.Layout != nil && reply.IsConfirmed {
				d.AdoptConfirmedLayout(reply.Layout)
			} else if reply.Layout != nil && isSameHistory {
				d.AdoptLayout(reply.Layout)
			}
		})
	}
}

// RequestLayoutFromNextServer calls RequestLayout for each server of the layout and of the configuration in turn.
func (d *Directory) RequestLayoutFromNextServer() {
	known := d.routing.Load().Servers
	if index := int(d.rotation.Add(1) % uint64(len(known)+len(d.topology.Servers))); index < len(known) {
		d.RequestLayout(known[index].Name)
	} else {
		d.RequestLayout(d.topology.Servers[index-len(known)].Name)
	}
}

// ReportFailure looks for a newer layout or address after a call to a server of a committed layout has failed.
func (d *Directory) ReportFailure(serverIndex int, err error) {
	d.handleFailure(d.routing.Load().servers[serverIndex], nil, err)
}

// handleFailure asks server, and helper. Only if that is nil does it ask the other servers in
// turn, since one dead server would otherwise make every process connect to all of them.
func (d *Directory) handleFailure(server, helper *serverState, err error) {
	interval := refreshInterval
	if errors.Is(err, backendrpc.ErrTopologyMismatch) {
		interval = d.options.RetryInterval / 2
	}
	now, previous := d.endpoint.Runtime.Now(), server.refreshTime.Load()
	if now-time.Duration(previous) >= interval && server.refreshTime.CompareAndSwap(previous, int64(now)) {
		if d.RequestLayout(server.destination.Load().peer.Name); helper == nil {
			d.RequestLayoutFromNextServer()
			d.requestHint()
		} else {
			d.RequestLayout(helper.destination.Load().peer.Name)
		}
	}
}
