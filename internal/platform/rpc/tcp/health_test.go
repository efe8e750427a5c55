package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
)

func TestServerThatDoesNotReadIsSilent(t *testing.T) {
	client := startNode(t)
	peer := listenRaw(t, func(socket net.Conn) {
		_ = authenticate(socket, client.transport.options.Secret, sideServer, testDestination)
	})
	health, changed := client.GetHealth(peer), client.Runtime.NewSignal()
	health.Subscribe(&rpc.Subscription{}, changed)
	echoMethod.Send(client.Endpoint, peer, testTimeout, &testMessage{}, func(*testMessage, error) {})
	require.True(t, changed.Wait(testTimeout))
	require.Equal(t, rpc.PeerSilent, health.GetState())
	require.Equal(t, []rpc.Peer{peer}, client.transport.ListFailedPeers(0))
}

func TestRequestIsDroppedAfterDeadlineOnSendersClock(t *testing.T) {
	const method, senderTime = 7, 1000 * time.Hour
	server := startNode(t)
	server.transport.Handle(method, func(_ []byte, _ *buffer.Buffer, responder rpc.Responder) { responder.Respond(nil, nil, nil) })
	var requests []byte
	for _, header := range []frameHeader{
		{tag: tagClock, time: senderTime},
		{tag: tagClock, time: senderTime - time.Hour}, // A frame that was delayed does not change the offset.
		{callID: 1, tag: method, time: senderTime - time.Second},
		{callID: 2, tag: method, time: senderTime + testTimeout},
	} {
		requests, _ = appendFrame(requests, header, nil, nil)
	}
	socket := dialRaw(t, server)
	_, err := socket.Write(requests)
	require.NoError(t, err)
	var replies []frameHeader
	require.ErrorIs(t, readFrames(socket, func(reply frame) error {
		if replies = append(replies, reply.frameHeader); len(replies) == 2 {
			return io.EOF
		}
		return nil
	}), io.EOF)
	require.Equal(t, []frameHeader{{callID: 1, tag: tagExpired}, {callID: 2, tag: tagSuccess}}, replies)
}

func TestEarlyDropClosesConnection(t *testing.T) {
	client := startNode(t)
	peer := listenRaw(t, func(socket net.Conn) {
		_ = authenticate(socket, client.transport.options.Secret, sideServer, testDestination)
		_ = readFrames(socket, func(request frame) error {
			reply, _ := appendFrame(nil, frameHeader{callID: request.callID, tag: tagExpired}, nil, nil)
			_, err := socket.Write(reply)
			return err
		})
	})
	require.ErrorContains(t, client.callEcho(peer), "a clock has jumped")
}

func TestLivenessCallPrecedesOtherInputOfItsTurn(t *testing.T) {
	serverLoops, err := eventloop.Start(1) // A watchdog would report the task that this test blocks.
	require.NoError(t, err)
	t.Cleanup(serverLoops.Close)
	client, server := startNode(t), startNodeOnLoops(t, serverLoops, "127.0.0.1:0")
	lanes := []rpc.Lane{rpc.LaneInteractive, rpc.LaneData, rpc.LaneLiveness}
	for _, lane := range lanes {
		_, err := echoMethod.WithLane(lane).Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
		require.NoError(t, err)
	}
	handled := make(chan rpc.Lane, len(lanes))
	otherMethod.HandleInline(server.Endpoint, func(request *testMessage, respond func(*testMessage, error)) {
		handled <- rpc.Lane(request.payload[0])
		respond(request, nil)
	})
	isBlocked, isReleased := make(chan struct{}), make(chan struct{})
	server.Runtime.GoOnLoop(func() {
		close(isBlocked)
		<-isReleased
	})
	<-isBlocked
	for _, lane := range lanes {
		otherMethod.WithLane(lane).Send(client.Endpoint, server.peer, testTimeout, &testMessage{payload: []byte{byte(lane)}}, func(*testMessage, error) {})
		require.Eventually(t, func() bool { return client.transport.queuedBytes.Load() == 0 }, testTimeout, time.Millisecond)
	}
	close(isReleased)
	require.Equal(t, rpc.LaneLiveness, <-handled)
}
