package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/storage/storagerpc"
)

// recoveredFixture is a volume that precedes an accepted loss. The abandoned history may have moved both of its replicas from emptied to absent.
type recoveredFixture struct {
	view            storageView
	volume          clustermap.Volume
	emptied, absent serverList
}

func newRecoveredFixture() *recoveredFixture {
	f := &recoveredFixture{view: newStorageView(4, 4, 1)}
	f.emptied, f.absent = f.view.servers[:2], f.view.servers[2:]
	f.volume = clustermap.Volume{ID: 1, State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas(f.emptied[0].Name, f.emptied[1].Name)}
	f.view.usable, f.view.lossAcceptedBelow = f.emptied, f.volume.ID+1
	for _, server := range f.emptied {
		server.recordStatus(&storagerpc.Status{Ready: true, Volumes: []storagerpc.VolumeStatus{{ID: f.volume.ID, CaughtUp: true, MayBeCollected: true}}}, 0)
	}
	for _, server := range f.absent {
		server.BootID, server.status, server.failedPollCount = clustermap.AbsentBootID, nil, downPollCount
	}
	return f
}

func (f *recoveredFixture) buildMap() *clustermap.Map {
	current := &clustermap.Map{}
	current.Volumes = current.Volumes.PutVolume(f.volume)
	for _, server := range f.view.servers {
		current.StorageServers = append(current.StorageServers, server.StorageServer)
	}
	return current
}

// planVolume returns the volume after one round of the planner.
func (f *recoveredFixture) planVolume() *clustermap.Volume {
	current := f.buildMap()
	draft := clustermap.NewDraft(current)
	for _, applyTransition := range (repairPolicy{view: f.view}).planUnmergedVolumes(current, []*clustermap.Volume{&f.volume}, func() uint64 { return 0 }) {
		applyTransition(draft)
	}
	return draft.FindVolume(f.volume.ID)
}

func TestEmptiedVolumeIsNotLostWhileUndeclaredServersAreAbsent(t *testing.T) {
	f := newRecoveredFixture()
	for _, server := range f.absent {
		require.False(t, f.planVolume().Lost, "server %s is not declared lost", server.Name)
		server.Lost = true
	}
	require.True(t, f.planVolume().Lost)
}

func TestEmptiedVolumeWaitsForTheFirstStatusOfAReturnedServer(t *testing.T) {
	f := newRecoveredFixture()
	returned := f.absent[0]
	f.absent[1].Lost, returned.BootID, returned.failedPollCount = true, 1, 0
	require.False(t, f.planVolume().Lost)
	returned.recordStatus(&storagerpc.Status{Ready: true}, 0)
	require.True(t, f.planVolume().Lost)
}

func TestDeclaredLossOfListedServersKeepsTheRecordsOfAnUnlistedHolder(t *testing.T) {
	f := newRecoveredFixture()
	for _, server := range f.emptied {
		server.Lost, server.failedPollCount = true, downPollCount
	}
	f.view.usable = nil
	require.False(t, f.planVolume().Lost)

	for _, server := range f.absent {
		server.recordStatus(&storagerpc.Status{Ready: true, Handovers: []storagerpc.Handover{{Volume: f.volume.ID}}}, 0)
	}
	require.Equal(t, []string{f.absent[0].Name}, f.planVolume().FormerServers)
}

func TestAbsentServerStaysListedAndUnreadWhileAVolumeMayHaveMovedToIt(t *testing.T) {
	f := newRecoveredFixture()
	drained, candidates := f.absent[0], []*clustermap.Volume{&f.volume}
	drained.Draining = true
	var index volumeIndex
	index.followMap(f.buildMap())
	servers, summary := describeStorage(&index, candidates, repairPolicy{view: f.view})
	require.Equal(t, 1, summary.UnavailableCount)
	require.Equal(t, 1, servers[2].UnreadVolumeCount)
	require.Empty(t, removeDrainedServers(index.current, f.view, candidates))
	require.ErrorIs(t, f.view.checkEmptyDisk(&f.volume, drained.Name), controllerrpc.ErrDeferred)

	f.emptied[0].recordStatus(&storagerpc.Status{Ready: true}, 0)
	require.Len(t, removeDrainedServers(index.current, f.view, candidates), 1)
	require.NoError(t, f.view.checkEmptyDisk(&f.volume, drained.Name))
}
