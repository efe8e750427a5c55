package tcp

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

// The name has an address at which nothing listens before the server's.
func startNamedServer(t *testing.T, beforeLookup func(context.Context) error) (client testNode, peer rpc.Peer) {
	client, server := startNode(t, func(options *Options) { options.DialTimeout = 100 * time.Millisecond }), startNode(t)
	client.transport.resolver.lookUpHost = func(ctx context.Context, _ string) ([]string, error) {
		return []string{"127.0.0.3", "127.0.0.1"}, beforeLookup(ctx)
	}
	_, port, err := net.SplitHostPort(server.peer.Address)
	require.NoError(t, err)
	return client, rpc.Peer{Name: server.peer.Name, Address: net.JoinHostPort("server.invalid", port)}
}

// A resolver asks its second nameserver only after seconds.
func TestLookupMayOutlastEveryDialTimeout(t *testing.T) {
	client, peer := startNamedServer(t, func(ctx context.Context) error {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
		return ctx.Err()
	})
	require.NoError(t, client.callEcho(peer))
}

func TestKnownAddressServesWhileLookupsHangOrFail(t *testing.T) {
	var lookupCount atomic.Int32
	client, peer := startNamedServer(t, func(ctx context.Context) error {
		switch lookupCount.Add(1) {
		case 1:
			return nil
		case 2:
			return errors.New("the nameserver failed")
		}
		<-ctx.Done()
		return ctx.Err()
	})
	for lane := range rpc.LaneCount { // Each lane dials.
		_, err := echoMethod.WithLane(lane).Call(client.Endpoint, peer, testTimeout, &testMessage{})
		require.NoError(t, err)
	}
	require.EqualValues(t, 3, lookupCount.Load())
}
