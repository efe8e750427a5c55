package controller

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/controller/wire"
)

// gatewayTable holds each gateway's latest heartbeat. Gateways have no state, so the map does not list them.
type gatewayTable struct {
	mutex      sync.Mutex
	heartbeats map[string]receivedHeartbeat
}

type receivedHeartbeat struct {
	heartbeat  *wire.GatewayHeartbeat
	receivedAt time.Duration
}

func (g *gatewayTable) recordHeartbeat(heartbeat *wire.GatewayHeartbeat, now time.Duration) error {
	if err := wire.ValidateNode(heartbeat.Node); err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, found := g.heartbeats[heartbeat.Node.Name]; !found && len(g.heartbeats) >= wire.MaxServerCount {
		return fmt.Errorf("%w: the cluster already has %d gateways", wire.ErrInvalidRequest, len(g.heartbeats))
	}
	if g.heartbeats == nil {
		g.heartbeats = map[string]receivedHeartbeat{}
	}
	g.heartbeats[heartbeat.Node.Name] = receivedHeartbeat{heartbeat: heartbeat, receivedAt: now}
	return nil
}

// listGateways returns the gateways with a heartbeat in the last two lease durations, sorted by name.
func (t *term) listGateways() []wire.GatewayStatus {
	table, now := &t.gateways, t.runtime.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.heartbeats, func(_ string, received receivedHeartbeat) bool {
		return now-received.receivedAt > 2*t.options.LeaseDuration
	})
	gateways := make([]wire.GatewayStatus, 0, len(table.heartbeats))
	for _, name := range slices.Sorted(maps.Keys(table.heartbeats)) {
		received := table.heartbeats[name]
		gateways = append(gateways, wire.GatewayStatus{Heartbeat: *received.heartbeat, HeartbeatAge: max(0, now-received.receivedAt)})
	}
	return gateways
}
