package simulation

import (
	"slices"

	"tenure/internal/cluster/rollback"
)

// witnessFaultKinds are not registered, since P5 covers them only with five storage hosts or more, and only for writes.
var witnessFaultKinds = []faultKind{
	{"three silent witnesses", []roleName{roleStorage}, false, (*cluster).silenceWitnesses},
	{"stall of all witnesses", []roleName{roleStorage}, false, (*cluster).stallAllWitnesses},
}

// silenceWitnesses injects one kind of fault into three of the first six storage servers, which are the witnesses and the reserve (R35).
func (c *cluster) silenceWitnesses(*node) func() {
	servers := c.listNodes(roleStorage)
	servers = slices.Clone(servers[:min(len(servers), 6)])
	c.GetRandom().Shuffle(len(servers), func(left, right int) { servers[left], servers[right] = servers[right], servers[left] })
	return c.injectIntoEach(servers[:rollback.ToleratedWitnessCount], chooseOne(c.GetRandom(), c.crashNode, c.pauseNode, c.isolateNode, c.slowDisk))
}

func (c *cluster) stallAllWitnesses(*node) func() {
	return c.injectIntoEach(c.listNodes(roleStorage), c.pauseNode)
}

func (*cluster) injectIntoEach(targets []*node, inject func(*node) func()) func() {
	var healers []func()
	for _, n := range targets {
		if n.isRunning() {
			healers = append(healers, inject(n))
		}
	}
	return func() {
		for _, heal := range healers {
			heal()
		}
	}
}
