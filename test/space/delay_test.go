package space_test

import (
	"flag"
	"net/netip"
	"testing"
	"time"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

var roundTrip = flag.Duration("round-trip", 4*time.Millisecond, "the delay that benchmarks add to each call between nodes")

// startDelayedCluster starts a cluster whose nodes reach each other through proxies that add -round-trip.
func startDelayedCluster(b *testing.B, options localcluster.Options) *clustertest.Cluster {
	const listenPortOffset = 500
	configure := options.Configure
	options.Configure = func(settings *config.Config) {
		configure(settings)
		for index := range settings.Nodes {
			if node := &settings.Nodes[index]; *roundTrip > 0 {
				address := netip.MustParseAddrPort(node.Address)
				node.ListenAddress = netip.AddrPortFrom(address.Addr(), address.Port()+listenPortOffset).String()
				clustertest.StartDelayProxy(b, node.Address, node.ListenAddress, *roundTrip/2)
			}
		}
	}
	return clustertest.Start(b, options)
}
