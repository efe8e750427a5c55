package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
)

type fixedWatcher struct {
	clustermap.Watcher
	current *clustermap.Map
}

func (w *fixedWatcher) GetMap() *clustermap.Map { return w.current }

func TestLookupCountsSumTheLoopsAndOmitDeletedBuckets(t *testing.T) {
	const deleted, first, colliding = 1, 2, 2 + cachedBucketCount
	gateway := &Gateway{watcher: &fixedWatcher{current: &clustermap.Map{Buckets: []clustermap.Bucket{{ID: first}, {ID: colliding}}}}}
	for index, bucket := range []clustermap.BucketID{deleted, first, colliding, first} {
		gateway.lookups[0].countLookup(bucket, index < 3)
	}
	gateway.lookups[1].countLookup(first, true)
	require.Equal(t, map[clustermap.BucketID]LookupCounts{first: {HitCount: 2, MissCount: 1}, colliding: {HitCount: 1}}, gateway.GetLookupCounts())
	require.Zero(t, testing.AllocsPerRun(100, func() { gateway.lookups[0].countLookup(first, true) }))
}

func BenchmarkCountLookup(b *testing.B) {
	loops, err := eventloop.Start(2)
	require.NoError(b, err)
	defer loops.Close()
	gateway, done := &Gateway{endpoint: rpc.Endpoint{Runtime: loops}}, make(chan struct{})
	b.ResetTimer()
	loops.GoOnLoop(func() {
		defer close(done)
		for index := range b.N {
			gateway.lookups[gateway.endpoint.Runtime.GetLoopIndex()].countLookup(clustermap.BucketID(index%4), index%8 > 0)
		}
	})
	<-done
}
