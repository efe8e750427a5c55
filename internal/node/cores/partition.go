package cores

import "slices"

// Partition divides a machine's cores between its gateways, which each have cores of their own, and its storage and backend servers, which share the rest.
type Partition struct {
	cores []int
	// gatewayNames is in the order of the configuration.
	gatewayNames []string
	// A gateway has between 1 and maxCount cores, and initially defaultCount.
	defaultCount, maxCount int
}

// listGatewayCores returns the first count cores of a gateway. They do not depend on the counts of the others.
func (p *Partition) listGatewayCores(ordinal, count int) []int {
	gatewayCount := len(p.gatewayNames)
	listed := slices.Clone(p.cores[ordinal*p.defaultCount:][:min(count, p.defaultCount)])
	for round := p.defaultCount; round < count; round++ {
		listed = append(listed, p.cores[round*gatewayCount+ordinal])
	}
	return listed
}

// listServerCores returns the cores that are left if each gateway has its element of counts.
func (p *Partition) listServerCores(counts []int) []int {
	listed := slices.Clone(p.cores)
	for ordinal, count := range counts {
		taken := p.listGatewayCores(ordinal, count)
		listed = slices.DeleteFunc(listed, func(core int) bool { return slices.Contains(taken, core) })
	}
	return listed
}
