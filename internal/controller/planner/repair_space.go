package planner

import (
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// keptHosts is the hosts of the kept replicas of a move, to which it cannot go. They are sorted, and followed by empty strings.
type keptHosts [clustermap.MaxReplicaCount - 1]string

func newKeptHosts(kept serverList) (hosts keptHosts) {
	for index, server := range kept {
		hosts[index] = server.Host
	}
	slices.Sort(hosts[:len(kept)])
	clear(hosts[len(slices.Compact(hosts[:len(kept)])):])
	return hosts
}

func compareKeptHosts(left, right keptHosts) int { return slices.Compare(left[:], right[:]) }

// sumBytes returns the sum of hostBytes over h.
func (h keptHosts) sumBytes(hostBytes map[string]int64) (totalBytes int64) {
	for _, host := range h {
		totalBytes += hostBytes[host]
	}
	return totalBytes
}

// sumNeededBytes returns the size of the moves with a reason that isSelected accepts, by the hosts of the kept replicas.
func (p repairPolicy) sumNeededBytes(moves []pendingMove, isSelected func(moveReason) bool) map[keptHosts]int64 {
	neededBytes := map[keptHosts]int64{}
	for _, move := range moves {
		if sources := move.listSources(); len(sources) > 0 && isSelected(move.reason) {
			// The controller does not know the size of a sealed volume, so it assumes the mean of a server that holds it.
			measured := sources[0]
			if move.reason == moveForDrain && move.previous.isReady() {
				measured = move.previous
			}
			neededBytes[newKeptHosts(move.kept)] += measured.status.UsedBytes / int64(max(1, measured.status.ListedVolumeCount))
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
// draws its target by free space, so it takes the same share of that on every host but those of its kept replicas.
func (p repairPolicy) findReservedHosts(moves []pendingMove) map[string]bool {
	neededBytes := p.sumNeededBytes(moves, moveReason.isRepair)
	if len(neededBytes) == 0 {
		return nil
	}
	freeBytes, totalFreeBytes := p.view.sumFreeBytes()
	shares, totalShare := map[string]float64{}, 0.0
	for _, hosts := range slices.SortedFunc(maps.Keys(neededBytes), compareKeptHosts) {
		if otherBytes := totalFreeBytes - hosts.sumBytes(freeBytes); otherBytes > 0 {
			share := float64(neededBytes[hosts]) / float64(otherBytes)
			totalShare += share
			for _, host := range hosts {
				shares[host] += share
			}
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
// A replica may move to any host but those of its kept replicas, so the moves fit if their sum does, and those with equal kept hosts do.
func (p repairPolicy) omitOversizedDrains(moves []pendingMove) []pendingMove {
	freeBytes, totalFreeBytes := p.view.sumFreeBytes()
	totalNeededBytes, isOversized := int64(0), false
	for hosts, neededBytes := range p.sumNeededBytes(moves, func(reason moveReason) bool { return reason == moveForDrain || reason.isRepair() }) {
		if otherBytes := totalFreeBytes - hosts.sumBytes(freeBytes); otherBytes > 0 {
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
