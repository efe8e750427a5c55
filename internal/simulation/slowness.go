package simulation

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

func init() {
	anyRole := []roleName{roleMetadata, roleMetadata, roleMetadata, roleGateway, roleStorage, roleBackend}
	registerFaultKinds(
		faultKind{"slow sender", anyRole, true, (*cluster).delaySender},
		faultKind{"packet loss", anyRole, true, (*cluster).loseSentPackets},
		faultKind{"slow link", []roleName{roleMetadata}, true, (*cluster).delayLinkToGateway},
	)
}

func (c *cluster) delaySender(n *node) func() {
	return c.DegradeLinks(simulator.Degradation{Source: n.name, Delay: chooseOne(c.GetRandom(), 40*time.Millisecond, 100*time.Millisecond)})
}

func (c *cluster) loseSentPackets(n *node) func() {
	return c.DegradeLinks(simulator.Degradation{Source: n.name, PacketLossProbability: chooseOne(c.GetRandom(), 0.05, 0.3)})
}

func (c *cluster) delayLinkToGateway(n *node) func() {
	return c.DegradeLinks(simulator.Degradation{Source: n.name, Destination: c.chooseNode(roleGateway).name, Delay: 40 * time.Millisecond})
}

func (m *mapChecker) countPlacementChanges(next *clustermap.Map) {
	for _, before := range m.latest.Members {
		if after := next.FindMember(before.Incarnation); after != nil && after.Slow && !before.Slow {
			m.simulator.CountFault("reached: owner marked slow")
		}
	}
	for id, before := range m.latest.Shards {
		if next.Shards[id].ExtraWeight > before.ExtraWeight {
			m.simulator.CountFault("reached: shard weight raised")
		}
	}
}
