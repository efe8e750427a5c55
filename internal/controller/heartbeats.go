package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// heartbeatTable holds each gateway's latest heartbeat for the planner. Gateways have no state, so the map does not list them.
// It is safe for concurrent use.
type heartbeatTable struct {
	endpoint rpc.Endpoint
	options  *Options
	// changed is notified when a gateway reports other unreachable members.
	changed   sched.Signal
	startedAt time.Duration

	mutex      sync.Mutex
	heartbeats map[string]receivedHeartbeat
	// keys has one element for each of heartbeats, in the order of compareGatewayKeys.
	keys []gatewayKey
	// pings has those that no summary has included yet.
	pings []controllerrpc.GatewayPings
}

type gatewayKey struct{ zone, name string }

func compareGatewayKeys(left, right gatewayKey) int {
	return cmp.Or(cmp.Compare(left.zone, right.zone), cmp.Compare(left.name, right.name))
}

type receivedHeartbeat struct {
	heartbeat  *controllerrpc.GatewayHeartbeat
	receivedAt time.Duration
}

func newHeartbeatTable(endpoint rpc.Endpoint, options *Options) *heartbeatTable {
	return &heartbeatTable{
		endpoint: endpoint, options: options, changed: endpoint.Runtime.NewSignal(), startedAt: endpoint.Runtime.Now(),
		heartbeats: map[string]receivedHeartbeat{},
	}
}

// handleHeartbeat rejects a second gateway under the name of one that runs. It may block.
func (h *heartbeatTable) handleHeartbeat(current *clustermap.Map, heartbeat *controllerrpc.GatewayHeartbeat) (*controllerrpc.Reply, error) {
	if err := controllerrpc.ValidateNode(heartbeat.Node); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	holder := h.heartbeats[heartbeat.Node.Name].heartbeat
	h.mutex.Unlock()
	if holder != nil && holder.Node.Address != heartbeat.Node.Address {
		if err := probeNameHolder(h.endpoint, holder.Node, h.options.getTickInterval()); errors.Is(err, controllerrpc.ErrRejected) {
			return nil, err
		}
	}
	index, count, err := h.storeHeartbeat(heartbeat)
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: current.Version, PingTargets: selectPingTargets(current.Members, index, count)}, nil
}

// storeHeartbeat returns the sender's index in the order of zones and names, and the number of gateways.
func (h *heartbeatTable) storeHeartbeat(heartbeat *controllerrpc.GatewayHeartbeat) (index, count int, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := gatewayKey{zone: heartbeat.Node.Zone, name: heartbeat.Node.Name}
	index, found := slices.BinarySearchFunc(h.keys, key, compareGatewayKeys)
	if !found {
		h.keys = slices.DeleteFunc(h.keys, func(other gatewayKey) bool { return other.name == key.name }) // Its zone may have changed.
		if len(h.keys) >= controllerrpc.MaxServerCount {
			return 0, 0, fmt.Errorf("%w: the cluster already has %d gateways", controllerrpc.ErrInvalidRequest, len(h.keys))
		}
		index, _ = slices.BinarySearchFunc(h.keys, key, compareGatewayKeys)
		h.keys = slices.Insert(h.keys, index, key)
	}
	if previous := h.heartbeats[heartbeat.Node.Name].heartbeat; previous == nil || !slices.Equal(previous.Unreachable, heartbeat.Unreachable) {
		h.changed.Notify()
	}
	if len(heartbeat.Pings) > 0 {
		h.pings = append(h.pings, controllerrpc.GatewayPings{Gateway: heartbeat.Node.Name, Counts: heartbeat.Pings})
	}
	h.heartbeats[heartbeat.Node.Name] = receivedHeartbeat{heartbeat: heartbeat, receivedAt: h.endpoint.Runtime.Now()}
	return index, len(h.keys), nil
}

// takeSummary returns the gateways' latest reports, and their pings since its previous call.
func (h *heartbeatTable) takeSummary() *controllerrpc.GatewaySummary {
	gateways, unreachableCounts := h.listGateways(), map[clustermap.IncarnationID]int{}
	for _, gateway := range gateways {
		for _, member := range gateway.Heartbeat.Unreachable {
			unreachableCounts[member]++
		}
	}
	summary := &controllerrpc.GatewaySummary{GatewayCount: len(gateways), Age: h.endpoint.Runtime.Now() - h.startedAt}
	for _, member := range slices.Sorted(maps.Keys(unreachableCounts)) {
		summary.Unreachable = append(summary.Unreachable, controllerrpc.UnreachableMember{Member: member, GatewayCount: unreachableCounts[member]})
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	summary.Pings, h.pings = h.pings, nil
	return summary
}

// listGateways returns the gateways with a recent heartbeat, sorted by name.
func (h *heartbeatTable) listGateways() []controllerrpc.GatewayStatus {
	now, lifetime := h.endpoint.Runtime.Now(), h.options.getHeartbeatLifetime()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.heartbeats, func(_ string, received receivedHeartbeat) bool {
		return now-received.receivedAt > lifetime
	})
	h.keys = slices.DeleteFunc(h.keys, func(key gatewayKey) bool { return h.heartbeats[key.name].heartbeat == nil })
	gateways := make([]controllerrpc.GatewayStatus, 0, len(h.keys))
	for _, name := range slices.Sorted(maps.Keys(h.heartbeats)) {
		received := h.heartbeats[name]
		gateways = append(gateways, controllerrpc.GatewayStatus{Heartbeat: *received.heartbeat, HeartbeatAge: max(0, now-received.receivedAt)})
	}
	return gateways
}
