package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/storage/storagerpc"
)

func TestFormerServerIsReleasedOnlyOnceBothReplicasHaveItsRecords(t *testing.T) {
	view := newStorageView(3, 3, 1)
	former := view.servers[2].Name
	volume := &clustermap.Volume{
		ID: 1, State: clustermap.VolumeSealed, Replicas: clustermaptest.NewReplicas(view.servers[0].Name, view.servers[1].Name), FormerServers: []string{former},
	}
	replicas := view.getReplicas(volume)
	for _, server := range replicas {
		server.recordStatus(&storagerpc.Status{Ready: true, Volumes: []storagerpc.VolumeStatus{{ID: volume.ID, AwaitsFormerServer: true}}}, 0)
	}
	for _, server := range replicas {
		require.Empty(t, view.listReleasableServers(volume, replicas))
		server.recordStatus(&storagerpc.Status{Ready: true}, 0)
	}
	require.Equal(t, []string{former}, view.listReleasableServers(volume, replicas))
}
