package patches_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// proxyPortOffset separates a proxy's port from that of its target.
const proxyPortOffset = 500

// delayedCluster is a cluster in which every connection, a client's included, passes through a delaying proxy.
type delayedCluster struct {
	*clustertest.Cluster
	client *s3client.Client
	// listeners holds the proxy of each node's address.
	listeners map[string]net.Listener
}

func addPortOffset(address string) string {
	parsed := netip.MustParseAddrPort(address)
	return netip.AddrPortFrom(parsed.Addr(), parsed.Port()+proxyPortOffset).String()
}

func startDelayedCluster(t testing.TB, roundTrip time.Duration) *delayedCluster {
	c := &delayedCluster{listeners: map[string]net.Listener{}}
	c.Cluster = clustertest.Create(t, localcluster.Options{Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			settings.Nodes[index].ListenAddress = addPortOffset(settings.Nodes[index].Address)
		}
	}})
	for _, node := range c.Config.Nodes {
		c.listeners[node.Name] = clustertest.StartDelayProxy(t, node.Address, node.ListenAddress, roundTrip/2)
	}
	c.StartAll()
	c.NewClient(bucketName)
	options := s3client.GetDefaultOptions()
	options.Bucket, options.AccessKey, options.SecretKey = bucketName, c.Config.S3.AccessKey, c.Config.S3.SecretKey
	for _, endpoint := range c.GetEndpoints() {
		options.Endpoints = append(options.Endpoints, clustertest.StartDelayProxy(t, addPortOffset(endpoint), endpoint, roundTrip/2).Addr().String())
	}
	var err error
	c.client, err = s3client.New(options)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

// killProcess also makes the address of process refuse connections.
func (c *delayedCluster) killProcess(process *localcluster.Process) {
	_ = c.listeners[process.Name].Close()
	process.Kill()
}
