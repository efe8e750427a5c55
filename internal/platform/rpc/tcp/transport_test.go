package tcp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/node/certificate"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const testTimeout = 20 * time.Second

type testMessage struct {
	rpc.Attachment
	payload []byte
}

func (m *testMessage) MarshalMsg(data []byte) ([]byte, error) {
	return msgp.AppendBytes(data, m.payload), nil
}

func (m *testMessage) UnmarshalMsg(data []byte) (rest []byte, err error) {
	m.payload, rest, err = msgp.ReadBytesBytes(data, nil)
	return rest, err
}

var (
	echoMethod  = rpc.NewMethod[testMessage, testMessage]("test.echo", rpc.LaneInteractive)
	otherMethod = rpc.NewMethod[testMessage, testMessage]("test.other", rpc.LaneInteractive)
)

var testDestination = destination{clusterID: "test-cluster", nodeName: "test-node", offer: clusterversion.Offer{Supported: clusterversion.GetSupported()}}

type testNode struct {
	rpc.Endpoint
	transport *Transport
	peer      rpc.Peer
}

func startNodeAt(t testing.TB, address string, adjust ...func(*Options)) testNode {
	return startNodeOnLoops(t, eventlooptest.Start(t), address, adjust...)
}

func startNodeOnLoops(t testing.TB, loops *eventloop.Pool, address string, adjust ...func(*Options)) testNode {
	options := GetDefaultOptions()
	options.ClusterID, options.NodeName, options.Secret = testDestination.clusterID, testDestination.nodeName, []byte("test secret")
	for _, apply := range adjust {
		apply(&options)
	}
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	transport := New(loops, options, slog.New(slog.DiscardHandler))
	t.Cleanup(transport.Close)
	node := testNode{Endpoint: rpc.Endpoint{Runtime: loops, Transport: transport}, transport: transport, peer: rpc.Peer{Name: options.NodeName, Address: listener.Addr().String()}}
	echoMethod.HandleInline(node.Endpoint, func(request *testMessage, respond func(*testMessage, error)) {
		respond(request, nil)
		request.Data.Release()
	})
	go transport.Serve(listener)
	return node
}

func startNode(t testing.TB, adjust ...func(*Options)) testNode {
	return startNodeAt(t, "127.0.0.1:0", adjust...)
}

func (n testNode) callEcho(peer rpc.Peer) error {
	_, err := echoMethod.Call(n.Endpoint, peer, testTimeout, &testMessage{})
	return err
}

func newTLSOption(t testing.TB) func(*Options) {
	bundle, err := certificate.Generate()
	require.NoError(t, err)
	config, err := certificate.NewMutualConfig(bundle.Authority, bundle.Certificate, bundle.Key)
	require.NoError(t, err)
	return func(options *Options) { options.TLS = config }
}

// dialRaw returns an authenticated connection that no Transport reads.
func dialRaw(t *testing.T, server testNode) net.Conn {
	socket, err := net.Dial("tcp", server.peer.Address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, authenticate(socket, server.transport.options.Secret, sideClient, testDestination))
	return socket
}

// listenRaw returns a server that passes each connection to serve.
func listenRaw(t *testing.T, serve func(net.Conn)) rpc.Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				serve(socket)
				<-t.Context().Done()
			}()
		}
	}()
	return rpc.Peer{Name: testDestination.nodeName, Address: listener.Addr().String()}
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	for name, option := range map[string]func(*Options){"plain": func(*Options) {}, "tls": newTLSOption(t)} {
		t.Run(name, func(t *testing.T) {
			client, server := startNode(t, option), startNode(t, option)
			sizes := []int{0, 1, 100, 8 << 10, readBufferBytes - 3, readBufferBytes, 300 << 10}
			var group sync.WaitGroup
			for worker := range 16 {
				group.Go(func() {
					source := rand.NewChaCha8([32]byte{byte(worker)})
					random := rand.New(source)
					for range 60 {
						request := &testMessage{payload: make([]byte, sizes[random.IntN(len(sizes))])}
						_, _ = source.Read(request.payload)
						if random.IntN(3) > 0 {
							request.Data = buffer.Allocate(sizes[random.IntN(len(sizes))])
							_, _ = source.Read(request.Data.Bytes)
						}
						reply, err := echoMethod.WithLane(rpc.Lane(worker%2)).Call(client.Endpoint, server.peer, testTimeout, request)
						if !assert.NoError(t, err) {
							return
						}
						assert.True(t, bytes.Equal(request.payload, reply.payload))
						assert.Equal(t, request.Data == nil, reply.Data == nil)
						assert.True(t, bytes.Equal(request.Data.GetBytes(), reply.Data.GetBytes()))
						request.Data.Release()
						reply.Data.Release()
					}
				})
			}
			group.Wait()
			// A reply that takes 100 ms starts a probe, which has a connection of its own.
			dialCount, firstLoop := int(client.transport.GetStatistics().Dials), &client.transport.peers[0]
			firstLoop.mutex.Lock()
			defer firstLoop.mutex.Unlock()
			assert.Contains(t, []int{2, 2 + len(firstLoop.lanes[rpc.LaneLiveness])}, dialCount)
		})
	}
}

func TestCallToOwnAddress(t *testing.T) {
	node := startNode(t)
	require.NoError(t, node.callEcho(node.peer))
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	client, server := startNode(t), startNode(t)
	_, err := otherMethod.Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrUnknownMethod)

	sentinel := rpc.NewError("test.sentinel", "sentinel")
	otherMethod.Handle(server.Endpoint, func(*testMessage) (*testMessage, error) { return nil, fmt.Errorf("shard=7: %w", sentinel) })
	_, err = otherMethod.Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorIs(t, err, sentinel)
	require.ErrorContains(t, err, "shard=7")
}

func TestShortTimeoutExpiresBeforeLongOne(t *testing.T) {
	client, server := startNode(t), startNode(t)
	responders := make(chan func(*testMessage, error), 2)
	otherMethod.HandleInline(server.Endpoint, func(_ *testMessage, respond func(*testMessage, error)) { responders <- respond })
	longResult := make(chan error, 1)
	otherMethod.Send(client.Endpoint, server.peer, sched.Forever, &testMessage{}, func(_ *testMessage, err error) { longResult <- err })
	respondToLongCall := <-responders
	for len(responders) == 0 { // The server drops a request that expires before its handler starts.
		_, err := otherMethod.Call(client.Endpoint, server.peer, 10*time.Millisecond, &testMessage{})
		require.ErrorIs(t, err, rpc.ErrTimeout)
	}

	respondToLongCall(&testMessage{}, nil)
	(<-responders)(&testMessage{}, nil)
	require.NoError(t, <-longResult)
	require.NoError(t, client.callEcho(server.peer), "a late reply must not break the connection")
}

func TestPeerStopAndRestart(t *testing.T) {
	client, server := startNode(t), startNode(t)
	otherMethod.HandleInline(server.Endpoint, func(*testMessage, func(*testMessage, error)) { server.transport.Close() })
	_, err := otherMethod.Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrDisconnected)
	require.NotErrorIs(t, err, rpc.ErrRefused)
	require.Eventually(t, func() bool { return errors.Is(client.callEcho(server.peer), rpc.ErrRefused) }, testTimeout, time.Millisecond)

	startNodeAt(t, server.peer.Address)
	require.NoError(t, client.callEcho(server.peer), "the first call after the restart must not see a cached refusal")
}

func TestIncompatiblePeersAreRejected(t *testing.T) {
	plain, withTLS := func(*Options) {}, newTLSOption(t)
	for name, options := range map[string][2]func(*Options){
		"secret":      {plain, func(options *Options) { options.Secret = []byte("another secret") }},
		"authority":   {withTLS, newTLSOption(t)},
		"client only": {withTLS, plain},
		"server only": {plain, withTLS},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := startNode(t, options[0]), startNode(t, options[1])
			var executed atomic.Bool
			otherMethod.HandleInline(server.Endpoint, func(*testMessage, func(*testMessage, error)) { executed.Store(true) })
			_, err := otherMethod.Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
			require.ErrorIs(t, err, rpc.ErrDisconnected)
			require.Eventually(t, func() bool {
				return client.transport.GetStatistics().RejectedHandshakes+server.transport.GetStatistics().RejectedHandshakes > 0
			}, testTimeout, time.Millisecond)
			require.False(t, executed.Load())
		})
	}
}

func TestReleaseWithoutVersionRangeIsRejected(t *testing.T) {
	peer := listenRaw(t, func(socket net.Conn) {
		_, _ = socket.Write(append([]byte(magic+"\x0a\x00"), make([]byte, nonceBytes)...))
	})
	err := startNode(t).callEcho(peer)
	require.ErrorIs(t, err, ErrRejected)
	require.ErrorContains(t, err, "protocol version 10")
}

func TestReflectedHandshakeIsRejected(t *testing.T) {
	peer := listenRaw(t, func(socket net.Conn) { _, _ = io.Copy(socket, socket) })
	require.ErrorIs(t, startNode(t).callEcho(peer), ErrRejected)
}

func TestPausedServerBoundsTheRequestQueue(t *testing.T) {
	client := startNode(t, func(options *Options) { options.MaxQueuedBytes = 4 << 20 })
	peer := listenRaw(t, func(net.Conn) {})
	request := &testMessage{Attachment: rpc.Attachment{Data: buffer.Allocate(1 << 20)}}
	for range 4 {
		echoMethod.Send(client.Endpoint, peer, testTimeout, request, func(*testMessage, error) {})
	}
	require.ErrorIs(t, client.callEcho(peer), rpc.ErrOverloaded)
}

func TestTotalQueueLimitRefusesOnlyBackloggedConnections(t *testing.T) {
	client := startNode(t, func(options *Options) { options.MaxTotalQueuedBytes = 4 << 20 })
	pausedPeers := []rpc.Peer{listenRaw(t, func(net.Conn) {}), listenRaw(t, func(net.Conn) {})}
	request := &testMessage{Attachment: rpc.Attachment{Data: buffer.Allocate(1 << 20)}}
	for index := range 4 {
		echoMethod.Send(client.Endpoint, pausedPeers[index%2], testTimeout, request, func(*testMessage, error) {})
	}
	for _, peer := range pausedPeers {
		require.ErrorIs(t, client.callEcho(peer), rpc.ErrOverloaded)
	}
	_, err := echoMethod.Call(client.Endpoint, startNode(t).peer, testTimeout, request)
	require.NoError(t, err)
	client.transport.Close()
	require.Eventually(t, func() bool { return client.transport.queuedBytes.Load() == 0 }, testTimeout, time.Millisecond,
		"written and discarded frames must both leave the total")
}

func TestUnacknowledgedConnectionIsClosed(t *testing.T) {
	client := startNode(t, func(options *Options) { options.AcknowledgementTimeout = 200 * time.Millisecond })
	peer := listenRaw(t, func(socket net.Conn) {
		_ = authenticate(socket, client.transport.options.Secret, sideServer, testDestination)
	})
	_, err := echoMethod.Call(client.Endpoint, peer, testTimeout, &testMessage{Attachment: rpc.Attachment{Data: buffer.Allocate(48 << 20)}})
	require.ErrorIs(t, err, rpc.ErrDisconnected)
}

func TestBulkTransferOutlastsClosedReceiveWindow(t *testing.T) {
	client, server := startNode(t, func(options *Options) { options.AcknowledgementTimeout = 400 * time.Millisecond }), startNode(t)
	method := echoMethod.WithLane(rpc.LaneBackground)
	peer := listenRaw(t, func(socket net.Conn) {
		_ = authenticate(socket, server.transport.options.Secret, sideServer, testDestination)
		time.Sleep(time.Second)
		_ = readFrames(socket, func(request frame) error {
			reply, _ := appendFrame(nil, frameHeader{callID: request.callID}, &testMessage{}, nil)
			_, err := socket.Write(reply)
			return err
		})
	})
	_, err := method.Call(client.Endpoint, peer, testTimeout, &testMessage{Attachment: rpc.Attachment{Data: buffer.Allocate(16 << 20)}})
	require.NoError(t, err)
}

func TestPausedClientBoundsTheReplyQueue(t *testing.T) {
	requireBoundedReplyQueue(t, startNode(t, func(options *Options) { options.MaxQueuedBytes, options.AcknowledgementTimeout = 1<<20, time.Minute }))
}

func TestTotalQueueLimitCoversReplies(t *testing.T) {
	requireBoundedReplyQueue(t, startNode(t, func(options *Options) { options.MaxQueuedBytes, options.MaxTotalQueuedBytes = 1<<30, 1<<20 }))
}

func requireBoundedReplyQueue(t *testing.T, server testNode) {
	const requestCount, method = 200, 7
	var executedCount atomic.Int64
	server.transport.Handle(method, func(_ []byte, _ *buffer.Buffer, responder rpc.Responder) {
		executedCount.Add(1)
		responder.Respond(nil, buffer.Allocate(1<<20), nil)
	})
	socket := dialRaw(t, server)
	var requests []byte
	for callID := range uint64(requestCount) {
		requests, _ = appendFrame(requests, frameHeader{callID: callID, tag: method}, nil, nil)
	}
	_, err := socket.Write(requests)
	require.NoError(t, err)

	replyCount, overloadedCount := 0, 0
	require.ErrorIs(t, readFrames(socket, func(reply frame) error {
		if reply.tag == tagError && errors.Is(decodeError(reply.message), rpc.ErrOverloaded) {
			overloadedCount++
		}
		if replyCount++; replyCount == requestCount {
			return io.EOF
		}
		return nil
	}), io.EOF)
	require.Positive(t, overloadedCount)
	require.EqualValues(t, requestCount-overloadedCount, executedCount.Load(), "an overloaded request must not execute")
}

func TestOversizedPayloadFailsOnlyItsCall(t *testing.T) {
	client, server := startNode(t), startNode(t)
	oversized := &testMessage{Attachment: rpc.Attachment{Data: buffer.Wrap(make([]byte, rpc.MaxPayloadBytes+1))}}
	_, err := echoMethod.Call(client.Endpoint, server.peer, testTimeout, oversized)
	require.ErrorContains(t, err, "exceeds the limit")
	otherMethod.HandleInline(server.Endpoint, func(_ *testMessage, respond func(*testMessage, error)) { respond(oversized, nil) })
	_, err = otherMethod.Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorContains(t, err, "exceeds the limit")
	require.NoError(t, client.callEcho(server.peer))
	require.EqualValues(t, 1, client.transport.GetStatistics().Dials)
}

func TestIdleConnectionIsClosedAndRedialed(t *testing.T) {
	client, server := startNode(t, func(options *Options) { options.IdleTimeout = 20 * time.Millisecond }), startNode(t)
	require.NoError(t, client.callEcho(server.peer))
	require.Eventually(t, func() bool { return server.transport.GetStatistics().OpenConnections == 0 }, testTimeout, time.Millisecond)
	require.NoError(t, client.callEcho(server.peer))
	require.EqualValues(t, 2, client.transport.GetStatistics().Dials)
}

func TestCloseFailsPendingAndLaterCalls(t *testing.T) {
	client, server := startNode(t), startNode(t)
	otherMethod.HandleInline(server.Endpoint, func(*testMessage, func(*testMessage, error)) { client.transport.Close() })
	_, err := otherMethod.Call(client.Endpoint, server.peer, sched.Forever, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrDisconnected)
	require.ErrorIs(t, client.callEcho(server.peer), rpc.ErrDisconnected)
}

func TestProcessAtReusedAddressExecutesNoCall(t *testing.T) {
	client, server := startNode(t), startNode(t)
	otherMethod.Handle(server.Endpoint, func(request *testMessage) (*testMessage, error) {
		t.Error("the server executed a call for another node or cluster")
		return request, nil
	})
	require.NoError(t, client.callEcho(server.peer))
	_, err := otherMethod.Call(client.Endpoint, rpc.Peer{Name: "previous-node", Address: server.peer.Address}, testTimeout, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrRefused)
	require.ErrorIs(t, err, rpc.ErrWrongNode)
	require.ErrorContains(t, err, `"test-node" answers in place of "previous-node"`)

	foreignClient := startNode(t, func(options *Options) { options.ClusterID = "other-cluster" })
	_, err = otherMethod.Call(foreignClient.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorContains(t, err, `the peer has cluster.id "test-cluster", expected "other-cluster"`)
	require.ErrorIs(t, err, rpc.ErrRefused, "a restored cluster has the secret of its original")

	foreignClient = startNode(t, func(options *Options) { options.ClusterID, options.Secret = "other-cluster", []byte("other secret") })
	_, err = otherMethod.Call(foreignClient.Endpoint, server.peer, testTimeout, &testMessage{})
	require.ErrorContains(t, err, `the peer has cluster.id "test-cluster"`)
	require.NotErrorIs(t, err, rpc.ErrRefused, "an answer without a valid proof shows nothing about the called node")
}
