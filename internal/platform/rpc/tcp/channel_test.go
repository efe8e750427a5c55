package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

func TestWaitForTheDialLimiterIsNoSilence(t *testing.T) {
	t.Parallel()
	client, server := startNode(t, func(options *Options) { options.DialInterval = time.Hour }), startNode(t)
	require.True(t, client.transport.dialLimiter.AllowN(time.Now(), dialBurstCount))
	_, err := echoMethod.Call(client.Endpoint, server.peer, time.Second, &testMessage{})
	require.ErrorIs(t, err, rpc.ErrTimeout)
	require.Zero(t, client.transport.GetStatistics().Dials)
	require.True(t, client.GetHealth(server.peer).IsResponsive())
}

// The kernel acknowledges data for a process that reads none, until the receive window closes.
func TestServerThatDoesNotReadGetsNoSecondConnectionAndNoRelay(t *testing.T) {
	for name, test := range map[string]struct {
		isAuthenticated bool
		payloadBytes    int
	}{"during the handshake": {false, 0}, "after the handshake": {true, 0}, "with a closed window": {true, 8 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := startNode(t, func(options *Options) { options.AcknowledgementTimeout = testTimeout })
			peer := listenRaw(t, func(socket net.Conn) {
				if test.isAuthenticated {
					_ = authenticate(socket, client.transport.options.Secret, sideServer, testDestination)
				}
			})
			type observation struct {
				silence   time.Duration
				dialCount uint64
			}
			health, searches := client.GetHealth(peer), make(chan observation, 1)
			endpoint := client.WithRelays(func() []rpc.Peer {
				select {
				case searches <- observation{health.GetFailureDuration(), client.transport.GetStatistics().Dials}:
				default:
				}
				return nil
			})
			echoMethod.Send(endpoint, peer, testTimeout, &testMessage{payload: make([]byte, test.payloadBytes)}, func(*testMessage, error) {})
			require.Eventually(t, func() bool { return len(searches) > 0 }, testTimeout, time.Millisecond, "a proxy acknowledges too")
			first := <-searches
			require.Greater(t, first.silence, time.Second)
			require.EqualValues(t, 1, first.dialCount)
		})
	}
}
