package extent

import (
	"testing"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

type healthyTransport struct{ rpc.Transport }

func (healthyTransport) GetHealth(rpc.Peer) *rpc.Health { return nil }

func newTestPlacer() (*placer, *clustermaptest.Watcher) {
	runtime := sched.NewSystem()
	watcher := clustermaptest.NewWatcher(runtime, nil)
	return &placer{runtime: runtime, watcher: watcher, peers: newPeerTable(rpc.Endpoint{Runtime: runtime, Transport: healthyTransport{}})}, watcher
}

// BenchmarkMapChange measures what a gateway does under the mutex of its appends for a map that replaces one volume.
func BenchmarkMapChange(b *testing.B) {
	clustermaptest.RunOnLargeMaps(b, func(b *testing.B, current *clustermap.Map) {
		p, watcher := newTestPlacer()
		clustermaptest.MeasureMapChanges(b, current, func(next *clustermap.Map) {
			watcher.SetMap(next)
			p.updateTargets()
		})
	})
}
