package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func TestReplacedStorageProcessExitsAndNeverRegainsItsName(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "5s" }})
	original := f.FindProcess("storage-1")
	original.Pause()
	replacement := f.startVariant(original.Name, moveNode(t, t.TempDir()))
	f.waitUntilReady(replacement)
	f.createObjects()
	original.Resume()
	f.waitForExit(original, "this process is superseded")
	f.createObjects()
	require.True(t, replacement.IsRunning(), replacement.ReadLogTail(3))

	// A supervisor restarts the original, also while the replacement is down.
	require.NoError(t, original.Start())
	f.waitForExit(original, "belongs to the process that runs at "+replacement.Address)
	replacement.Kill()
	require.NoError(t, original.Start())
	f.waitForExit(original, "its disk was replaced")
	f.waitForProblem(admin.KindNameRefused, "its disk was replaced")

	f.Restart(replacement)
	f.requireTwoCopies()
	require.NoError(t, f.FindProcess("storage-2").Wipe())
	f.WaitForMap(func(current *clustermap.Map) bool {
		for volume := range current.Volumes.IterateVolumes() {
			if volume.HasServer("storage-2") {
				return false
			}
		}
		return true
	})
	f.requireTwoCopies()
}

func TestNodeAtReusedAddressAnswersNoCallForItsPredecessor(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "3s" }})
	f.FindProcess("storage-3").Kill()
	successor := f.startVariant("storage-3", func(_ *config.Config, node *config.Node) {
		node.Name, node.Host, node.DataDirectory = "storage-4", "another-host", t.TempDir()
	})
	f.waitUntilReady(successor)
	f.createObjects()
	f.waitForProblem(admin.KindNodeUnreachable, `"storage-4" answers in place of "storage-3"`)
	f.requireTwoCopies()
	require.NoError(t, successor.Wipe())
	f.requireObjects()
}

func TestSecondProcessWithOneNameExits(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	for _, name := range []string{"gateway-1", "metadata-1", "metadata-2", "metadata-3", "storage-1"} {
		original, duplicate := f.FindProcess(name), f.startVariant(name, moveNode(t, t.TempDir()))
		f.waitForExit(duplicate, "belongs to the process that runs at "+original.Address)
		f.waitForProblem(admin.KindNameRefused, name+" at "+duplicate.Address)
		require.True(t, original.IsRunning())
	}
	f.createObjects()
	f.requireTwoCopies()
}

func TestReplacedMetadataProcessExits(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	original := f.FindController()
	original.Pause()
	replacement := f.startVariant(original.Name, moveNode(t, t.TempDir()))
	f.waitUntilReady(replacement)
	f.createObjects()
	original.Resume()
	f.waitForExit(original, "belongs to the process that runs at "+replacement.Address)
	require.True(t, replacement.IsRunning())
	f.requireTwoCopies()
}

func TestStatusNamesEachDifferenceOfConfiguration(t *testing.T) {
	t.Parallel()
	f := startCollectingFixture(t, localcluster.Options{})
	f.FindProcess("metadata-2").Kill()
	changed := f.startVariant("metadata-2", func(settings *config.Config, _ *config.Node) {
		settings.Cluster.RetryWindow, settings.Cluster.LeaseDuration, settings.Cluster.ShardCount = "10m", "2000ms", 7
	})
	f.waitUntilReady(changed)
	f.waitForProblem(admin.KindConfigurationMismatch, `metadata-2 runs with another version of the configuration: cluster.retry_window is "10m0s", and "1h0m0s" in this file; give`)
	const shardCountMessage = "cluster.shard_count is 7 in the configuration, but the cluster was created with 32 shards"
	f.WaitForState("the node logs the change", func() (bool, any) { return containsLogLine(changed, shardCountMessage) })
	output, err := f.RunCommand("status", "--wait", "1m", "--config", changed.Command[3])
	require.NoError(t, err, "a rolling restart must be able to continue")
	require.Contains(t, output, shardCountMessage)

	changed.Kill()
	misconfigured := f.startVariant("metadata-2", func(settings *config.Config, _ *config.Node) { settings.Cluster.Backend = config.BackendWideColumn })
	f.waitForProblem(admin.KindConfigurationMismatch, `cluster.backend is "widecolumn", and "ordered" in this file`)
	misconfigured.Kill()
	f.startVariant("metadata-2", func(settings *config.Config, node *config.Node) {
		settings.Cluster.ID, node.DataDirectory = "other", t.TempDir()
	})
	f.waitForProblem(admin.KindNodeUnreachable, `the peer has cluster.id "other"`)
	f.requireObjects()
}
