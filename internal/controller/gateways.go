package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/controller/controllerrpc"
)

// gatewayTable holds each gateway's latest heartbeat. Gateways have no state, so the map does not list them.
type gatewayTable struct {
	mutex      sync.Mutex
	heartbeats map[string]receivedHeartbeat
}

type receivedHeartbeat struct {
	heartbeat  *controllerrpc.GatewayHeartbeat
	receivedAt time.Duration
}

// handleGatewayHeartbeat rejects a second gateway under the name of one that runs.
func (t *term) handleGatewayHeartbeat(heartbeat *controllerrpc.GatewayHeartbeat) error {
	t.gateways.mutex.Lock()
	holder := t.gateways.heartbeats[heartbeat.Node.Name].heartbeat
	t.gateways.mutex.Unlock()
	if holder != nil && holder.Node.Address != heartbeat.Node.Address {
		if err := t.probeNameHolder(holder.Node); errors.Is(err, controllerrpc.ErrRejected) {
			return err
		}
	}
	return t.gateways.recordHeartbeat(heartbeat, t.runtime.Now())
}

func (g *gatewayTable) recordHeartbeat(heartbeat *controllerrpc.GatewayHeartbeat, now time.Duration) error {
	if err := controllerrpc.ValidateNode(heartbeat.Node); err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, found := g.heartbeats[heartbeat.Node.Name]; !found && len(g.heartbeats) >= controllerrpc.MaxServerCount {
		return fmt.Errorf("%w: the cluster already has %d gateways", controllerrpc.ErrInvalidRequest, len(g.heartbeats))
	}
	if g.heartbeats == nil {
		g.heartbeats = map[string]receivedHeartbeat{}
	}
	g.heartbeats[heartbeat.Node.Name] = receivedHeartbeat{heartbeat: heartbeat, receivedAt: now}
	return nil
}

// listGateways returns the gateways with a heartbeat in the last two lease durations, sorted by name.
func (t *term) listGateways() []controllerrpc.GatewayStatus {
	table, now := &t.gateways, t.runtime.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.heartbeats, func(_ string, received receivedHeartbeat) bool {
		return now-received.receivedAt > 2*t.options.LeaseDuration
	})
	gateways := make([]controllerrpc.GatewayStatus, 0, len(table.heartbeats))
	for _, name := range slices.Sorted(maps.Keys(table.heartbeats)) {
		received := table.heartbeats[name]
		gateways = append(gateways, controllerrpc.GatewayStatus{Heartbeat: *received.heartbeat, HeartbeatAge: max(0, now-received.receivedAt)})
	}
	return gateways
}
