package identity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/platform/knownissue"
)

// The restore cannot find the survivor, and its new cluster.id excludes it (R23).
func TestJoinedNodeThatRunsAcrossARestoreStaysOutOfTheCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	taken := f.takeMarkedBackup("first")
	f.StartAll()
	survivor := f.NewJoinedProcess(config.RoleMetadata, "survivor", clustertest.ReserveSubnet(t)+".1")
	clustertest.StartProcesses(t, survivor)
	f.createObjects()
	f.restoreOnHosts(taken)
	require.True(t, survivor.IsRunning())
	f.StartAll()
	f.requireRestoredState()
	require.Nil(t, f.WaitForHealth().FindNode(survivor.Name))
}

func TestMarkIsRefusedWhileAJoinedNodeIsPaused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	joined := f.NewJoinedProcess(config.RoleGateway, "survivor", clustertest.ReserveSubnet(t)+".1")
	clustertest.StartProcesses(t, joined)
	waitForRosters := func(isExpected bool) {
		for _, server := range f.Config.GetNodes(config.RoleBackend) {
			f.WaitForState("the roster of "+server.Name+" has changed", func() (bool, any) {
				content, err := os.ReadFile(filepath.Join(server.DataDirectory, datadir.JoinedNodesFileName))
				return bytes.Contains(content, []byte(joined.Name)) == isExpected, err
			})
		}
	}
	waitForRosters(true)
	joined.Pause()
	waitForRosters(false)
	f.KillAll()
	joined.Resume()
	var violation error
	if _, err := f.RunCommand("backup", "mark", "first"); err == nil {
		violation = errors.New("the mark has succeeded while a joined gateway runs")
	}
	knownissue.Check(t, 1755, violation)
}
