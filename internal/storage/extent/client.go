// Package extent is the gateway's side of the data path. It stores bodies on
// the replicas of volumes, and reads them back with end-to-end verification.
//
// A Piece's Offset counts payload bytes from the start of its extent. Its
// Checksum is the CRC-32C of its first 256 KiB. The client never writes two
// different records to one address, and never deletes data (R17).
package extent

import (
	"context"
	"log/slog"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	// smallBodyBytes is the size up to which a body is batched with others, and
	// the length of the prefix that Piece.Checksum covers.
	smallBodyBytes = 256 << 10
	// chunkRecordCount is the largest append or read.
	chunkRecordCount  = 256
	chunkPayloadBytes = chunkRecordCount * record.PayloadSize

	classCount         = int(clustermap.ClassCount)
	lifetimeClassCount = int(clustermap.LifetimeClassCount)
)

// Errors that a Client reports, beside rpc.ErrOverloaded, object.ErrUnavailable and those of a body.
var (
	// ErrGone means that the latest map does not list a piece's volume. The owner may have a newer pointer.
	ErrGone = rpc.NewError("extent.gone", "the volume is no longer in the cluster map")
	// ErrCorrupt means that stored data is missing or fails its checksum.
	ErrCorrupt = rpc.NewError("extent.corrupt", "stored data is missing or fails its checksum")
)

// Client writes and reads bodies. It is safe for concurrent use.
//
// A small body goes through a batcher, and a large one through the streamWriter. Both hand runs of records
// to the appender, which asks the placer for addresses. Reads go through the cache and the replicaReader.
type Client struct {
	runtime sched.Runtime
	watcher clustermap.Watcher
	options Options
	peers   *peerTable
	memory  *memoryBudgets

	batchers  [classCount]batcher
	groupPool sync.Pool // Of *writeGroup.
	streams   *streamWriter
	appender  *appender

	cache  *bodyCache
	reader *replicaReader
}

// NewClient returns a Client, whose background work ends after ctx is canceled. It reaches a server behind a cut link through a relay.
func NewClient(ctx context.Context, endpoint rpc.Endpoint, watcher clustermap.Watcher, options Options, logger *slog.Logger) *Client {
	endpoint = endpoint.WithRelays(clustermap.ListRelays(watcher))
	runtime := endpoint.Runtime
	c := &Client{
		runtime: runtime, watcher: watcher, options: options, peers: newPeerTable(endpoint),
		memory: newMemoryBudgets(runtime, options.MemoryBytes), cache: newBodyCache(options.CacheBytes),
	}
	c.appender = &appender{
		ctx: ctx, endpoint: endpoint, runtime: runtime, watcher: watcher, options: &c.options, logger: logger, permits: permitClient{endpoint: endpoint},
		placer: placer{runtime: runtime, watcher: watcher, peers: c.peers, maxPieceBytes: options.MaxPieceBytes},
	}
	c.streams = &streamWriter{
		runtime: runtime, options: &c.options, appender: c.appender, window: c.memory.window,
		staging: stagingArea{runtime: runtime, arrivingMemory: c.memory.arriving, slowMemory: c.memory.slow, timeout: options.OperationTimeout},
	}
	c.reader = &replicaReader{
		endpoint: endpoint, runtime: runtime, watcher: watcher, options: &c.options, peers: c.peers, permits: permitClient{endpoint: endpoint, isRead: true},
		leases: readLeaseTable{endpoint: endpoint, watcher: watcher, holder: options.LeaseHolderName, volumes: map[clustermap.VolumeID]*leasedVolume{}},
	}
	c.groupPool.New = c.newWriteGroup
	for class := range c.batchers {
		added := &c.batchers[class]
		added.client, added.appender, added.class, added.flushTask = c, c.appender, clustermap.VolumeClass(class), added.flushBatch
	}
	return c
}

// GetStatistics returns a snapshot of the client's counters and gauges.
func (c *Client) GetStatistics() Statistics {
	c.appender.mutex.Lock()
	statistics := c.appender.statistics
	c.appender.mutex.Unlock()
	statistics.ReadCount, statistics.ReadRetryCount = c.reader.readCount.Load(), c.reader.retryCount.Load()
	statistics.AvoidedServers = c.peers.countAvoided(c.watcher.GetMap(), c.runtime.Now())
	c.cache.addStatistics(&statistics)
	return statistics
}

// selectLane keeps the transfers of large bodies from delaying those of small ones.
func selectLane(recordCount int64) rpc.Lane {
	if recordCount < chunkRecordCount {
		return rpc.LaneInteractive
	}
	return rpc.LaneData
}
