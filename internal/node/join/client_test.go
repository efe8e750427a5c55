package join

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
)

func newEndpoint(t *testing.T, clusterID, name string) (rpc.Endpoint, *tcp.Transport) {
	loops, err := eventloop.Start(1)
	require.NoError(t, err)
	t.Cleanup(loops.Close)
	options := tcp.GetDefaultOptions()
	options.ClusterID, options.NodeName, options.Secret = clusterID, name, []byte("secret")
	transport := tcp.New(loops, options, slog.New(slog.DiscardHandler))
	t.Cleanup(transport.Close)
	return rpc.Endpoint{Runtime: loops, Transport: transport}, transport
}

func listenAt(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startNode returns the address of a node that calls serve.
func startNode(t *testing.T, clusterID, address string, serve func(rpc.Endpoint)) string {
	endpoint, transport := newEndpoint(t, clusterID, "node")
	listener := listenAt(t, address)
	serve(endpoint)
	go transport.Serve(listener)
	return listener.Addr().String()
}

func serveRegion(region string) func(rpc.Endpoint) {
	return func(endpoint rpc.Endpoint) {
		ServeConfig(endpoint, func() *config.Config { return &config.Config{S3: config.S3{Region: region}} })
	}
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	_, port, _ := net.SplitHostPort(startNode(t, "cluster", "127.47.0.1:0", serveRegion("expected")))
	startNode(t, "other", "127.47.0.2:"+port, serveRegion("wrong"))
	listenAt(t, "127.47.0.3:"+port) // It never answers.
	lookUpHost := func(_ context.Context, host string) ([]string, error) {
		if host != "nodes.example" {
			return nil, errors.New("no such host")
		}
		return []string{"127.47.0.2", "127.47.0.3", "127.47.0.1"}, nil
	}
	endpoint, _ := newEndpoint(t, "cluster", "")
	for range 5 {
		document, err := fetchDocument(t.Context(), endpoint, []string{"missing.example", "nodes.example:" + port}, lookUpHost)
		require.NoError(t, err)
		require.Contains(t, string(document), "expected")
	}
}

func TestJoinedNodeRefersToOneWithAFile(t *testing.T) {
	address := startNode(t, "cluster", "127.0.0.1:0", serveRegion("expected"))
	referrer := startNode(t, "cluster", "127.0.0.1:0", func(endpoint rpc.Endpoint) {
		ServeReferrals(endpoint, func() []rpc.Peer { return []rpc.Peer{{Name: "node", Address: address}} })
	})
	endpoint, _ := newEndpoint(t, "cluster", "")
	document, err := fetchDocument(t.Context(), endpoint, []string{referrer}, net.DefaultResolver.LookupHost)
	require.NoError(t, err)
	require.Contains(t, string(document), "expected")
}

func TestOnlyRejectionByAllIsFinal(t *testing.T) {
	other := startNode(t, "other", "127.0.0.1:0", serveRegion("wrong"))
	endpoint, _ := newEndpoint(t, "cluster", "")
	lookUpHost := func(_ context.Context, host string) ([]string, error) {
		if host == "missing.example" {
			return nil, errors.New("no such host")
		}
		return []string{host}, nil
	}
	_, err := fetchDocument(t.Context(), endpoint, []string{other}, lookUpHost)
	require.ErrorContains(t, err, `the peer has cluster.id "other", expected "cluster"`)
	require.NotErrorIs(t, err, ErrNoAnswer)
	_, err = fetchDocument(t.Context(), endpoint, []string{other, "missing.example"}, lookUpHost)
	require.ErrorIs(t, err, ErrNoAnswer)
	_, err = fetchDocument(t.Context(), endpoint, []string{"http://" + other}, lookUpHost)
	require.ErrorContains(t, err, "use HOST or HOST:PORT")
}
