package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/platform/clusterversion"
)

// The plan would drain that server, and lock out its disk.
func TestReportOfAServerThatTheConfigurationLacksIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	reports := []Report{{Description: datadir.Description{Node: "storage-1"}}, {Description: datadir.Description{Node: "storage-2"}}}
	require.NoError(t, WriteReports(directory, reports))
	settings := &config.Config{Nodes: []config.Node{{Name: "storage-1"}}}
	_, err := ReadReports(directory, settings)
	require.ErrorContains(t, err, "the configuration lacks storage-2")

	settings.Nodes = append(settings.Nodes, config.Node{Name: "storage-2"})
	found, err := ReadReports(directory, settings)
	require.NoError(t, err)
	require.Equal(t, reports, found)
}

// A configuration from the time of the snapshots lacks the servers that have joined since, as the kept map does.
func TestRecoveryListsTheUnconfiguredServersThatTheNewestDiskRecords(t *testing.T) {
	t.Parallel()
	configured := clustermap.StorageServer{Node: clustermap.Node{Name: "storage-1", Address: "a:1", Host: "a"}}
	joined := clustermap.StorageServer{Node: clustermap.Node{Name: "storage-2", Address: "b:1", Host: "storage-2"}}
	abandoned := &clustermap.Map{Version: 9, ClusterVersion: clusterversion.Latest, StorageServers: []clustermap.StorageServer{configured, joined}}
	var recorded identity.Disk
	recorded.RecordMap(abandoned)
	disks := []*StorageDisk{{Position: clustermap.Position{Version: 7}}, {Position: recorded.GetPosition(), Nodes: recorded.ListStorageNodes()}}
	require.Equal(t, abandoned.StorageServers, addUnconfiguredServers(abandoned.StorageServers[:1], disks, 8))
	require.Len(t, addUnconfiguredServers(abandoned.StorageServers[:1], disks, 9), 1, "the kept map may have removed that server")

	abandoned.ClusterVersion = 12
	recorded.RecordMap(abandoned)
	require.Empty(t, recorded.StoragePeers)
}
