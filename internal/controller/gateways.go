package controller

import (
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/sched"
)

// gatewayTable holds what the planner has reported of the gateways in one term. It is safe for concurrent use.
type gatewayTable struct {
	runtime   sched.Runtime
	options   *Options
	latencies latencyTable
	startedAt time.Duration

	mutex      sync.Mutex
	summary    controllerrpc.GatewaySummary
	receivedAt time.Duration
}

func newGatewayTable(runtime sched.Runtime, options *Options) *gatewayTable {
	return &gatewayTable{runtime: runtime, options: options, startedAt: runtime.Now(), receivedAt: runtime.Now()}
}

// recordSummary ignores a summary that is not from the planner of current.
func (g *gatewayTable) recordSummary(current *clustermap.Map, summary *controllerrpc.GatewaySummary) {
	if summary.Planner != current.GetPlanner() {
		return
	}
	now := g.runtime.Now()
	for _, pings := range summary.Pings {
		g.latencies.recordPings(pings.Gateway, pings.Counts, now)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.summary, g.receivedAt = *summary, now
}

// getSummary returns the latest summary, which has no gateway once it is as old as an expired heartbeat. Its Age does not exceed that of the term.
func (g *gatewayTable) getSummary() controllerrpc.GatewaySummary {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, summary := g.runtime.Now(), g.summary
	if now-g.receivedAt > g.options.getHeartbeatLifetime() {
		return controllerrpc.GatewaySummary{Age: now - g.startedAt}
	}
	summary.Age = min(summary.Age, now-g.startedAt)
	return summary
}
