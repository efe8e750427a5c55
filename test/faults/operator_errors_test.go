package faults_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// secondPortOffset moves the ports of a node's second process to an unused range.
const secondPortOffset = 1000

// An operator's mistake must end in a clear refusal or a right result, and never in deleted data.
func init() {
	addScenarios("a replaced process returns", false, runReturnOfReplacedProcess, storageTarget, backendTarget, ownerTarget)
	addScenarios("a copy of the directory runs too", false, runClone, storageTarget, backendTarget)
	addScenarios("a new storage server gets the address", false, runAddressReuse, storageTarget, backendTarget, ownerTarget)
	addScenarios("swapped directories", false, runDirectorySwap, storageTarget, backendTarget)
	addScenarios("all backend directories are missing", false, runMissingBackendDirectories, clusterTarget)
	addScenarios("misses writes, and its peers' directories are missing", false, runMissingPeerDirectories, backendTarget)
	addScenarios("changed host label", false, runHostLabelChange, storageTarget)
	addScenarios("another retry window", false, newConfigurationScenario(func(settings *config.Config) { settings.Cluster.RetryWindow = "2h" }), ownerTarget)
	addScenarios("another secret", false, newConfigurationScenario(func(settings *config.Config) { settings.Cluster.Secret += "x" }), gatewayTarget, storageTarget, backendTarget)
	addScenarios("drains race", false, newDrainRace(config.RoleMetadata), target{"metadata servers", clusterTarget.drawProcess})
	addScenarios("drains race", false, newDrainRace(config.RoleStorage), target{"storage servers", clusterTarget.drawProcess})
	addScenarios("rule changes race", true, runRuleRace, clusterTarget)
}

// startVariant starts a process of original's role with a configuration file of its own. edit changes the settings and the node.
func (f *fixture) startVariant(original *process, edit func(*config.Config, *config.Node)) *process {
	settings, err := config.Load(f.ConfigPath)
	require.NoError(f.t, err)
	// edit may append a node without invalidating the pointer.
	settings.Nodes = slices.Grow(settings.Nodes, 1)
	node := &settings.Nodes[slices.IndexFunc(settings.Nodes, func(node config.Node) bool { return node.Name == original.Name })]
	edit(settings, node)
	directory, err := os.MkdirTemp(f.Directory, "variant-")
	require.NoError(f.t, err)
	path := filepath.Join(directory, config.FileName)
	require.NoError(f.t, settings.Save(path))
	variant := &process{Node: *node, LogPath: filepath.Join(directory, "log"), Command: []string{f.Executable, string(node.Role), "--config", path, "--name", node.Name}}
	require.NoError(f.t, variant.Start())
	f.t.Cleanup(func() {
		if variant.Kill(); f.t.Failed() {
			f.t.Logf("log of a variant of %s:\n%s", original.Name, variant.ReadLogTail(20))
		}
	})
	return variant
}

// moveNode gives node other ports, with no proxy, and another data directory.
func moveNode(node *config.Node, dataDirectory string) {
	node.Address, node.ListenAddress = addToPort(node.Address, secondPortOffset), ""
	node.MonitoringAddress, node.DataDirectory = addToPort(node.MonitoringAddress, secondPortOffset), dataDirectory
}

// requireRefusal waits until p exits, and requires that its last message matches pattern.
func (f *fixture) requireRefusal(p *process, pattern string) {
	f.WaitUntil(p.Name+" exits", func() bool { return !p.IsRunning() })
	require.Regexp(f.t, pattern, p.ReadLogTail(1))
}

// runReturnOfReplacedProcess replaces a paused process by an empty one at another address, and resumes it.
func runReturnOfReplacedProcess(f *fixture, faultTarget *process) {
	f.mayExit.Store(faultTarget, nil)
	faultTarget.Pause()
	f.waitUntilNamed(faultTarget.Name)
	replacement := f.startVariant(faultTarget, func(_ *config.Config, node *config.Node) { moveNode(node, f.t.TempDir()) })
	require.NoError(f.t, f.waitUntilReady(replacement))
	faultTarget.Resume()
	f.holdLoad()
	f.requireRefusal(faultTarget, "superseded|has replaced|belongs to the process")
	require.Equal(f.t, 3, faultTarget.GetExitStatus(), "expected RestartPreventExitStatus of the systemd units")
	f.writeSampleObjects()
	f.requireGoodCopies()

	replacement.Kill()
	f.holdFault()
	if faultTarget.Role.IsStateful() {
		require.NoError(f.t, faultTarget.Start())
		f.requireRefusal(faultTarget, "replaced|superseded")
		f.wipeProcess(faultTarget)
	}
	f.restartProcess(faultTarget)
	f.requireAllCopies()
}

// runClone starts a second process under the fault target's name, from a copy of its directory. Only one may continue.
func runClone(f *fixture, faultTarget *process) {
	f.mayExit.Store(faultTarget, nil)
	directory := filepath.Join(f.t.TempDir(), "clone")
	f.copyDirectory(faultTarget, directory)
	f.holdLoad()
	clone := f.startVariant(faultTarget, func(_ *config.Config, node *config.Node) { moveNode(node, directory) })
	f.WaitUntil("one of two processes with one name exits", func() bool { return !clone.IsRunning() || !faultTarget.IsRunning() })
	f.holdLoad()
	f.writeSampleObjects()
	f.requireSampleObjects()
	clone.Kill()
	f.restartProcess(faultTarget)
	f.requireAllCopies()
}

// runAddressReuse gives a dead node's address to a new storage server, which must not answer in its name.
func runAddressReuse(f *fixture, faultTarget *process) {
	faultTarget.Kill()
	successor := f.startVariant(faultTarget, func(settings *config.Config, node *config.Node) {
		if node.Role == config.RoleBackend {
			// A configuration needs every backend server, so the dead one keeps its entry at an unused address.
			settings.Nodes = append(settings.Nodes, *node)
			moveNode(&settings.Nodes[len(settings.Nodes)-1], faultTarget.DataDirectory)
		}
		node.Name, node.Role, node.DataDirectory = fmt.Sprint("storage-new-", len(f.sampleKeys)), config.RoleStorage, f.t.TempDir()
	})
	require.NoError(f.t, f.waitUntilReady(successor))
	f.holdLoad()
	f.writeSampleObjects()
	f.waitUntilNamed(faultTarget.Name)
	f.waitForRepair(faultTarget)

	f.requireCommand("drain", successor.Name, "--wait", clustertest.ReadyTimeout.String())
	f.network.closeListener(faultTarget.Name)
	successor.Kill()
	f.requireGoodCopies()
	f.restartProcess(faultTarget)
}

// runDirectorySwap stops two servers of one role, which P5 does not cover.
func runDirectorySwap(f *fixture, faultTarget *process) {
	defer f.suspendProber()()
	pair := []*process{faultTarget, f.drawProcess(faultTarget.Role, faultTarget)}
	swapDirectories := func() {
		require.NoError(f.t, unix.Renameat2(unix.AT_FDCWD, pair[0].DataDirectory, unix.AT_FDCWD, pair[1].DataDirectory, unix.RENAME_EXCHANGE))
	}
	for _, p := range pair {
		f.mayExit.Store(p, nil)
		f.killProcess(p)
	}
	swapDirectories()
	for index, p := range pair {
		require.NoError(f.t, p.Start())
		f.requireRefusal(p, pair[1-index].Name)
	}
	f.waitUntilNamed(faultTarget.Name)
	swapDirectories()
	f.restartProcesses(pair)
	f.requireAllCopies()
}

// runMissingBackendDirectories starts the whole cluster as after failed mounts. It must not form anew over the stored data.
func runMissingBackendDirectories(f *fixture, _ *process) {
	f.restartWithoutDirectories(f.GetProcesses(config.RoleBackend))
}

// runMissingPeerDirectories hides the only two disks that have the latest writes of one replica set.
func runMissingPeerDirectories(f *fixture, faultTarget *process) {
	peers := slices.DeleteFunc(f.listReplicaSets(faultTarget)[0], func(p *process) bool { return p == faultTarget })
	faultTarget.Kill()
	f.holdLoad()
	f.writeSampleObjects()
	f.restartWithoutDirectories(peers)
}

// restartWithoutDirectories restarts every node, first without the directories of servers, and then with them.
func (f *fixture) restartWithoutDirectories(servers []*process) {
	const formationTime, faultDuration = 1500 * time.Millisecond, 4500 * time.Millisecond
	defer f.suspendProber()()
	f.KillAll()
	for _, p := range servers {
		require.NoError(f.t, os.Rename(p.DataDirectory, p.DataDirectory+".unmounted"))
	}
	for _, p := range f.Processes {
		require.NoError(f.t, p.Start())
	}
	faultEnd := time.After(faultDuration)
	time.Sleep(formationTime)
	for _, p := range servers {
		require.Equal(f.t, http.StatusServiceUnavailable, f.getReadinessStatus(p))
	}
	f.waitUntilNamed(servers[0].Name)
	<-faultEnd // The servers must not form a cluster later either, which leaves no state to wait for.
	for _, p := range servers {
		f.wipeProcess(p)
		require.NoError(f.t, os.Rename(p.DataDirectory+".unmounted", p.DataDirectory))
	}
	f.restartProcesses(servers)
	f.StartAll()
	f.requireSampleObjects()
}

// runHostLabelChange moves the fault target to the host of a server with which it shares a volume.
func runHostLabelChange(f *fixture, faultTarget *process) {
	var partner *process
	f.WaitForMap(func(current *clustermap.Map) bool {
		volumes := current.Volumes.ListVolumes()
		index := slices.IndexFunc(volumes, func(volume clustermap.Volume) bool { return volume.HasServer(faultTarget.Name) })
		if index >= 0 {
			servers := volumes[index].ListServers()
			partner = f.FindProcess(servers[(slices.Index(servers, faultTarget.Name)+1)%len(servers)])
		}
		return index >= 0
	})
	faultTarget.Kill()
	moved := f.startVariant(faultTarget, func(_ *config.Config, node *config.Node) { node.Host = partner.Host })
	f.WaitForMap(func(current *clustermap.Map) bool {
		return current.FindStorageServer(faultTarget.Name).Host == partner.Host && !current.Volumes.HasVolume(func(volume clustermap.Volume) bool {
			hosts := map[string]bool{}
			for _, server := range volume.ListServers() {
				hosts[current.FindStorageServer(server).Host] = true
			}
			return len(hosts) < len(volume.Replicas)
		})
	})
	f.holdLoad()
	// The two now fail together.
	moved.Kill()
	f.killProcess(partner)
	f.requireSampleObjects()
	f.restartProcesses([]*process{faultTarget, partner})
	f.requireAllCopies()
}

// newConfigurationScenario restarts the fault target with a file that differs from the other nodes'.
func newConfigurationScenario(edit func(*config.Config)) func(*fixture, *process) {
	return func(f *fixture, faultTarget *process) {
		faultTarget.Kill()
		variant := f.startVariant(faultTarget, func(settings *config.Config, node *config.Node) {
			edit(settings)
			if node.S3Address != "" {
				// The load must not depend on which secret signs its requests.
				node.S3Address = addToPort(node.S3Address, secondPortOffset)
			}
		})
		f.ObserveProcesses(time.Second, variant)
		f.holdFault()
		variant.Kill()
		f.restartProcess(faultTarget)
	}
}

// runCommands runs all commands at once, and returns their errors.
func (f *fixture) runCommands(commands [][]string) []error {
	var group sync.WaitGroup
	errs := make([]error, len(commands))
	for index, arguments := range commands {
		group.Go(func() { _, errs[index] = f.RunCommand(arguments...) })
	}
	group.Wait()
	return errs
}

// newDrainRace drains every server of role at once. Each command alone is valid.
// If all are accepted, the servers must keep serving.
func newDrainRace(role config.Role) func(*fixture, *process) {
	return func(f *fixture, _ *process) {
		var commands [][]string
		names := f.getNames(role)
		for _, name := range names {
			commands = append(commands, []string{"drain", name, "--wait", "0"})
		}
		errs := f.runCommands(commands)
		require.Contains(f.t, errs, nil, "every drain was refused")
		time.Sleep(time.Second)
		f.holdLoad()
		f.requireSampleObjects()
		status := f.GetAdminClient().ReadStatus()
		if errors.Join(errs...) == nil {
			require.NotNil(f.t, status.FindProblem(admin.KindNodeDraining), "the status omits the drains that cannot end")
		}
		f.stopSafeNodes(status)
		for index, name := range names {
			if errs[index] == nil {
				f.requireCommand("drain", name, "--cancel")
			}
		}
	}
}

func runRuleRace(f *fixture, _ *process) {
	const ruleCount = 8
	var additions, deletions [][]string
	for index := range ruleCount {
		prefix := fmt.Sprintf("%s/rule-%d/", bucketName, index)
		additions, deletions = append(additions, []string{"rule", "set", prefix, "create-only"}), append(deletions, []string{"rule", "delete", prefix})
	}
	requireRuleCount := func(commands [][]string, expected int) {
		require.NoError(f.t, errors.Join(f.runCommands(commands)...))
		current, err := f.GetAdminClient().ReadMap()
		require.NoError(f.t, err)
		require.Len(f.t, current.FindBucketByName(bucketName).WriteRules, expected)
	}
	requireRuleCount(additions, ruleCount)
	requireRuleCount(deletions, 0)
}
