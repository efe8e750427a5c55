package cores

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
)

func TestServerLeavesClaimedCoresUntilTheClaimExpires(t *testing.T) {
	nodes := buildNodes(2, 0, 1)
	options := tcp.GetDefaultOptions()
	options.NodeName, options.Secret = nodes[2].Name, []byte("secret")
	loops := eventlooptest.Start(t)
	transport := tcp.New(loops, options, slog.New(slog.DiscardHandler))
	defer transport.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go transport.Serve(listener)
	endpoint, peer := rpc.Endpoint{Runtime: loops, Transport: transport}, rpc.Peer{Name: options.NodeName, Address: listener.Addr().String()}

	changes := make(chan []int, 2)
	server := newFollower(ComputePlan(nodes, nodes[2], []int{0, 1, 2, 3, 4, 5, 6, 7}), endpoint, func(cores []int) error {
		changes <- cores
		return nil
	})
	go func() { _ = server.runServer(t.Context()) }()
	for _, invalid := range []Claim{
		{GatewayName: nodes[2].Name, CoreCount: 1}, {GatewayName: nodes[1].Name, CoreCount: 0}, {GatewayName: nodes[1].Name, CoreCount: 4},
	} {
		_, err = claimCores.Call(endpoint, peer, time.Minute, &invalid)
		require.ErrorContains(t, err, "have 1 to 3")
	}
	for len(changes) == 0 { // As a gateway does, since a claim may expire before a starved server has seen it.
		_, err = claimCores.Call(endpoint, peer, time.Minute, &Claim{GatewayName: nodes[1].Name, CoreCount: 3})
		require.NoError(t, err)
	}
	require.Equal(t, []int{4, 6, 7}, <-changes)
	require.Equal(t, []int{4, 5, 6, 7}, <-changes)
}
