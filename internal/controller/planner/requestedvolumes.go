package planner

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// maxOpenVolumesPerServer limits the volumes that gateways can add. It exceeds what placement opens for two classes.
const maxOpenVolumesPerServer = 32

// RequestVolume has the next round that is published open a volume on some of the servers of request, unless one is open.
// A gateway repeats a request that is lost.
func (s *Planner) RequestVolume(request *controllerrpc.VolumeRequest) {
	if request.Class < clustermap.ClassCount {
		s.volumeRequest.Store(request)
	}
}

// planRequestedVolume returns at most one transition. The request stays until that runs, since a round may discard it.
func (s *Planner) planRequestedVolume(view storageView, open []clustermap.Volume, sizer *volumeSizer, partnerCounts [clustermap.ClassCount]int) []transition {
	request := s.volumeRequest.Load()
	if request == nil {
		return nil
	}
	replicas := chooseRequestedReplicas(view, open, request, s.runtime.Random)
	if replicas == nil || partnerCounts[request.Class] == 0 {
		s.volumeRequest.CompareAndSwap(request, nil)
		return nil
	}
	capacityBytes := sizer.computeCapacity(request.Class, replicas)
	return []transition{func(draft *clustermap.Draft) {
		s.volumeRequest.CompareAndSwap(request, nil)
		draft.AddVolume(request.Class, replicas.listNames(), capacityBytes)
	}}
}

// chooseRequestedReplicas returns nil, or the servers of a new volume for request that no policy would seal.
func chooseRequestedReplicas(view storageView, open []clustermap.Volume, request *controllerrpc.VolumeRequest, drawRandom func() uint64) serverList {
	isRequested, copyCount := func(server *serverState) bool { return slices.Contains(request.Servers, server.Name) }, request.Class.GetCopyCount()
	isSufficient := func(volume clustermap.Volume) bool {
		return volume.Class.GetCopyCount() == copyCount && !volume.LacksReplica() && view.getReplicas(&volume).matchesAll(isRequested)
	}
	if len(open) >= maxOpenVolumesPerServer*len(view.servers) || slices.ContainsFunc(open, isSufficient) {
		return nil
	}
	replicas := drawReplicas(serverList(view.usable).filterServers(isRequested), nil, copyCount, drawRandom)
	if len(replicas) < copyCount || canSpanZones(replicas, view.listZonesWithSpace()) {
		return nil
	}
	return replicas
}
