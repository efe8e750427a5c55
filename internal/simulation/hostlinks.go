package simulation

import "slices"

func init() {
	cut := faultKind{"host link cut", []roleName{roleMetadata}, true, (*cluster).cutRandomHostLink}
	registerFaultKinds(cut, cut)
}

// cutHostLink blocks the messages from the host source to the host destination, and in reverse unless isOneWay.
// The fault-injecting backend stays reachable, as a quorum of backend servers does.
func (c *cluster) cutHostLink(source, destination string, isOneWay bool) func() {
	return c.cutLinks(c.listHostAddresses(source), c.listHostAddresses(destination), isOneWay)
}

func (c *cluster) cutRandomHostLink(target *node) func() {
	if c.scenario.HostCount == 0 {
		return nil
	}
	others := slices.DeleteFunc(c.listNodes(roleMetadata), func(n *node) bool { return n.getHost() == target.getHost() })
	source, destination := target.getHost(), chooseOne(c.GetRandom(), others...).getHost()
	if c.DrawChance(0.5) {
		source, destination = destination, source
	}
	return c.cutHostLink(source, destination, c.DrawChance(0.5))
}
