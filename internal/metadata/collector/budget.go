package collector

import (
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// listFreedHosts returns the hosts on which the removal of volume frees space that relocation can use.
func (s storageSpace) listFreedHosts(volume *clustermap.Volume) (hosts []string) {
	for _, replica := range volume.Replicas {
		if !s.isUnusable[replica.Server] {
			hosts = append(hosts, s.serverHosts[replica.Server])
		}
	}
	return hosts
}

// degradedBudget limits the collection of degraded volumes, which have a replica on a server whose space is unusable. Relocation writes more
// copies than such a volume frees. So it takes space from the other hosts permanently, and must not take the last of their headroom.
type degradedBudget struct {
	space        storageSpace
	isSpaceShort bool
	// hostBytes is the least space that each host has once the charged volumes are removed.
	hostBytes map[string]int64
}

// projectHostBytes returns hostBytes after the relocation of usage, and whether its volume is degraded.
func (b *degradedBudget) projectHostBytes(usage candidate) (projected map[string]int64, isDegraded bool) {
	freedHosts := b.space.listFreedHosts(usage.volume)
	if len(freedHosts) == len(usage.volume.Replicas) {
		return b.hostBytes, false
	}
	projected = maps.Clone(b.hostBytes)
	for host, availableBytes := range projected {
		if !slices.Contains(freedHosts, host) {
			projected[host] = max(0, availableBytes-usage.liveBytes)
		}
	}
	return projected, true
}

// chargeVolume accounts for a volume that is or will be condemned.
func (b *degradedBudget) chargeVolume(usage candidate) { b.hostBytes, _ = b.projectHostBytes(usage) }

// allowsVolume reports whether collection can continue after it has removed the volume of usage.
func (b *degradedBudget) allowsVolume(usage candidate) bool {
	projected, isDegraded := b.projectHostBytes(usage)
	if !isDegraded {
		return true
	}
	writtenBytes, freedBytes := usage.liveBytes*int64(len(usage.volume.Replicas)), usage.storedBytes*int64(len(b.space.listFreedHosts(usage.volume)))
	if b.isSpaceShort && writtenBytes > freedBytes {
		return false // That would be a repair, which may use only half of the headroom.
	}
	requiredBytes := min(usage.volume.CapacityBytes, computeRelocatableBytes(slices.Collect(maps.Values(b.hostBytes))))
	return computeRelocatableBytes(slices.Collect(maps.Values(projected))) >= requiredBytes
}
