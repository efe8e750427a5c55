package extent

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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

func TestTargetsAfterChangesEqualThoseOfANewClient(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		follower, watcher := newTestPlacer()
		current, names := &clustermap.Map{NextVolumeID: 1}, []string{"a", "b", "c"}
		for step := range 30 {
			draft := clustermap.NewDraft(current)
			switch servers := rapid.Permutation(names).Draw(t, "servers"); rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				node := clustermap.Node{Name: servers[0], Host: servers[0], Address: fmt.Sprint(step), Zone: servers[1]}
				previous := cmp.Or(draft.FindStorageServer(node.Name), &clustermap.StorageServer{})
				draft.RegisterStorageServer(clustermap.StorageServer{Node: node, BootID: previous.BootID + 1}, previous.BootID)
			case 1:
				draft.AddVolume(clustermap.VolumeClass(step%2), servers[:2], 1)
			default:
				draft.SealVolume(clustermap.VolumeID(rapid.IntRange(1, int(draft.NextVolumeID)).Draw(t, "sealed")))
			}
			current = &draft.Map
			watcher.SetMap(current)
			if rapid.Bool().Draw(t, "appends") {
				created := &placer{watcher: watcher, peers: follower.peers}
				created.updateTargets()
				follower.updateTargets()
				require.Equal(t, slices.Concat(created.targets[:]...), slices.Concat(follower.targets[:]...))
				require.Len(t, slices.Concat(follower.targets[:]...), current.Volumes.CountVolumes(clustermap.VolumeOpen))
			}
		}
	})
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
