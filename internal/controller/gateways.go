package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// gatewayTable holds each gateway's latest heartbeat. Gateways have no state, so the map does not list them.
// It is safe for concurrent use.
type gatewayTable struct {
	endpoint  rpc.Endpoint
	options   *Options
	latencies latencyTable
	startedAt time.Duration

	mutex      sync.Mutex
	heartbeats map[string]receivedHeartbeat
	// names holds the keys of heartbeats in ascending order.
	names []string
}

type receivedHeartbeat struct {
	heartbeat  *controllerrpc.GatewayHeartbeat
	receivedAt time.Duration
}

func newGatewayTable(endpoint rpc.Endpoint, options *Options) *gatewayTable {
	return &gatewayTable{endpoint: endpoint, options: options, startedAt: endpoint.Runtime.Now(), heartbeats: map[string]receivedHeartbeat{}}
}

// handleHeartbeat rejects a second gateway under the name of one that runs. It may block.
func (g *gatewayTable) handleHeartbeat(current *clustermap.Map, heartbeat *controllerrpc.GatewayHeartbeat) (*controllerrpc.Reply, error) {
	if err := controllerrpc.ValidateNode(heartbeat.Node); err != nil {
		return nil, err
	}
	g.mutex.Lock()
	holder := g.heartbeats[heartbeat.Node.Name].heartbeat
	g.mutex.Unlock()
	if holder != nil && holder.Node.Address != heartbeat.Node.Address {
		if err := probeNameHolder(g.endpoint, holder.Node, g.options.getTickInterval()); errors.Is(err, controllerrpc.ErrRejected) {
			return nil, err
		}
	}
	index, count, err := g.storeHeartbeat(heartbeat)
	if err != nil {
		return nil, err
	}
	g.latencies.recordPings(heartbeat.Node.Name, heartbeat.Pings, g.endpoint.Runtime.Now())
	reply := &controllerrpc.Reply{MapVersion: current.Version}
	// Until all gateways of a large cluster have reported, each would get the targets of many.
	if g.endpoint.Runtime.Now()-g.startedAt >= getExtraHeartbeatDelay(current) {
		reply.PingTargets = selectPingTargets(current.Members, index, count)
	}
	return reply, nil
}

// storeHeartbeat returns the sender's index in the order of names, and the number of gateways.
func (g *gatewayTable) storeHeartbeat(heartbeat *controllerrpc.GatewayHeartbeat) (index, count int, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index, found := slices.BinarySearch(g.names, heartbeat.Node.Name)
	if !found {
		if len(g.names) >= controllerrpc.MaxServerCount {
			return 0, 0, fmt.Errorf("%w: the cluster already has %d gateways", controllerrpc.ErrInvalidRequest, len(g.names))
		}
		g.names = slices.Insert(g.names, index, heartbeat.Node.Name)
	}
	g.heartbeats[heartbeat.Node.Name] = receivedHeartbeat{heartbeat: heartbeat, receivedAt: g.endpoint.Runtime.Now()}
	return index, len(g.names), nil
}

// getExtraHeartbeatDelay returns how much longer than in a small cluster a gateway may take to report.
func getExtraHeartbeatDelay(current *clustermap.Map) time.Duration {
	return controllerrpc.GetGatewayHeartbeatInterval(current) - controllerrpc.MinGatewayHeartbeatInterval
}

// getHeartbeatLifetime returns the time after which a gateway without a heartbeat is forgotten.
func (g *gatewayTable) getHeartbeatLifetime(current *clustermap.Map) time.Duration {
	return 2 * (g.options.LeaseDuration + getExtraHeartbeatDelay(current))
}

// listGateways returns the gateways with a recent heartbeat, sorted by name.
func (g *gatewayTable) listGateways(current *clustermap.Map) []controllerrpc.GatewayStatus {
	now, lifetime := g.endpoint.Runtime.Now(), g.getHeartbeatLifetime(current)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.heartbeats, func(_ string, received receivedHeartbeat) bool {
		return now-received.receivedAt > lifetime
	})
	g.names = slices.DeleteFunc(g.names, func(name string) bool { return g.heartbeats[name].heartbeat == nil })
	gateways := make([]controllerrpc.GatewayStatus, 0, len(g.names))
	for _, name := range g.names {
		received := g.heartbeats[name]
		gateways = append(gateways, controllerrpc.GatewayStatus{Heartbeat: *received.heartbeat, HeartbeatAge: max(0, now-received.receivedAt)})
	}
	return gateways
}
