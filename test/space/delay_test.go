package space_test

import (
	"bytes"
	"flag"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
				listener, err := net.Listen("tcp", node.Address)
				require.NoError(b, err)
				b.Cleanup(func() { _ = listener.Close() })
				go forwardConnections(listener, node.ListenAddress)
			}
		}
	}
	return clustertest.Start(b, options)
}

func forwardConnections(listener net.Listener, address string) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		callee, err := net.Dial("tcp", address)
		if err != nil {
			_ = caller.Close()
			continue
		}
		go delayBytes(callee, caller)
		go delayBytes(caller, callee)
	}
}

// delayBytes adds half of the round trip to each byte, and does not limit the bandwidth.
func delayBytes(destination, source net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 256<<10)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(*roundTrip / 2)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.due))
		if _, err := destination.Write(next.data); err != nil {
			_ = source.Close()
		}
	}
}
