package controller

import (
	"maps"
	"slices"
)

// sumNeededBytes returns the size of the moves with a reason that isSelected accepts, by the host of the kept replica.
func (p repairPolicy) sumNeededBytes(moves []pendingMove, isSelected func(moveReason) bool) map[string]int64 {
	neededBytes := map[string]int64{}
	for _, move := range moves {
		if measured := p.selectSource(move); measured != nil && isSelected(move.reason) {
			// The controller does not know the size of a sealed volume, so it assumes the mean of a server that holds it.
			if move.reason == moveForDrain && move.previous.isReady() {
				measured = move.previous
			}
			neededBytes[move.kept.Host] += measured.status.UsedBytes / int64(max(1, measured.status.ListedVolumeCount))
		}
	}
	return neededBytes
}

// sumFreeBytes returns the free space of the usable servers, by host and in all.
func (v storageView) sumFreeBytes() (freeBytes map[string]int64, totalFreeBytes int64) {
	freeBytes = map[string]int64{}
	for _, server := range v.usable {
		freeBytes[server.Host] += server.status.FreeBytes
		totalFreeBytes += server.status.FreeBytes
	}
	return freeBytes, totalFreeBytes
}

// findReservedHosts returns the hosts whose free space the repairs among moves will use up. A move
// draws its target by free space, so it takes the same share of that on every host but its kept replica's.
func (p repairPolicy) findReservedHosts(moves []pendingMove) map[string]bool {
	neededBytes := p.sumNeededBytes(moves, moveReason.isRepair)
	if len(neededBytes) == 0 {
		return nil
	}
	freeBytes, totalFreeBytes := p.view.sumFreeBytes()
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

// omitOversizedDrains returns moves without those of drains, if they do not fit beside the repairs. Such a drain
// would not end, and would stop the writes. It continues once deletes or new servers have made room.
// A replica may move to any host but its kept replica's, so the moves fit if their sum does, and those of each kept host do.
func (p repairPolicy) omitOversizedDrains(moves []pendingMove) []pendingMove {
	freeBytes, totalFreeBytes := p.view.sumFreeBytes()
	totalNeededBytes, isOversized := int64(0), false
	for host, neededBytes := range p.sumNeededBytes(moves, func(reason moveReason) bool { return reason == moveForDrain || reason.isRepair() }) {
		if otherBytes := totalFreeBytes - freeBytes[host]; otherBytes > 0 {
			totalNeededBytes, isOversized = totalNeededBytes+neededBytes, isOversized || neededBytes >= otherBytes
		}
	}
	if !isOversized && totalNeededBytes <= totalFreeBytes {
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
