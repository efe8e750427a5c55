package planner

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// findAddition returns the move that gives a sealed volume the replica that it lacks, or one with the reason noMove.
func (p repairPolicy) findAddition(volume *clustermap.Volume, replicas serverList) pendingMove {
	if volume.State != clustermap.VolumeSealed || !volume.LacksReplica() || volume.IsUnmerged() || !replicas.hasCompleteReplica(volume.ID) {
		return pendingMove{}
	}
	if move := newMove(volume, replicas, nil, moveForMissingReplica); p.view.hasTarget(move) {
		return move
	}
	return pendingMove{}
}

// findRemoval returns nil, or the server whose replica volume gives up: an extra one, or a draining one for which no host is left.
// The other replicas are complete and on different hosts.
func (p repairPolicy) findRemoval(volume *clustermap.Volume, replicas serverList) *serverState {
	if len(replicas) <= clustermap.MinReplicaCount || volume.State == clustermap.VolumeOpen || volume.IsUnmerged() {
		return nil
	}
	isComplete := func(server *serverState) bool {
		return server.isReplicaComplete(volume.ID) && server.status.MapVersion >= volume.ChangedAt
	}
	mustMove := func(server *serverState) bool { return p.findReason(volume, replicas, server) != noMove }
	removable := replicas.filterServers(func(server *serverState) bool {
		kept := replicas.omitServer(server)
		if !kept.matchesAll(isComplete) || kept.sharesHost() {
			return false
		}
		if volume.HasExtraReplica() {
			return mustMove(server) || isComplete(server) && !kept.matchesAny(mustMove)
		}
		return server.Draining && !p.hasOtherHost(kept)
	})
	if len(removable) == 0 {
		return nil
	}
	return slices.MinFunc(removable, func(left, right *serverState) int {
		if order := cmp.Compare(countIf(replicas.sharesZoneWith(right)), countIf(replicas.sharesZoneWith(left))); order != 0 || !left.isReady() || !right.isReady() {
			return order
		}
		// One round decides thousands of volumes from the same free space, so each draws its own server, weighted by its used space.
		return cmp.Compare(computeRemovalScore(volume, right), computeRemovalScore(volume, left))
	})
}

// computeRemovalScore returns a pseudorandom number that depends on volume and server, and tends to grow with the server's utilization.
func computeRemovalScore(volume *clustermap.Volume, server *serverState) float64 {
	const scale = 1 << 16
	utilization := float64(server.status.UsedBytes+1) / float64(server.status.UsedBytes+server.getAvailableBytes()+1)
	return utilization * float64(clustermap.HashKey(clustermap.BucketID(volume.ID), server.Name)%scale)
}

// hasOtherHost reports whether a host without one of kept has a server that stays, and works or may still return.
func (p repairPolicy) hasOtherHost(kept serverList) bool {
	return slices.ContainsFunc(p.view.servers, func(server *serverState) bool {
		return !server.Draining && !p.isRepairDue(server) && !kept.hasHost(server.Host)
	})
}
