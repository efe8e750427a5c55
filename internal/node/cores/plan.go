// Package cores divides a machine's cores among the nodes that run on it.
//
// Linux wakes a server on the core of the gateway that sent it a batch. The two then wait for each other
// while another core is idle. So gateways get cores of their own, whose number follows the load. Only metadata servers run
// on any core, since their turns are the servers' longest, and every step of a commit waits for one. journal/core-placement.md has the measurements.
package cores

import (
	"net"
	"slices"

	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

const (
	// minProcessorCount is an event loop, and background work.
	minProcessorCount = 2
	// minDividedCoreCount is the least number of cores that are divided. With fewer, a busy node needs the core that another leaves idle.
	minDividedCoreCount = 4
	// The servers keep at least minServerCoreCount cores, and at least those of the machine divided by minServerShareDivisor.
	minServerCoreCount    = 2
	minServerShareDivisor = 4
)

// Plan is one node's share of a machine.
type Plan struct {
	// Cores lists the CPUs to which the node is confined at first. It is nil if the node may use all.
	Cores []int
	// ProcessorCount is the node's GOMAXPROCS.
	ProcessorCount int
	// Partition is set if Cores is, and if the machine has servers.
	Partition *Partition

	nodeName   string
	otherNodes []rpc.Peer
}

// FindNeighbors returns the nodes that run on the machine of self, including self, in the order of nodes.
func FindNeighbors(nodes []config.Node, self config.Node) []config.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool {
		return node.Host != self.Host && !(hasLoopbackAddress(node) && hasLoopbackAddress(self))
	})
}

func hasLoopbackAddress(node config.Node) bool {
	host, _, _ := net.SplitHostPort(node.Address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ComputePlan returns the share of self in the cores of neighbors. All neighbors compute consistent plans, without communication.
func ComputePlan(neighbors []config.Node, self config.Node, cores []int) Plan {
	if len(neighbors) < 2 {
		return Plan{ProcessorCount: max(minProcessorCount, len(cores))}
	}
	counts := map[config.Role]int{}
	for _, node := range neighbors {
		counts[node.Role]++
	}
	// A request costs its gateway about as much as all servers together. Servers are rarely busy at the same time, so each role may use that half.
	roleCoreCount := len(cores) / 2
	if len(counts) == 1 {
		roleCoreCount = len(cores)
	}
	gatewayCount := counts[config.RoleGateway]
	plan := Plan{ProcessorCount: max(minProcessorCount, roleCoreCount/counts[self.Role])}
	if gatewayCount > 0 && self.Role == config.RoleMetadata {
		// An owner needs less than half of its gateways' time, and a spare loop would add hand-offs to each write.
		plan.ProcessorCount = max(minProcessorCount, plan.ProcessorCount/2)
	}
	if self.Role == config.RoleMetadata || gatewayCount == 0 || gatewayCount > roleCoreCount || len(cores) < minDividedCoreCount {
		return plan
	}
	partition := &Partition{cores: cores, defaultCount: roleCoreCount / gatewayCount}
	partition.maxCount = max(partition.defaultCount, (len(cores)-max(minServerCoreCount, len(cores)/minServerShareDivisor))/gatewayCount)
	for _, node := range neighbors {
		if node.Role == config.RoleGateway {
			partition.gatewayNames = append(partition.gatewayNames, node.Name)
		}
		if node.Name != self.Name && node.Role != config.RoleMetadata {
			plan.otherNodes = append(plan.otherNodes, node.GetPeer())
		}
	}
	if plan.Cores = cores[gatewayCount*partition.defaultCount:]; self.Role == config.RoleGateway {
		// It has a loop for each of its own cores, and for its part of the others.
		loopCount := (len(cores) + gatewayCount - 1) / gatewayCount
		plan.Cores, plan.ProcessorCount = partition.listGatewayCores(slices.Index(partition.gatewayNames, self.Name), partition.defaultCount), loopCount+1
	}
	if len(counts) > 1 {
		plan.Partition, plan.nodeName = partition, self.Name
	}
	return plan
}
