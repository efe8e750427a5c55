package admin

import (
	"fmt"
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

// checkDrainSpace returns an error if drained is a working storage server, and its volumes and those of the other drains
// exceed the free space of the remaining servers. The volumes of a failed server are copied whether or not it is drained.
func (s *Status) checkDrainSpace(drained *NodeStatus) error {
	if drained.Storage == nil || drained.hasFailed() || drained.Storage.Lost {
		return nil
	}
	var neededBytes, freeBytes int64
	// The replicas that no other host can take are given up.
	movedShare := max(0, 1-float64(s.CountReducedVolumes(drained))/float64(max(1, drained.Storage.VolumeCount)))
	hostFreeBytes, meanVolumeBytes := map[string]int64{}, map[string]int64{}
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case node.Role != config.RoleStorage || node.hasFailed() || node.State == StateDrained:
		case node.mayHoldUnreportedVolumes():
			return nil // Its space is unknown.
		case node.Name == drained.Name || node.State == StateDraining:
			neededBytes += int64(movedShare * float64(node.Storage.UsedBytes))
			meanVolumeBytes[node.Name] = node.Storage.UsedBytes / int64(max(1, node.Storage.VolumeCount))
		default:
			freeBytes += node.Storage.FreeBytes
			hostFreeBytes[node.Host] += node.Storage.FreeBytes
		}
	}
	if neededBytes > freeBytes {
		return fmt.Errorf("draining %s needs %s on the other storage servers, and they have %s free; add a server or delete objects first",
			drained.Name, FormatBytes(neededBytes), FormatBytes(freeBytes))
	}
	partnerBytes := s.sumBytesByPartnerHost(meanVolumeBytes, movedShare < 1)
	for _, host := range slices.Sorted(maps.Keys(partnerBytes)) {
		if otherBytes := freeBytes - hostFreeBytes[host]; partnerBytes[host] > otherBytes {
			return fmt.Errorf("draining %s needs about %s outside host %s, which has the other copies, and the remaining hosts have %s free; add a server or delete objects first",
				drained.Name, FormatBytes(partnerBytes[host]), host, FormatBytes(otherBytes))
		}
	}
	return nil
}

// sumBytesByPartnerHost estimates the size of the replicas on the servers in meanVolumeBytes, by the host of each other replica that stays.
// If isReducing is set, a volume of three replicas moves none.
func (s *Status) sumBytesByPartnerHost(meanVolumeBytes map[string]int64, isReducing bool) map[string]int64 {
	byteCounts := map[string]int64{}
	for volume := range s.listedVolumes.IterateVolumes() {
		if isReducing && len(volume.Replicas) == clustermap.MaxReplicaCount {
			continue
		}
		var movedBytes int64
		for _, replica := range volume.Replicas {
			movedBytes += meanVolumeBytes[replica.Server]
		}
		for _, replica := range volume.Replicas {
			_, isDrained := meanVolumeBytes[replica.Server]
			if partner := s.FindNode(replica.Server); partner != nil && !isDrained && !partner.hasFailed() {
				byteCounts[partner.Host] += movedBytes
			}
		}
	}
	return byteCounts
}
