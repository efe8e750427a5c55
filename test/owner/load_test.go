package owner_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/platform/sched"
)

const (
	connectionCount = 40
	objectBytes     = 8 << 10
	callTimeout     = 10 * time.Second
)

// phase describes a closed loop on every connection.
type phase struct {
	// depth is the number of requests in flight on one connection.
	depth       int
	readPercent int
	// isBatched lets one write of a connection carry several requests.
	isBatched bool
	isDone    func(*connection) bool
}

// connection stands for one gateway. Only tasks of its loop use it during a phase.
type connection struct {
	number    uint64
	endpoint  rpc.Endpoint
	transport *tcp.Transport
	random    *rand.Rand
	// createdCount numbers the connection's keys. The first readableCount of them are acknowledged.
	createdCount, readableCount uint64
	pendingCount                int
	replied                     sched.Signal
	// latencies has an element for each correct answer.
	latencies    []time.Duration
	refusedCount int
	err          error
}

// load sends the requests of gateways to the owners of a cluster.
type load struct {
	connections     []*connection
	listingEndpoint rpc.Endpoint
	current         *clustermap.Map
	bucket          clustermap.BucketID
	volume          clustermap.VolumeID
}

func newLoad(b *testing.B, settings *config.Config, current *clustermap.Map) *load {
	created := &load{current: current, bucket: current.Buckets[0].ID, volume: current.Volumes.ListVolumes()[0].ID}
	pools := make([]*eventloop.Pool, min(max(1, runtime.GOMAXPROCS(0)/2), connectionCount/4))
	for index := range pools {
		var err error
		pools[index], err = eventloop.Start(1)
		require.NoError(b, err)
		b.Cleanup(pools[index].Close)
	}
	options := tcp.GetDefaultOptions()
	options.ClusterID, options.Secret = settings.Cluster.ID, []byte(settings.Cluster.Secret)
	for number := range uint64(connectionCount) {
		pool := pools[number%uint64(len(pools))]
		transport := tcp.New(pool, options, slog.New(slog.DiscardHandler))
		b.Cleanup(transport.Close)
		created.connections = append(created.connections, &connection{
			number: number, endpoint: rpc.Endpoint{Runtime: pool, Transport: transport}, transport: transport,
			random: rand.New(rand.NewPCG(number, 0)), replied: pool.NewSignal(),
		})
	}
	listingTransport := tcp.New(pools[0], options, slog.New(slog.DiscardHandler))
	b.Cleanup(listingTransport.Close)
	created.listingEndpoint = rpc.Endpoint{Runtime: pools[0], Transport: listingTransport}
	return created
}

// runPhase returns the latency of each correct answer, and the number of requests that the owner did not decide.
func (l *load) runPhase(b *testing.B, description phase) (latencies []time.Duration, refusedCount int) {
	var running sync.WaitGroup
	running.Add(len(l.connections))
	for _, sender := range l.connections {
		sender.latencies, sender.refusedCount = sender.latencies[:0], 0
		sender.endpoint.Runtime.GoOnLoop(func() {
			defer running.Done()
			l.sendRequests(sender, description)
		})
	}
	running.Wait()
	for _, sender := range l.connections {
		require.NoError(b, sender.err)
		latencies, refusedCount = append(latencies, sender.latencies...), refusedCount+sender.refusedCount
	}
	return latencies, refusedCount
}

func (l *load) sendRequests(sender *connection, description phase) {
	for sender.err == nil && !description.isDone(sender) {
		if sender.pendingCount >= description.depth {
			sender.replied.Wait(sched.Forever)
			continue
		}
		writeCount := sender.transport.GetStatistics().Writes
		if sender.random.IntN(100) < description.readPercent {
			l.sendRequest(sender, sender.random.Uint64N(sender.readableCount), true)
		} else {
			l.sendRequest(sender, sender.createdCount, false)
			sender.createdCount++
		}
		for !description.isBatched && sender.pendingCount > 0 && sender.transport.GetStatistics().Writes == writeCount {
			sender.endpoint.Runtime.Sleep(time.Microsecond) // The connection's writer runs at the end of the turn.
		}
	}
	for sender.pendingCount > 0 {
		sender.replied.Wait(sched.Forever)
	}
}

// sendRequest creates or reads the sender's key with the given number. The key, its ETag and its request ID follow from that number.
func (l *load) sendRequest(sender *connection, number uint64, isRead bool) {
	digest := xxh3.Hash128Seed(binary.BigEndian.AppendUint64(make([]byte, 0, 8), number), sender.number).Bytes()
	request := &metadatarpc.Request{MapVersion: l.current.Version, Bucket: l.bucket, Key: "artifacts/" + hex.EncodeToString(digest[:])}
	if isRead {
		request.Lookup = &metadatarpc.Lookup{}
	} else {
		request.Write = &metadatarpc.Write{
			Operation: metadatarpc.OperationPut, Stamp: l.current.ClusterTime, AccessKeyID: "BENCHMARK", Conditions: object.Conditions{IfNoneMatch: "*"},
			Object: object.Object{
				Size: objectBytes, ETag: object.ETag{Digest: digest}, Creator: object.Request{ID: digest, Fingerprint: number},
				Pieces: []object.Piece{{Volume: l.volume, Extent: sender.number<<32 | number, Length: objectBytes}},
			},
		}
	}
	sender.pendingCount++
	l.sendAttempt(sender, request, digest, sender.endpoint.Runtime.Now())
}

func (l *load) sendAttempt(sender *connection, request *metadatarpc.Request, digest [16]byte, startTime time.Duration) {
	owner := l.current.FindMember(l.current.Shards[l.current.GetShardID(l.bucket, request.Key)].Owner)
	// This lane does not delay a request for others, which is the worst case for an owner.
	metadatarpc.Execute.WithLane(rpc.LaneInteractive).Send(sender.endpoint, owner.GetPeer(), callTimeout, request, func(reply *metadatarpc.Reply, err error) {
		if err == nil && (reply.Status == metadatarpc.StatusRetry || reply.Status == metadatarpc.StatusOverloaded) {
			sender.refusedCount++
			l.sendAttempt(sender, request, digest, startTime)
			return
		}
		if err == nil {
			err = checkReply(reply, digest)
		}
		if err != nil {
			sender.err = fmt.Errorf("key %q: %w", request.Key, err)
		}
		sender.latencies = append(sender.latencies, sender.endpoint.Runtime.Now()-startTime)
		sender.pendingCount--
		sender.replied.Notify()
	})
}

// startListings keeps count listings of the first owner's shards in flight. A refused one is sent again after a pause.
func (l *load) startListings(count int, isDone func() bool) (waitForPageCount func() int64) {
	owner := &l.current.Members[0]
	request := &metadatarpc.Request{Bucket: l.bucket, List: &metadatarpc.List{Limit: 1000, KeyLimit: 1000}}
	for id, shard := range l.current.Shards {
		if shard.Owner == owner.Incarnation {
			request.Shards = append(request.Shards, clustermap.ShardID(id))
		}
	}
	var running sync.WaitGroup
	var pageCount atomic.Int64
	for range count {
		running.Go(func() {
			for !isDone() {
				if reply, err := metadatarpc.Execute.WithLane(rpc.LaneData).Call(l.listingEndpoint, owner.GetPeer(), callTimeout, request); err == nil && reply.Page != nil {
					pageCount.Add(1)
				} else {
					time.Sleep(time.Second)
				}
			}
		})
	}
	return func() int64 {
		running.Wait()
		return pageCount.Load()
	}
}

func checkReply(reply *metadatarpc.Reply, expected [16]byte) error {
	version := object.Object{ETag: reply.Result.ETag}
	if len(reply.Object) > 0 {
		if err := version.UnmarshalStored(reply.Object); err != nil {
			return err
		}
	}
	if reply.Status != metadatarpc.StatusOK || version.ETag.Digest != expected {
		return fmt.Errorf("the reply has status %d and ETag %s; expected ETag %x", reply.Status, version.ETag, expected)
	}
	return nil
}
