package planner

import (
	"errors"
	"testing"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/platform/knownissue"
	"tenure/internal/storage/storagerpc"
)

// The abandoned history may have moved both replicas to the servers whose disks the recovery lacks.
func TestEmptiedVolumeIsNotLostWhileUndeclaredServersAreAbsent(t *testing.T) {
	view := newStorageView(4, 4, 1)
	emptied, absent := view.servers[:2], view.servers[2:]
	view.usable = emptied
	volume := &clustermap.Volume{ID: 1, State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas(emptied[0].Name, emptied[1].Name)}
	for _, server := range emptied {
		server.recordStatus(&storagerpc.Status{Ready: true, Volumes: []storagerpc.VolumeStatus{{ID: volume.ID, CaughtUp: true, MayBeCollected: true}}}, 0)
	}
	for _, server := range absent {
		server.BootID, server.status, server.failedPollCount = clustermap.AbsentBootID, nil, downPollCount
	}
	current := &clustermap.Map{}
	current.Volumes = current.Volumes.PutVolume(*volume)
	for _, server := range view.servers {
		current.StorageServers = append(current.StorageServers, server.StorageServer)
	}
	draft := clustermap.NewDraft(current)
	for _, applyTransition := range (repairPolicy{view: view}).planUnmergedVolumes(current, []*clustermap.Volume{volume}, func() uint64 { return 0 }) {
		applyTransition(draft)
	}
	var violation error
	if draft.FindVolume(volume.ID).Lost {
		violation = errors.New("the volume has Lost=true, although both absent servers have Lost=false")
	}
	knownissue.Check(t, 1620, violation)
}
