package tcp

import (
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

const (
	// A slow link forwards slowLinkStepBytes in each slowLinkInterval, so slowCallBytes take over 5 s.
	slowLinkStepBytes = 16 << 10
	slowLinkInterval  = 20 * time.Millisecond
	slowCallBytes     = 4 << 20
	slowCallTimeout   = 3 * time.Second
)

// callOverSlowLink makes an echo call of which one direction is slow, and stalls after stallBytes.
func callOverSlowLink(t *testing.T, isRequestSlow bool, stallBytes int) (reportCount int64, err error) {
	client, server := startNode(t), startNode(t)
	proxy := listenRaw(t, func(source net.Conn) {
		destination, err := net.Dial("tcp", server.peer.Address)
		if err != nil {
			return
		}
		defer destination.Close()
		_ = source.(*net.TCPConn).SetReadBuffer(4 * slowLinkStepBytes)
		if !isRequestSlow {
			source, destination = destination, source
		}
		go func() { _, _ = io.Copy(source, destination) }()
		step := make([]byte, slowLinkStepBytes)
		for forwardedBytes := 0; forwardedBytes < stallBytes; time.Sleep(slowLinkInterval) {
			count, err := source.Read(step)
			if err != nil {
				return
			}
			_, _ = destination.Write(step[:count])
			forwardedBytes += count
		}
		<-t.Context().Done()
	})
	var reports atomic.Int64
	request := &testMessage{Attachment: rpc.Attachment{Data: buffer.Allocate(slowCallBytes)}}
	defer request.Data.Release()
	reply, err := echoMethod.WithLane(rpc.LaneData).WithProgress(func() { reports.Add(1) }).Call(client.Endpoint, proxy, slowCallTimeout, request)
	if err == nil {
		require.Len(t, reply.Data.Bytes, slowCallBytes)
		reply.Data.Release()
	}
	return reports.Load(), err
}

func TestTimeoutFollowsTheProgressOfASlowLink(t *testing.T) {
	t.Parallel()
	for direction, isRequestSlow := range map[string]bool{"request": true, "reply": false} {
		t.Run(direction+" advances", func(t *testing.T) {
			t.Parallel()
			reportCount, err := callOverSlowLink(t, isRequestSlow, math.MaxInt)
			require.NoError(t, err)
			require.Positive(t, reportCount)
		})
		t.Run(direction+" stalls", func(t *testing.T) {
			t.Parallel()
			startedAt := time.Now()
			_, err := callOverSlowLink(t, isRequestSlow, slowCallBytes/8)
			require.ErrorIs(t, err, rpc.ErrTimeout)
			require.Less(t, time.Since(startedAt), rpc.MaxTransitTime/2)
		})
	}
}

func TestOtherTrafficDoesNotExtendTheTimeoutOfAnUnansweredCall(t *testing.T) {
	t.Parallel()
	client, server := startNode(t), startNode(t)
	otherMethod.HandleInline(server.Endpoint, func(*testMessage, func(*testMessage, error)) {})
	result, startedAt := make(chan error, 1), time.Now()
	otherMethod.WithProgress(func() {}).Send(client.Endpoint, server.peer, time.Second, &testMessage{}, func(_ *testMessage, err error) { result <- err })
	for len(result) == 0 {
		require.NoError(t, client.callEcho(server.peer))
	}
	require.ErrorIs(t, <-result, rpc.ErrTimeout)
	require.Less(t, time.Since(startedAt), rpc.MaxTransitTime/2)
}
