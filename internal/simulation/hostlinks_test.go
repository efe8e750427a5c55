package simulation

import (
	"fmt"
	"testing"
)

// TestEveryGatewayServesDuringEachHostLinkCut cuts each link between three hosts in each direction, and in both.
func TestEveryGatewayServesDuringEachHostLinkCut(t *testing.T) {
	var cases []hostFaultCase
	addCut := func(source, destination int, isOneWay bool) {
		cases = append(cases, hostFaultCase{fmt.Sprintf("from %d to %d, one_way=%v", source, destination, isOneWay), func(c *cluster, hosts []*node) func() {
			return c.cutHostLink(hosts[source].getHost(), hosts[destination].getHost(), isOneWay)
		}, -1})
	}
	for first := range 3 {
		second := (first + 1) % 3
		addCut(first, second, true)
		addCut(second, first, true)
		addCut(first, second, false)
	}
	runHostFaultCases(t, cases)
}
