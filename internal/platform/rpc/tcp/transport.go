// Package tcp implements rpc.Transport with length-prefixed frames over TCP.
//
// Each event loop dials one connection per (peer, lane) on first use, except that all
// loops share that of rpc.LaneBatched, whose writes a pacer spaces. A connection
// has a reader, which runs handlers and completions inline, and a writer, which sends all frames
// of the loop's turn in one system call. Neither keeps a task or a read buffer between turns.
// docs/formats/rpc.md specifies the handshake and the frames.
package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/logging"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// handshakeTimeout limits the TLS and authentication handshakes.
	handshakeTimeout = 10 * time.Second
	// minRedialDelay is the minimum time between a connection's failure and the next dial. Calls queue meanwhile.
	minRedialDelay = 10 * time.Millisecond
	// rejectedRedialDelay replaces minRedialDelay after a name, secret, certificate or version mismatch.
	rejectedRedialDelay = 250 * time.Millisecond
	// maxHandshakes limits the accepted connections that have not authenticated yet.
	maxHandshakes = 4096
)

// Options configures a Transport.
type Options struct {
	// ClusterID and NodeName identify the process. It accepts only the connections that name both.
	ClusterID string
	NodeName  string
	// ConfiguredPeers lists the nodes of the configuration: first this one, if it is a node, and then those whose addresses change least.
	ConfiguredPeers []rpc.Peer
	// Secret authenticates both ends of every connection.
	Secret []byte
	// ClusterVersion may be nil for a process without a disk that need not exit if it is too old.
	ClusterVersion *clusterversion.Tracker
	// TLS, if not nil, encrypts every connection. It is used for both the client and the server side.
	TLS *tls.Config
	// SourceIP, if set, is the local address of outgoing connections.
	SourceIP net.IP
	// DialTimeout limits the first attempt at a TCP handshake. It is short so that a new attempt replaces
	// the kernel's exponential SYN back-off. While calls wait, two more attempts get twice and four times as long.
	DialTimeout time.Duration
	// DialInterval is the average time between two dials beyond a burst of dialBurstCount, other than those of urgent lanes.
	DialInterval time.Duration
	// AcknowledgementTimeout closes a connection whose data the peer's kernel has not accepted for this long, so
	// that a link that heals does not wait for the exponential back-off of retransmissions.
	AcknowledgementTimeout time.Duration
	// IdleTimeout closes a connection that has carried no call for this long.
	IdleTimeout time.Duration
	// MaxQueuedBytes limits the unsent bytes of one connection, in each direction. One frame may exceed it.
	MaxQueuedBytes int
	// MaxTotalQueuedBytes limits the unsent bytes of all connections together. Above
	// it, a call is accepted only by a connection that has almost nothing queued.
	MaxTotalQueuedBytes int64
	// ServingLoopCount is the number of event loops over which accepted connections, and so their handlers, are spread. 0 means 1.
	ServingLoopCount int
	// ReceivesIntoHugePages saves a copy before a direct write of a request's large attachment. Handlers must release every attachment.
	ReceivesIntoHugePages bool
	// TimedMethods names the methods that ListCallTimings describes.
	TimedMethods []string
}

// GetDefaultOptions returns Options that lack only ClusterID, NodeName and Secret.
func GetDefaultOptions() Options {
	return Options{
		DialTimeout:            time.Second,
		DialInterval:           2 * time.Millisecond,
		AcknowledgementTimeout: 2 * time.Second,
		IdleTimeout:            time.Minute,
		MaxTotalQueuedBytes:    512 << 20,
		MaxQueuedBytes:         64 << 20,
	}
}

// Statistics is a snapshot of a Transport's counters.
type Statistics struct {
	FramesSent         uint64
	BytesSent          uint64
	Writes             uint64
	Dials              uint64
	RejectedHandshakes uint64
	TimedOutCalls      uint64
	OverloadedCalls    uint64
	ExpiredRequests    uint64
	DisconnectedCalls  uint64
	OpenConnections    int
}

type counters struct {
	framesSent, bytesSent, writes, dials, rejectedHandshakes           atomic.Uint64
	timedOutCalls, overloadedCalls, disconnectedCalls, expiredRequests atomic.Uint64
	openConnections                                                    atomic.Int64
}

func (c *counters) countWrite(frameCount int, segments [][]byte) {
	byteCount := 0
	for _, segment := range segments {
		byteCount += len(segment)
	}
	c.writes.Add(1)
	c.framesSent.Add(uint64(frameCount))
	c.bytesSent.Add(uint64(byteCount))
}

// peerTable holds the peers of one loop, by lane.
type peerTable struct {
	mutex sync.Mutex
	lanes [rpc.LaneCount]map[rpc.Peer]*peer
}

// Transport implements rpc.Transport.
type Transport struct {
	*rpc.HealthTable
	// queuedBytes is the sum over the open connections.
	queuedBytes atomic.Int64
	options     Options
	loops       *eventloop.Pool
	logger      *slog.Logger
	// ctx is canceled by Close, which closes every listener and connection.
	ctx    context.Context
	cancel context.CancelFunc

	// handlers is replaced under handlerMutex for each new method, so that a lookup takes no lock.
	handlers     atomic.Pointer[map[rpc.MethodID]rpc.Handler]
	handlerMutex sync.Mutex
	peers        [sched.MaxLoopCount]peerTable
	// acceptedCounts holds the number of accepted connections of each loop.
	acceptedCounts [sched.MaxLoopCount]atomic.Int64
	handshakeCount atomic.Int64
	// olderPeers has each *olderPeer, by *eventloop.Connection.
	olderPeers  sync.Map
	dialLimiter *rate.Limiter
	resolver    resolver
	warnings    logging.Limiter
	counters    counters
	timings     timingTable
}

var errClosed = fmt.Errorf("%w: the transport is closed", rpc.ErrDisconnected)

// New returns a Transport that can make calls. It receives calls after Serve.
func New(loops *eventloop.Pool, options Options, logger *slog.Logger) *Transport {
	if len(options.Secret) == 0 {
		panic("tcp: Options.Secret is empty")
	}
	if options.ClusterVersion == nil {
		options.ClusterVersion = clusterversion.NewTracker(loops, clusterversion.Options{Supported: clusterversion.GetSupported()})
	}
	ctx, cancel := context.WithCancel(context.Background())
	transport := &Transport{options: options, loops: loops, logger: logger, ctx: ctx, cancel: cancel, timings: newTimingTable(options.TimedMethods)}
	transport.handlers.Store(&map[rpc.MethodID]rpc.Handler{})
	transport.dialLimiter = rate.NewLimiter(rate.Every(options.DialInterval), dialBurstCount)
	transport.resolver.lookUpHost = net.DefaultResolver.LookupHost
	transport.HealthTable = rpc.NewHealthTable(loops, transport)
	return transport
}

// Close closes every listener and connection, and fails every pending call.
func (t *Transport) Close() {
	t.HealthTable.Close()
	t.cancel()
}

// Handle implements rpc.Transport.
func (t *Transport) Handle(method rpc.MethodID, handler rpc.Handler) {
	t.handlerMutex.Lock()
	defer t.handlerMutex.Unlock()
	handlers := maps.Clone(*t.handlers.Load())
	if handlers[method] != nil {
		panic(fmt.Sprintf("tcp: method %#x already has a handler", method))
	}
	handlers[method] = handler
	t.handlers.Store(&handlers)
}

// Send implements rpc.Transport.
func (t *Transport) Send(call rpc.Call) { t.getPeer(call.Peer, call.Lane).Send(call) }

// getPeer returns the peer of the caller's loop, so that the reply arrives on the thread that waits for it.
// All loops share the peer of rpc.LaneBatched, so that their calls share its writes.
func (t *Transport) getPeer(target rpc.Peer, lane rpc.Lane) *peer {
	loop := t.loops.GetLoop()
	if lane == rpc.LaneBatched {
		loop = t.loops.GetLoopAt(int(xxh3.HashString(target.Name)>>32) % t.loops.GetClientLoopCount())
	}
	table := &t.peers[loop.GetIndex()]
	table.mutex.Lock()
	defer table.mutex.Unlock()
	known := table.lanes[lane][target]
	if known == nil {
		if table.lanes[lane] == nil {
			table.lanes[lane] = map[rpc.Peer]*peer{}
		}
		known = &peer{transport: t, loop: loop, target: target, lane: lane, health: t.GetHealth(target)}
		table.lanes[lane][target] = known
		known.health.AddChannel(known)
	}
	return known
}

// GetStatistics returns a snapshot of the counters.
func (t *Transport) GetStatistics() Statistics {
	c := &t.counters
	return Statistics{
		FramesSent: c.framesSent.Load(), BytesSent: c.bytesSent.Load(), Writes: c.writes.Load(),
		Dials: c.dials.Load(), RejectedHandshakes: c.rejectedHandshakes.Load(),
		TimedOutCalls: c.timedOutCalls.Load(), OverloadedCalls: c.overloadedCalls.Load(),
		ExpiredRequests: c.expiredRequests.Load(), DisconnectedCalls: c.disconnectedCalls.Load(), OpenConnections: int(c.openConnections.Load()),
	}
}

// Serve accepts connections from listener until it or the Transport is closed.
func (t *Transport) Serve(listener net.Listener) {
	defer context.AfterFunc(t.ctx, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			t.logWarning("accept failed", listener.Addr().String(), err)
			time.Sleep(minRedialDelay)
		case t.handshakeCount.Load() >= maxHandshakes:
			_ = socket.Close()
		default:
			t.serveConnection(socket.(*net.TCPConn))
		}
	}
}

func (t *Transport) getTime() time.Duration { return t.loops.Now() }

// logWarning logs at most one message per second, since peers retry continually.
func (t *Transport) logWarning(message, address string, err error) {
	t.warnings.Log(t.logger, slog.LevelWarn, t.getTime(), message, "address", address, "error", err)
}
