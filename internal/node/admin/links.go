package admin

import (
	"slices"
	"time"

	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// A node that answers the administrator may still be cut off from other nodes. So each probe makes it ping
// a sample of the nodes that it needs, which is all of them in a small cluster, and those to which its calls
// have recently failed.
const (
	pingTimeout      = time.Second
	sampledPeerCount = 24
	// maxSampledPairCount bounds the connections that one status makes a large cluster open.
	maxSampledPairCount = 1000
	minSampledPeerCount = 4
	maxPingCount        = 512
	maxFailureAge       = 30 * time.Second
)

// HandleProbes answers the probes that endpoint receives with buildReport's result.
// listFailedPeers returns the peers to which a call has failed within maxAge.
func HandleProbes(endpoint rpc.Endpoint, role config.Role, listFailedPeers func(maxAge time.Duration) []rpc.Peer, buildReport func() *NodeReport) {
	pingNode.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*rpc.Empty, error)) { respond(&rpc.Empty{}, nil) })
	probeNode.Handle(endpoint, func(request *ProbeRequest) (*NodeReport, error) {
		peers := request.Peers
		for _, failed := range listFailedPeers(maxFailureAge) {
			// request.Peers has the present addresses. A former one may belong to another cluster, and a ping would renew its failure.
			if len(peers) < maxPingCount && !slices.ContainsFunc(request.Peers, func(peer Peer) bool { return peer.Name == failed.Name }) {
				peers = append(peers, Peer(failed))
			}
		}
		_ = sched.RunParallel(endpoint.Runtime, len(peers), maxPingCount, func(index int) error {
			if pingPeer(endpoint, role, rpc.Peer(peers[index])) == nil {
				peers[index] = Peer{}
			}
			return nil
		})
		report := buildReport()
		report.UnreachablePeers = slices.DeleteFunc(peers, func(peer Peer) bool { return peer == Peer{} })
		return report, nil
	})
}

// pingPeer sends large packets if role is that of a gateway. An idle one has no other traffic that would show a link with a wrong MTU.
func pingPeer(endpoint rpc.Endpoint, role config.Role, peer rpc.Peer) error {
	if role == config.RoleGateway {
		return rpc.CallPaddedProbe(endpoint, peer, pingTimeout)
	}
	_, err := pingNode.Call(endpoint, peer, pingTimeout, &rpc.Empty{})
	return err
}

// isCalledBy reports whether nodes with the role caller send calls to nodes with the role callee.
func isCalledBy(callee, caller config.Role) bool {
	switch caller {
	case config.RoleBackend:
		return callee == config.RoleBackend
	case config.RoleMetadata:
		return true
	}
	return callee != config.RoleGateway
}

// samplePeers returns the nodes that nodes[callerIndex] pings. They are evenly spaced, so they cover the roles and the hosts.
func samplePeers(nodes []nodeSnapshot, callerIndex int) []Peer {
	var callees []Peer
	for index := range nodes {
		if index != callerIndex && isCalledBy(nodes[index].Role, nodes[callerIndex].Role) {
			callees = append(callees, Peer(nodes[index].GetPeer()))
		}
	}
	sample := make([]Peer, min(len(callees), sampledPeerCount, max(minSampledPeerCount, maxSampledPairCount/len(nodes))))
	for index := range sample {
		sample[index] = callees[(callerIndex+index*len(callees)/len(sample))%len(callees)]
	}
	return sample
}

// link is a pair of running nodes of which from cannot reach to.
type link struct{ from, to *NodeStatus }

func (s *Status) listFailedLinks() (links []link) {
	for index := range s.Nodes {
		for _, name := range s.Nodes[index].UnreachablePeers {
			links = append(links, link{from: &s.Nodes[index], to: s.FindNode(name)})
		}
	}
	return links
}
