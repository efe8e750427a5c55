package join

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/certificate"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
)

// Bug 1395.
func TestRejectionOfTLSSettingsIsFinal(t *testing.T) {
	current, err := certificate.Generate()
	require.NoError(t, err)
	next, err := certificate.Generate()
	require.NoError(t, err)
	trusted, err := certificate.NewMutualConfig(current.Authority, current.Certificate, current.Key)
	require.NoError(t, err)
	untrusted, err := certificate.NewMutualConfig(slices.Concat(current.Authority, next.Authority), next.Certificate, next.Key)
	require.NoError(t, err)
	loops, err := eventloop.Start(1)
	require.NoError(t, err)
	defer loops.Close()
	newTransport := func(config *tls.Config) *tcp.Transport {
		options := tcp.GetDefaultOptions()
		options.ClusterID, options.Secret, options.TLS = "cluster", []byte("secret"), config
		return tcp.New(loops, options, slog.New(slog.DiscardHandler))
	}
	for name, configs := range map[string][2]*tls.Config{"untrusted": {trusted, untrusted}, "no TLS": {trusted, nil}, "only the client": {nil, trusted}} {
		server, client, listener := newTransport(configs[0]), newTransport(configs[1]), listenAt(t, "127.0.0.1:0")
		go server.Serve(listener)
		_, err := fetchDocument(t.Context(), rpc.Endpoint{Runtime: loops, Transport: client}, []string{listener.Addr().String()}, net.DefaultResolver.LookupHost)
		client.Close()
		server.Close()
		require.ErrorContains(t, err, "TLS", name)
		require.NotErrorIs(t, err, ErrNoAnswer, name)
	}
}
