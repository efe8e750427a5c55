// Package upgrade_test rolls clusters of real processes from one release to the next. See docs/formats.md.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/tools/verify"
)

// rollCluster restarts the nodes of order with installed, and crashes a server of either release after a third and after two thirds of them.
// operator is the release of the commands.
func (f *fixture) rollCluster(order []*process, installed, operator release, crashedNames [2]string, state *clientState) {
	for index, p := range order {
		f.restartNode(p, installed, operator)
		if third := (index + 1) / (len(order) / 3); (index+1)%(len(order)/3) == 0 && third <= len(crashedNames) {
			crashed := f.FindProcess(crashedNames[third-1])
			f.requireCommand(operator, "status", "--safe-to-stop", crashed.Name, "--wait", waitTimeout)
			f.Restart(crashed)
			f.requireCommand(operator, "status", "--wait", waitTimeout)
		}
		if index == len(order)/2 {
			state.exchangeState()
		}
	}
}

// listNodesByHost returns the first node of each role, then the second of each, and so on. So every role is mixed in the middle of a pass.
func (f *fixture) listNodesByHost() (order []*process) {
	for index := 0; len(order) < len(f.Processes); index++ {
		for _, role := range config.GetRoles() {
			if processes := f.GetProcesses(role); index < len(processes) {
				order = append(order, processes[index])
			}
		}
	}
	return order
}

func TestUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Gateways: 3, StorageServers: 4, Configure: func(settings *config.Config) {
		settings.Cluster.ShardCount, settings.Cluster.VolumeSize, settings.S3.CacheSize = 12, "1MiB", "0"
		settings.Collection.Interval, settings.Collection.GracePeriod = "500ms", "1s"
	}})
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 4, 100
	checkAllCopies := sync.OnceValues(func() (string, error) { return f.runCommand(f.next, "fsck") })
	options.CheckCopies = func(string, string) error {
		_, err := checkAllCopies()
		return err
	}
	options.ReadStatus = func() *admin.Status {
		status := new(admin.Status)
		output, _ := f.runCommand(f.next, "status", "--json") // It fails during an election, and prints the status nevertheless.
		assert.NoError(t, json.Unmarshal([]byte(output), status))
		return status
	}
	verifier, err := verify.Start(t.Context(), f.NewClient(bucketName), options)
	require.NoError(t, err)
	state, order := f.newClientState(), f.listNodesByHost()
	stopWriters, backup := state.startWriters(), state.startBackup()
	reversed := slices.Clone(order)
	slices.Reverse(reversed)
	state.exchangeState()
	require.Contains(t, f.readUpgrade(f.previous).NextStep, "none")
	require.Contains(t, f.readUpgrade(f.next).NextStep, "with the new release")
	f.requireRefusal(f.next, "with the new release", "upgrade", "finalize", "--yes")
	require.NotContains(t, f.requireCommand(f.next, "status"), "unfinished")
	f.waitForVersionMetrics(f.previous.maxVersion, f.previous)

	verifier.RecordEvent("forward")
	f.rollCluster(order, f.next, f.previous, [2]string{"metadata-2", "storage-1"}, state)
	warning := fmt.Sprintf("upgrade from cluster version %d to %d is unfinished", f.previous.maxVersion, f.next.maxVersion)
	require.Contains(t, f.requireCommand(f.next, "status"), warning)
	f.requireRefusal(f.previous, "cannot finalize", "upgrade", "finalize", "--yes")
	f.requireFormat(f.previous.maxVersion)
	f.waitForVersionMetrics(f.previous.maxVersion, f.next)
	backup.requirePreviousForms()

	verifier.RecordEvent("back")
	f.rollCluster(order, f.previous, f.next, [2]string{"backend-3", "gateway-1"}, state)
	f.requireCommand(f.previous, "fsck")
	f.requireReadableValues()

	verifier.RecordEvent("forward again")
	f.rollCluster(reversed, f.next, f.next, [2]string{"storage-2", "metadata-3"}, state)
	backup.requirePreviousForms()

	verifier.RecordEvent("finalize")
	require.True(t, f.readUpgrade(f.next).CanFinalize)
	f.requireCommand(f.next, "upgrade", "finalize", "--yes")
	f.requireFormat(f.next.maxVersion)
	f.waitForVersionMetrics(f.next.maxVersion, f.next)
	state.exchangeState()
	for _, p := range order[:len(config.GetRoles())] { // Each role reads what it has stored with the new version, and a server runs its migrations.
		f.restartNode(p, f.next, f.next)
	}
	state.exchangeState()
	backup.requireBothForms()

	requestCount, report := stopWriters(), verifier.Finish(t.Context())
	t.Logf("%d SDK requests\n%s", requestCount, report.FormatText())
	require.NoError(t, report.GetError())
	require.NotContains(t, report.FormatText(), "not tested")
	require.NotContains(t, f.requireCommand(f.next, "status"), "unfinished")
}

func TestNodesOfOtherReleasesRefuseWithTheStepToTake(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 2, Configure: func(settings *config.Config) {
		for index, node := range settings.Nodes {
			if node.Role == config.RoleGateway || node.Role == config.RoleMetadata {
				settings.Nodes[index].DataDirectory = ""
			}
		}
	}})
	f.NewClient(bucketName)
	gateway, storage, backend := f.FindProcess("gateway-2"), f.FindProcess("storage-3"), f.FindProcess("backend-3")

	// A release that is too new changes nothing.
	gateway.Kill()
	f.installRelease(gateway, f.afterNext)
	require.NoError(t, gateway.Start())
	f.waitForReadinessError(gateway, "this release is too new")
	require.Contains(t, f.readUpgrade(f.previous).NextStep, "gateway-2 runs a newer release")
	f.requireRefusal(f.afterNext, "and run 'tenure upgrade finalize'", "status")
	storage.Kill()
	f.requireExit(storage, f.afterNext, "first run the node with a release that supports")
	f.requireFormat(f.previous.maxVersion)

	f.KillAll()
	for _, p := range f.Processes {
		f.installRelease(p, f.next)
	}
	f.installRelease(gateway, f.previous)
	f.StartAll()
	f.requireRefusal(f.next, "restart gateway-2 with the new release", "upgrade", "finalize", "--yes")

	// The old gateway is paused with open connections, two servers are down, and an old command waits for a stop that is never safe.
	stopOldCommand := f.startCommand(f.previous, "status", "--safe-to-stop", "backend-1", "--safe-to-stop", "backend-2", "--wait", "1h")
	gateway.Pause()
	storage.Kill()
	backend.Kill()
	f.requireRefusal(f.next, "gateway-2, storage-3 and backend-3 is unknown", "upgrade", "finalize", "--yes")
	finalize := []string{"upgrade", "finalize", "--yes", "--absent", gateway.Name, "--absent", storage.Name, "--absent", backend.Name}
	f.requireRefusal(f.next, "of an older release is connected from", finalize...)
	stopOldCommand()
	f.WaitForState("the upgrade is finalized", func() (bool, any) {
		_, err := f.runCommand(f.next, finalize...)
		return err == nil, err
	})
	gateway.Kill()
	f.requireFormat(f.next.maxVersion, storage, backend)

	f.requireRefusal(f.previous, "this release is too old", "key", "list")
	for _, p := range []*process{gateway, storage, backend} {
		f.requireExit(p, f.previous, "this release is too old")
	}
	require.Equal(t, datadir.GetFormat(f.previous.maxVersion), f.readFormat(storage))
	for _, p := range []*process{gateway, storage, backend} {
		f.installRelease(p, f.next)
	}
	f.StartAll()
	f.requireFormat(f.next.maxVersion)
	storage.Kill()
	f.requireExit(storage, f.previous, "run a release that supports cluster version")

	// The next upgrade can begin.
	f.installRelease(storage, f.afterNext)
	f.Restart(storage)
	upgrade := f.readUpgrade(f.next)
	require.Equal(t, []any{f.next.maxVersion, f.afterNext.maxVersion, false}, []any{upgrade.ActiveVersion, upgrade.TargetVersion, upgrade.CanFinalize})
}
