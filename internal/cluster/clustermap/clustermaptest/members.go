package clustermaptest

import "tenure/internal/cluster/clustermap"

// These repeat the limits of package liveness, so that a check of the shards' balance does not trust the map that it checks.
const (
	minMemberCountForDedication = 36
	maxDedicatedCount           = 4
)

// CountDedicated returns the number of members that are dedicated, up to the number that a cluster of this size may have.
func CountDedicated(current *clustermap.Map) (count int) {
	for _, member := range current.Members {
		if member.Dedicated && len(current.Members) >= minMemberCountForDedication {
			count++
		}
	}
	return min(count, maxDedicatedCount)
}
