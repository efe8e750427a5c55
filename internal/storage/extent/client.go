// Package extent is the gateway's side of the data path. It stores bodies on
// pairs of storage servers, and reads them back with end-to-end verification.
//
// A Piece's Offset counts payload bytes from the start of its extent. Its
// Checksum is the CRC-32C of its first 256 KiB. The client never writes two
// different records to one address, and never deletes data (R17).
package extent

import (
	"context"
	"log/slog"
	"sync"
	"time"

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

	classCount = int(clustermap.ClassCount)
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
	options Options
	peers   *peerTable

	staging     stagingArea
	batchMemory *sched.Semaphore
	batchers    [sched.MaxLoopCount][classCount]batcher
	writePool   sync.Pool // Of *batchedWrite.
	streams     *streamWriter
	appender    *appender

	cache           *bodyCache
	readAheadMemory *sched.Semaphore
	reader          *replicaReader
}

// NewClient returns a Client, whose background work ends after ctx is canceled.
func NewClient(ctx context.Context, endpoint rpc.Endpoint, watcher clustermap.Watcher, options Options, logger *slog.Logger) *Client {
	runtime := endpoint.Runtime
	c := &Client{
		runtime: runtime, options: options,
		peers:           &peerTable{endpoint: endpoint, watcher: watcher, logger: logger, peers: map[rpc.Peer]*peer{}},
		staging:         newStagingArea(runtime, options),
		batchMemory:     sched.NewSemaphore(runtime, options.MaxBatchedBytes),
		readAheadMemory: sched.NewSemaphore(runtime, options.MaxReadAheadBytes),
		cache:           newBodyCache(options.CacheBytes),
	}
	c.appender = &appender{
		endpoint: endpoint, runtime: runtime, watcher: watcher, options: &c.options, peers: c.peers, monitorWake: runtime.NewSignal(),
		placer: placer{runtime: runtime, watcher: watcher, peers: c.peers, maxPieceBytes: options.MaxPieceBytes},
	}
	c.peers.onFailure = c.appender.wakeMonitor
	c.streams = &streamWriter{
		runtime: runtime, options: &c.options, appender: c.appender, staging: &c.staging,
		memory: sched.NewSemaphore(runtime, options.MaxStreamedBytes), window: sched.NewSemaphore(runtime, options.StreamWindowBytes),
	}
	c.reader = &replicaReader{
		endpoint: endpoint, runtime: runtime, watcher: watcher, options: &c.options, peers: c.peers,
		holds: holdTable{endpoint: endpoint, watcher: watcher, volumes: map[clustermap.VolumeID]*heldVolume{}},
	}
	c.writePool.New = func() any { return &batchedWrite{done: runtime.NewSignal()} }
	for loopIndex := range c.batchers {
		for class := range c.batchers[loopIndex] {
			c.batchers[loopIndex][class] = batcher{appender: c.appender, class: clustermap.VolumeClass(class)}
		}
	}
	runtime.Go(func() { c.appender.runMonitor(ctx) })
	return c
}

// GetStatistics returns a snapshot of the client's counters and gauges.
func (c *Client) GetStatistics() Statistics {
	c.peers.mutex.Lock()
	statistics, now := c.appender.statistics, c.runtime.Now()
	statistics.ReadCount, statistics.ReadRetryCount = c.reader.readCount, c.reader.retryCount
	for _, server := range c.peers.peers {
		if server.getHealth(now) != healthy {
			statistics.AvoidedServers++
		}
	}
	c.peers.mutex.Unlock()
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

// meanLatency is an exponentially weighted mean.
type meanLatency time.Duration

func (m *meanLatency) addSample(sample time.Duration) { *m += (meanLatency(sample) - *m) / 32 }

// getHedgeDelay returns the latency beyond which a call counts as slow.
func (m *meanLatency) getHedgeDelay(minimum, maximum time.Duration) time.Duration {
	return min(max(8*time.Duration(*m), minimum), maximum)
}
