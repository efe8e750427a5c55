package simulation

import (
	"slices"
	"time"
)

// The faults in this file hit the host of their target, with all of its nodes. They need Scenario.HostCount.
func init() {
	metadata := []roleName{roleMetadata}
	registerFaultKinds(
		faultKind{"host crash", metadata, true, newHostFault((*cluster).crashNode)},
		faultKind{"host power loss", metadata, true, newHostFault((*cluster).cutPower)},
		faultKind{"host pause", metadata, true, newHostFault((*cluster).pauseNode)},
		faultKind{"host isolation", metadata, true, (*cluster).isolateHost},
		faultKind{"host disk wipe", metadata, true, (*cluster).wipeHost},
		faultKind{"permanent host loss", metadata, true, (*cluster).destroyHost},
	)
}

func (c *cluster) listHostNodes(host string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.getHost() != host })
}

func (c *cluster) listHostAddresses(host string) (addresses []string) {
	for _, n := range c.listHostNodes(host) {
		addresses = append(addresses, n.name)
	}
	return addresses
}

// canFailHost is false for the host of a gateway that its clients cannot leave.
func (c *cluster) canFailHost(host string) bool {
	return c.scenario.HostCount > 0 && (!c.scenario.UsesOneGateway || c.listNodes(roleGateway)[0].getHost() != host)
}

// newHostFault returns a fault that injects nodeFault into every node of the target's host at one instant.
func newHostFault(nodeFault func(*cluster, *node) func()) func(*cluster, *node) func() {
	return func(c *cluster, target *node) func() {
		if !c.canFailHost(target.getHost()) {
			return nil
		}
		var healers []func()
		for _, n := range c.listHostNodes(target.getHost()) {
			n.hasFault, healers = true, append(healers, nodeFault(c, n))
		}
		return func() {
			for _, heal := range healers {
				heal()
			}
		}
	}
}

// isolateHost blocks what the host sends, what it receives, or both.
func (c *cluster) isolateHost(target *node) func() {
	if !c.canFailHost(target.getHost()) {
		return nil
	}
	for _, n := range c.listHostNodes(target.getHost()) {
		n.hasFault = true
	}
	inside := c.listHostAddresses(target.getHost())
	outside := slices.DeleteFunc(c.listAllAddresses(), func(address string) bool { return slices.Contains(inside, address) })
	if c.DrawChance(0.5) {
		inside, outside = outside, inside
	}
	return c.cutLinks(inside, outside, c.DrawChance(0.5))
}

// claimHostDataLoss is claimDataLoss for each disk of host.
func (c *cluster) claimHostDataLoss(host string) bool {
	return c.canFailHost(host) && !slices.ContainsFunc(c.listHostNodes(host), func(n *node) bool { return n.hasDisk() && !c.claimDataLoss(n) })
}

func (n *node) hasDisk() bool { return n.role == roleStorage || n.role == roleBackend }

// wipeHost replaces the host by one with empty disks.
func (c *cluster) wipeHost(target *node) func() {
	if !c.claimHostDataLoss(target.getHost()) {
		return nil
	}
	return newHostFault(func(c *cluster, n *node) func() {
		heal := c.cutPower(n)
		if n.hasDisk() {
			n.eraseDisk()
		}
		return heal
	})(c, target)
}

// destroyHost ends the host for good, so the survivors must restore every second copy without an operator.
func (c *cluster) destroyHost(target *node) func() {
	isPossible := c.lostHost == "" && c.scenario.Options.Controller.RepairDelay < time.Minute && (c.faultyBackend != nil || c.scenario.Mode == ModeSingle)
	if !isPossible || !c.claimHostDataLoss(target.getHost()) {
		return nil
	}
	c.wipeHost(target)
	c.lostHost = target.getHost()
	return func() {}
}
