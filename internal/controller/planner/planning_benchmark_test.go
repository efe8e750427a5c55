package planner

import (
	"testing"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// BenchmarkPlanningRound measures a round of a healthy, balanced cluster after a map that replaces one volume.
func BenchmarkPlanningRound(b *testing.B) {
	measurePlanner(b, func(manager *Planner, next *clustermap.Map) {
		manager.repairs.nextScanAt = 0
		manager.planRound(b.Context(), next, true)
	})
}

// BenchmarkStatus is BenchmarkPlanningRound for the planner's part of a status.
func BenchmarkStatus(b *testing.B) {
	measurePlanner(b, func(manager *Planner, next *clustermap.Map) { manager.DescribeStorage(next, &controllerrpc.Status{}) })
}

func measurePlanner(b *testing.B, step func(*Planner, *clustermap.Map)) {
	clustermaptest.RunOnLargeMaps(b, func(b *testing.B, current *clustermap.Map) {
		runtime, options := sched.NewSystem(), new(GetDefaultOptions())
		manager := &Planner{runtime: runtime, options: options, servers: map[string]*serverState{}}
		manager.repairs = &repairer{endpoint: rpc.Endpoint{Runtime: runtime}, options: options}
		for _, server := range current.StorageServers {
			status := &storagerpc.Status{Ready: true, CapacityBytes: 2 << 40, UsedBytes: 1 << 40, FreeBytes: 1 << 40}
			manager.servers[server.Name] = &serverState{StorageServer: server, status: status}
		}
		clustermaptest.MeasureMapChanges(b, current, func(next *clustermap.Map) { step(manager, next) })
	})
}
