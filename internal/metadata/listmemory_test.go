package metadata

import (
	"bytes"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// copyingBackend allocates each result of Get, as a remote backend does.
type copyingBackend struct{ backend.Backend }

func (b copyingBackend) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	value, isFound, err := b.Backend.Get(partition, key, options)
	return bytes.Clone(value), isFound, err
}

// One large entry in each of four shards stands for the blocks of many shards and runs.
func TestListingsHoldNoIndexBlocksBeyondTheirBudget(t *testing.T) {
	const entryBytes = 512 << 10
	runFixture(t, func(options *Options) { options.ListingBytes = entryBytes / 2 }, func(f *fixture) {
		for shard := range testShardCount {
			request := f.newPut(findKey(shard, 0), "a")
			request.Write.Object.Attributes.Headers = []object.Header{{Name: "cache-control", Value: strings.Repeat("a", entryBytes)}}
			f.requireStatus(statusOK, request)
		}
		f.Sleep(3 * time.Second)
		f.store.Backend = copyingBackend{f.store.Backend}
		runtime.GC() // A sync.Pool releases its buffers only in the second collection.
		held, initialBytes := f.holdCalls(isIndexReadOfFirstShard), f.measureOwnerHeap()
		counts := f.sendRequests(pageReadConcurrency, func(int) *metadatarpc.Request {
			return &metadatarpc.Request{Bucket: 1, Shards: []clustermap.ShardID{1, 2, 3, 0}, List: &metadatarpc.List{Limit: 1, KeyLimit: 1}}
		})
		f.Sleep(100 * time.Millisecond)
		heldBytes, chargedBytes := int64(f.measureOwnerHeap()-initialBytes), f.server.options.QueueBytes-f.server.owner.Load().queues.freeBytes.Load()
		held.isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: pageReadConcurrency}, counts)
		require.LessOrEqual(t, heldBytes, 2*chargedBytes)
		require.Equal(t, f.server.options.ListingBytes, f.server.owner.Load().freeListingBytes.Load())
	})
}
