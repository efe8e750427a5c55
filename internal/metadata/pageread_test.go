package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

// The seeks of a page cost the same for one entry as for all, so short pages would keep the queue from ever draining.
func TestListingThatHasQueuedForHalfOfItsTimeoutReturnsAWholePage(t *testing.T) {
	const keyCount = 10
	runFixture(t, func(*Options) {}, func(f *fixture) {
		for number := range keyCount {
			f.requireStatus(statusOK, f.newPut(findKey(0, number), "a"))
		}
		slots := f.server.owner.Load().pageSlots
		require.True(t, slots.Acquire(pageReadConcurrency, time.Second))
		request := &metadatarpc.Request{
			Bucket: 1, Shards: []clustermap.ShardID{0}, Timeout: 2 * time.Second, List: &metadatarpc.List{Limit: 100, KeyLimit: 100},
		}
		entryCount := 0
		metadatarpc.Execute.Send(f.client.GetEndpoint(), f.server.Watcher.GetMap().Members[0].GetPeer(), request.Timeout, request,
			func(reply *metadatarpc.Reply, err error) {
				require.NoError(t, err)
				entryCount = len(reply.Page.ListEntries)
			})
		f.Sleep(1200 * time.Millisecond)
		slots.Release(pageReadConcurrency)
		f.Sleep(100 * time.Millisecond)
		require.Equal(t, keyCount, entryCount)
	})
}
