package cores

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// buildNodes returns the given numbers of gateways and of metadata, storage and backend servers.
func buildNodes(counts ...int) (nodes []config.Node) {
	for roleIndex, count := range counts {
		for index := range count {
			role := config.GetRoles()[roleIndex]
			nodes = append(nodes, config.Node{Name: config.FormatNodeName(role, index), Role: role})
		}
	}
	return nodes
}

func TestPlansOfCommonHosts(t *testing.T) {
	for _, test := range []struct {
		cores    []int
		nodes    []config.Node
		expected string
	}{
		{[]int{0, 1, 2, 3}, buildNodes(1), "[{[] [] 4}]"},
		{[]int{0}, buildNodes(0, 1), "[{[] [] 2}]"},
		{[]int{4, 5, 6, 7}, buildNodes(2, 1, 1), "[{[4] [6 7] 3} {[5] [6 7] 3} {[] [] 2} {[6 7] [] 2}]"},
		{[]int{0, 4, 1, 5, 2, 6, 3, 7}, buildNodes(1, 1, 2), "[{[0 4 1 5] [2 6 3 7] 9} {[] [] 2} {[2 6 3 7] [] 2} {[2 6 3 7] [] 2}]"},
		{[]int{0, 1, 2, 3, 4, 5}, buildNodes(2, 0, 1), "[{[0] [2 3 4 5] 4} {[1] [2 3 4 5] 4} {[2 3 4 5] [] 3}]"},
		{[]int{0, 1, 2, 3}, buildNodes(2), "[{[0 1] [] 3} {[2 3] [] 3}]"},
		{[]int{0, 1, 2, 3, 4, 5}, buildNodes(0, 1, 1, 1), "[{[] [] 3} {[] [] 3} {[] [] 3}]"},
		{[]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, buildNodes(1, 1), "[{[0 1 2 3 4 5] [6 7 8 9 10 11] 13} {[] [] 3}]"},
		{[]int{0, 1, 2}, buildNodes(1, 1), "[{[] [] 2} {[] [] 2}]"},
		{[]int{0, 1, 2, 3}, buildNodes(3, 1), "[{[] [] 2} {[] [] 2} {[] [] 2} {[] [] 2}]"},
	} {
		var plans []string
		for _, self := range test.nodes {
			plan := ComputePlan(test.nodes, self, test.cores)
			var sharedCores []int
			if plan.Partition != nil && self.Role == config.RoleGateway {
				sharedCores, _ = newClaimTable(plan.Partition).listServerCores(time.Now())
			}
			plans = append(plans, fmt.Sprintf("{%v %v %d}", plan.Cores, sharedCores, plan.ProcessorCount))
		}
		require.Equal(t, test.expected, fmt.Sprint(plans))
	}
}

func TestEachCoreHasOneSideWhateverTheClaims(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cores []int
	for core := range 64 {
		cores = append(cores, core)
		for gatewayCount := 1; gatewayCount <= len(cores)/2 && len(cores) >= minDividedCoreCount; gatewayCount++ {
			nodes := buildNodes(gatewayCount, 1)
			partition := ComputePlan(nodes, nodes[0], cores).Partition
			for range 4 {
				var counts, assigned []int
				for ordinal := range gatewayCount {
					counts = append(counts, 1+random.IntN(partition.maxCount))
					assigned = append(assigned, partition.listGatewayCores(ordinal, counts[ordinal])...)
				}
				serverCores := partition.listServerCores(counts)
				require.GreaterOrEqual(t, len(serverCores), max(minServerCoreCount, len(cores)/minServerShareDivisor))
				require.Equal(t, cores, slices.Sorted(slices.Values(append(assigned, serverCores...))))
			}
		}
	}
}

func TestNeighborsShareAHostOrTheLoopbackInterface(t *testing.T) {
	nodes := []config.Node{
		{Host: "a", Address: "10.0.0.1:1"}, {Host: "a", Address: "10.0.0.1:2"}, {Host: "b", Address: "10.0.0.2:1"},
		{Host: "c", Address: "127.0.0.1:1"}, {Host: "d", Address: "127.1.2.3:1"},
	}
	require.Equal(t, nodes[:2], FindNeighbors(nodes, nodes[1]))
	require.Equal(t, nodes[2:3], FindNeighbors(nodes, nodes[2]))
	require.Equal(t, nodes[3:], FindNeighbors(nodes, nodes[3]))
}
