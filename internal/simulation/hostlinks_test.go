package simulation

import (
	"fmt"
	"testing"
)

// TestEveryGatewayServesDuringEachHostLinkCut cuts each link between three hosts in each direction, and in both.
func TestEveryGatewayServesDuringEachHostLinkCut(t *testing.T) {
	t.Parallel()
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

// TestShardsStopMovingDuringAHostLinkCut covers a metadata server that joins again through a relay. If it
// received shards, the controller would seal it again, and each round would interrupt those shards.
func TestShardsStopMovingDuringAHostLinkCut(t *testing.T) {
	t.Parallel()
	runHostFaultCases(t, []hostFaultCase{{"from the controller's host", func(c *cluster, hosts []*node) func() {
		c.Schedule(singleFaultDuration/2, func() {
			settled := c.maps.latest
			c.Schedule(singleFaultDuration, func() {
				for id, shard := range c.maps.latest.Shards {
					if shard.Epoch != settled.Shards[id].Epoch {
						c.Fail(fmt.Errorf("shard %d moved again, at epoch %d", id, shard.Epoch))
					}
				}
			})
		})
		return c.cutHostLink(hosts[0].getHost(), hosts[1].getHost(), false)
	}, -1}})
}
