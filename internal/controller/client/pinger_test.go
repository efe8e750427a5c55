package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

const pingRoundCount = 200

type countingTransport struct {
	rpc.Transport
	callCounts map[string]int
}

func (t *countingTransport) Send(call rpc.Call) {
	t.callCounts[call.Peer.Name]++
	t.Transport.Send(call)
}

// countPings runs pingRoundCount rounds for each element of delays, which holds the delays of the answers of
// the members "first" and "second". The member "exited" refuses connections. It returns the pings by member name.
func countPings(t *testing.T, delays ...[2]time.Duration) (pingCounts []map[string]int) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		current := new(clustermap.Map)
		for index, name := range []string{"first", "second", "exited"} {
			process := s.StartProcess(name)
			controllerrpc.Ping.Handle(process.GetEndpoint(), func(request *rpc.Empty) (*rpc.Empty, error) {
				process.Sleep(delays[min(len(pingCounts), len(delays)-1)][index])
				return request, nil
			})
			node := clustermap.Node{Name: name, Address: process.GetPeer().Address}
			current.Members = append(current.Members, clustermap.Member{Node: node, Incarnation: clustermap.IncarnationID(index + 1)})
			if name == "exited" {
				process.Crash()
			}
		}
		endpoint := s.StartProcess("gateway").GetEndpoint()
		transport := &countingTransport{Transport: endpoint.Transport}
		endpoint.Transport = transport
		pings := &pinger{endpoint: endpoint, watcher: clustermaptest.NewWatcher(endpoint.Runtime, current), targets: []clustermap.IncarnationID{1, 2, 3}}
		for range delays {
			transport.callCounts = map[string]int{}
			for range pingRoundCount {
				pings.sendRound()
				s.Sleep(GetDefaultOptions().PingInterval)
			}
			pingCounts = append(pingCounts, transport.callCounts)
		}
	}))
	return pingCounts
}

func TestPingRateFallsOnlyWhileEveryAnswerIsSlow(t *testing.T) {
	const delay = 200 * time.Millisecond
	pingCounts := countPings(t, [2]time.Duration{0, delay}, [2]time.Duration{delay, delay}, [2]time.Duration{})
	require.Equal(t, pingRoundCount, pingCounts[0]["second"])
	require.Less(t, pingCounts[1]["second"], pingRoundCount/4)
	require.Greater(t, pingCounts[2]["second"], pingRoundCount*3/4)
}

func TestMemberThatRefusesConnectionsIsNotPingedAgain(t *testing.T) {
	require.Equal(t, 1, countPings(t, [2]time.Duration{})[0]["exited"])
}
