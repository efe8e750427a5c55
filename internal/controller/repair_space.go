package controller

import (
	"maps"
	"slices"
)

// findReservedHosts returns the hosts whose free space the moves with a reason that isSelected accepts will use up. A move
// draws its target by free space, so it takes the same share of that on every host but its kept replica's.
func (p repairPolicy) findReservedHosts(moves []pendingMove, isSelected func(moveReason) bool) map[string]bool {
	neededBytes := map[string]int64{} // By the host of the kept replica.
	for _, move := range moves {
		if measured := p.selectSource(move); measured != nil && isSelected(move.reason) {
			// The controller does not know the size of a sealed volume, so it assumes the mean of a server that holds it.
			if move.reason == moveForDrain && move.previous.isReady() {
				measured = move.previous
			}
			neededBytes[move.kept.Host] += measured.status.UsedBytes / int64(max(1, measured.status.ListedVolumeCount))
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

// omitOversizedDrains returns moves without those of drains, if they would use up the free space of a host. Such a
// drain would not end, and would stop the writes. It continues once deletes or new servers have made room.
func (p repairPolicy) omitOversizedDrains(moves []pendingMove) []pendingMove {
	if len(p.findReservedHosts(moves, func(reason moveReason) bool { return reason == moveForDrain || reason.isRepair() })) == 0 {
		return moves
	}
	return slices.DeleteFunc(slices.Clone(moves), func(move pendingMove) bool { return move.reason == moveForDrain })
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
