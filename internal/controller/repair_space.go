package controller

import (
	"maps"
	"slices"
)

// findReservedHosts returns the hosts whose free space the repairs among moves will use up. A move
// draws its target by free space, so it takes the same share of that on every host but its kept replica's.
func (p repairPolicy) findReservedHosts(moves []pendingMove) map[string]bool {
	neededBytes := map[string]int64{} // By the host of the kept replica.
	for _, move := range moves {
		if source := p.selectSource(move); source != nil && move.reason.isRepair() {
			// The controller does not know the size of a sealed volume, so it assumes the source's mean.
			neededBytes[move.kept.Host] += min(move.volume.CapacityBytes, source.status.UsedBytes/int64(max(1, source.status.ListedVolumeCount)))
		}
	}
	if len(neededBytes) == 0 {
		return nil
	}
	freeBytes, totalFreeBytes := map[string]int64{}, int64(0)
	for _, server := range p.view.usable {
		freeBytes[server.Host] += server.status.FreeBytes
		totalFreeBytes += server.status.FreeBytes
	}
	shares, totalShare := map[string]float64{}, 0.0
	for _, host := range slices.Sorted(maps.Keys(neededBytes)) {
		if otherBytes := totalFreeBytes - freeBytes[host]; otherBytes > 0 {
			shares[host] = float64(neededBytes[host]) / float64(otherBytes)
			totalShare += shares[host]
		}
	}
	reserved := map[string]bool{}
	for host := range freeBytes {
		if totalShare-shares[host] >= 1 {
			reserved[host] = true
		}
	}
	return reserved
}

// withholdFreeSpace returns v as clients may use it: the free space of hosts counts as headroom.
func (v storageView) withholdFreeSpace(hosts map[string]bool) storageView {
	if len(hosts) == 0 {
		return v
	}
	withheld := storageView{now: v.now, byName: maps.Clone(v.byName)}
	for _, server := range v.servers {
		if hosts[server.Host] && server.status != nil {
			state, status := *server, *server.status
			status.FreeBytes, status.HeadroomBytes = 0, server.getAvailableBytes()
			state.status, server = &status, &state
		}
		withheld.servers, withheld.byName[server.Name] = append(withheld.servers, server), server
		if server.acceptsVolumes() {
			withheld.usable = append(withheld.usable, server)
		}
	}
	return withheld
}
