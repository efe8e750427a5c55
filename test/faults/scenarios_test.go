package faults_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

const (
	slowServerDelay = 300 * time.Millisecond
	// takeoverWindow covers the default lease and the takeover that follows it.
	takeoverWindow = 2500 * time.Millisecond
	// stopDelay lets the system calls of a process finish after SIGSTOP.
	stopDelay = 200 * time.Millisecond
)

// target selects the fault target of a scenario.
type target struct {
	name        string
	drawProcess func(f *fixture) *process
}

// scenario injects a fault into a healthy cluster, and undoes it.
type scenario struct {
	name   string
	target target
	run    func(f *fixture, faultTarget *process)
	// isPlanned means that the prober must need no retry.
	isPlanned bool
}

func newRoleTarget(role config.Role) target {
	return target{string(role), func(f *fixture) *process { return f.drawProcess(role) }}
}

var (
	gatewayTarget    = newRoleTarget(config.RoleGateway)
	storageTarget    = newRoleTarget(config.RoleStorage)
	backendTarget    = newRoleTarget(config.RoleBackend)
	controllerTarget = target{"controller", func(f *fixture) *process { return f.FindController() }}
	ownerTarget      = target{"owner", func(f *fixture) *process { return f.drawProcess(config.RoleMetadata, f.FindController()) }}
	clusterTarget    = target{"cluster", func(*fixture) *process { return nil }}

	// registeredScenarios is constant after initialization.
	registeredScenarios []scenario
)

// addScenarios registers one scenario for each of targets. Call it from an init function.
func addScenarios(name string, isPlanned bool, run func(*fixture, *process), targets ...target) {
	for _, selected := range targets {
		registeredScenarios = append(registeredScenarios, scenario{name: name + ": " + selected.name, target: selected, run: run, isPlanned: isPlanned})
	}
}

func init() {
	gateway, storage, backend := gatewayTarget, storageTarget, backendTarget
	controller, owner, cluster := controllerTarget, ownerTarget, clusterTarget
	addScenarios("kill", false, runKill, gateway, owner, controller, storage, backend)
	addScenarios("pause", false, runPause, gateway, owner, controller, storage, backend)
	addScenarios("kill and restart at once", false, (*fixture).restartProcess, owner, controller, storage, backend)
	addScenarios("kill and restart at once", false, runClusterKill, cluster)
	addScenarios("isolate", false, runGatewayIsolation, gateway)
	addScenarios("isolate", false, runIsolation, owner, controller, storage, backend)
	addScenarios("one-way partition", false, runOneWayPartition, owner, controller, storage, backend)
	addScenarios("cut from gateways", false, newRoleCut(config.RoleGateway), owner, controller, storage)
	addScenarios("cut from backend servers", false, newRoleCut(config.RoleBackend), owner, controller, backend)
	addScenarios("cut from metadata servers", false, newRoleCut(config.RoleMetadata), owner, controller, backend)
	addScenarios("cut from one gateway", false, runGatewayCut, owner)
	addScenarios("stale gateway map", false, runStaleGatewayMap, owner)
	addScenarios("second failure in a takeover", false, runSecondFailure, owner, controller)
	addScenarios("slow", false, runSlowServer, storage, backend)
	addScenarios("wipe", false, runWipe, owner, storage, backend)
	addScenarios("roll back", false, runRollback, storage, backend)
	addScenarios("corrupt", false, runStorageCorruption, storage)
	addScenarios("corrupt and replace", false, runBackendCorruption, backend)
	addScenarios("lose until repaired", false, runRepair, storage)
	addScenarios("full quota", false, runFullQuota, storage)
	addScenarios("drain and join", true, runDrainAndJoin, owner, controller, storage)
	addScenarios("rolling restart", true, runRollingRestart, cluster)
	addScenarios("drain with a gateway cut from backend servers", false, runDrainWithGatewayCutOff, owner)
}

func runKill(f *fixture, faultTarget *process) {
	f.killProcess(faultTarget)
	f.holdFault()
	f.restartProcess(faultTarget)
}

func runPause(f *fixture, faultTarget *process) {
	faultTarget.Pause()
	f.holdFault()
	faultTarget.Resume()
}

func runClusterKill(f *fixture, _ *process) {
	defer f.suspendProber()()
	f.KillAll()
	f.StartAll()
}

func runIsolation(f *fixture, faultTarget *process) { newRoleCut(config.GetRoles()...)(f, faultTarget) }

// runGatewayIsolation requires that a load balancer would remove faultTarget.
func runGatewayIsolation(f *fixture, faultTarget *process) {
	f.network.cutLinks([]string{faultTarget.Name}, f.getNames(config.GetRoles()...))
	f.holdFault()
	f.waitForStatus("/readyz of an isolated gateway", http.StatusServiceUnavailable, func() int { return f.getReadinessStatus(faultTarget) })
	f.network.restoreLinks()
}

func newRoleCut(roles ...config.Role) func(*fixture, *process) {
	return func(f *fixture, faultTarget *process) {
		f.network.cutLinks([]string{faultTarget.Name}, f.getNames(roles...))
		f.holdFault()
		f.network.restoreLinks()
	}
}

func runOneWayPartition(f *fixture, faultTarget *process) {
	senders, receivers := []string{faultTarget.Name}, f.getNames(config.GetRoles()...)
	if f.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	f.network.blockLinks(senders, receivers)
	f.holdFault()
	f.network.restoreLinks()
}

func runGatewayCut(f *fixture, faultTarget *process) {
	f.network.cutLinks([]string{faultTarget.Name}, []string{probedGateway})
	f.holdFault()
	f.network.restoreLinks()
}

// runDrainWithGatewayCutOff deletes an access key and moves shards while the prober's gateway reaches no backend server.
func runDrainWithGatewayCutOff(f *fixture, faultTarget *process) {
	gateway, client := f.FindProcess(probedGateway), f.createKeyClient(bucketName, "--id", "revoked", "--read", bucketName)
	readWithKey := func() int {
		var response s3client.Response
		require.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: probePrefix + "0"}, &response))
		return response.Status
	}
	require.Equal(f.t, http.StatusOK, readWithKey())

	f.network.cutLinks([]string{probedGateway}, f.getNames(config.RoleBackend))
	f.affectedName = probedGateway
	f.requireCommand("key", "delete", "revoked")
	f.requireCommand("drain", faultTarget.Name, "--wait", clustertest.ReadyTimeout.String())
	f.holdFault()
	f.waitForStatus("a read with a deleted access key", http.StatusForbidden, readWithKey)
	require.Equal(f.t, http.StatusOK, f.getReadinessStatus(gateway))
	f.network.restoreLinks()
	f.requireCommand("drain", faultTarget.Name, "--cancel")
}

// runStaleGatewayMap resumes a deposed owner while a gateway, which has no other route to the map, still routes to it.
func runStaleGatewayMap(f *fixture, faultTarget *process) {
	mapSources := slices.DeleteFunc(f.getNames(config.RoleBackend, config.RoleMetadata), func(name string) bool { return name == faultTarget.Name })
	f.network.cutLinks([]string{faultyGateway}, mapSources)
	faultTarget.Pause()
	f.requireService()
	faultTarget.Resume()
	f.affectedName = faultyGateway
	f.holdFault()
	f.network.restoreLinks()
}

// runSecondFailure pauses faultTarget, and kills or pauses another metadata server during the takeover.
func runSecondFailure(f *fixture, faultTarget *process) {
	second := f.drawProcess(config.RoleMetadata, faultTarget)
	faultTarget.Pause()
	f.sleepUpTo(takeoverWindow)
	[]func(*fixture, *process){runKill, runPause}[f.random.IntN(2)](f, second)
	faultTarget.Resume()
}

func runSlowServer(f *fixture, faultTarget *process) {
	f.network.setDelay(faultTarget.Name, slowServerDelay)
	time.Sleep(time.Second)
	f.holdLoad()
	f.network.restoreLinks()
}

// runWipe is also the procedure that replaces a backend server.
func runWipe(f *fixture, faultTarget *process) {
	f.wipeProcess(faultTarget)
	f.waitUntilNamed(faultTarget.Name)
	f.sleepUpTo(time.Second)
	f.restartProcess(faultTarget)
	f.requireAllCopies()
}

// runRollback copies the directory of a running server, so the copy ends inside open volumes and logs.
func runRollback(f *fixture, faultTarget *process) {
	snapshotPath := faultTarget.DataDirectory + ".snapshot"
	f.copyDirectory(faultTarget, snapshotPath)
	f.holdLoad()
	f.wipeProcess(faultTarget)
	require.NoError(f.t, os.Rename(snapshotPath, faultTarget.DataDirectory))
	f.restartProcess(faultTarget)
	f.requireAllCopies()
}

// runStorageCorruption damages every extent. Reads repair the live records. Dead ones stay damaged until
// the scrub, so the disk is then replaced: otherwise the next loss of a disk would be a second one.
func runStorageCorruption(f *fixture, faultTarget *process) {
	f.killProcess(faultTarget)
	f.corruptFiles(faultTarget.DataDirectory, ".extent")
	f.restartProcess(faultTarget)
	f.holdLoad()
	f.replaceCorruptDisk(faultTarget)
}

// replaceCorruptDisk first requires the repair of the live records.
func (f *fixture) replaceCorruptDisk(faultTarget *process) {
	for start := time.Now(); f.countDegradedPieces() > 0; f.WaitForHealth() {
		require.Less(f.t, time.Since(start), clustertest.ReadyTimeout, "the corrupt records of %s were not repaired", faultTarget.Name)
	}
	runWipe(f, faultTarget)
}

// runBackendCorruption damages the segments and checkpoints. The server may serve or exit; then its disk is replaced.
func runBackendCorruption(f *fixture, faultTarget *process) {
	f.killProcess(faultTarget)
	f.corruptFiles(faultTarget.DataDirectory, ".segment", ".checkpoint")
	f.mayExit.Store(faultTarget, nil)
	f.launchProcess(faultTarget)
	f.ObserveProcesses(time.Second, faultTarget)
	f.holdLoad()
	f.wipeProcess(faultTarget)
	f.mayExit.Clear()
	f.restartProcess(faultTarget)
}

func runRepair(f *fixture, faultTarget *process) {
	f.wipeProcess(faultTarget)
	f.requireService()
	f.waitForRepair(faultTarget)
	f.holdFault()
	f.restartProcess(faultTarget)
}

// restartWithQuota does not wait until p is ready.
func (f *fixture) restartWithQuota(p *process, quota config.ByteSize) {
	f.Config.Nodes[slices.Index(f.Processes, p)].DiskQuota = quota
	require.NoError(f.t, f.Config.Save(f.ConfigPath))
	f.killProcess(p)
	f.launchProcess(p)
}

func runFullQuota(f *fixture, faultTarget *process) {
	const objectsPerServiceCheck = 8
	f.restartWithQuota(faultTarget, "16MiB")
	client, body := f.NewClient(bucketName), make([]byte, 4<<20)
	sendRequest := func(method string, index int, body []byte, expectedStatus int) {
		var response s3client.Response
		require.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: method, Key: fmt.Sprintf("fill/%d", index), Body: body}, &response))
		require.Equal(f.t, expectedStatus, response.Status)
	}
	objectCount := 0
	// fillQuota returns the first status in which the fault target has no free space.
	fillQuota := func() *admin.Status {
		for start := time.Now(); ; {
			status := f.GetAdminClient().ReadStatus()
			if storage := status.FindNode(faultTarget.Name).Storage; storage != nil && storage.CapacityBytes > 0 && storage.FreeBytes <= 0 {
				return status
			}
			require.Less(f.t, time.Since(start), clustertest.ReadyTimeout, "%s did not fill its quota", faultTarget.Name)
			sendRequest(http.MethodPut, objectCount, body, http.StatusOK)
			// An empty fault target is full after 25 to 55 objects. On a busy machine, as many checks would exceed the timeout.
			if objectCount++; objectCount%objectsPerServiceCheck == 0 {
				f.requireService()
			}
		}
	}
	fillQuota()
	f.holdLoad()
	// Collection frees space at any time, after which the fault target has no problem.
	status := fillQuota()
	require.True(f.t, status.IsNamed(faultTarget.Name), "no problem names %s; problems: %q", faultTarget.Name, status.FormatProblems())
	f.stopSafeNodes(status)
	for index := range objectCount {
		sendRequest(http.MethodDelete, index, nil, http.StatusNoContent)
	}
	f.restartWithQuota(faultTarget, "")
	require.NoError(f.t, f.waitUntilReady(faultTarget))
	f.requireAllCopies()
}

// runDrainAndJoin deletes the drained server's data, which must not cost a copy.
func runDrainAndJoin(f *fixture, faultTarget *process) {
	f.requireCommand("drain", faultTarget.Name, "--wait", clustertest.ReadyTimeout.String())
	f.wipeProcess(faultTarget)
	f.requireGoodCopies()
	f.requireCommand("drain", faultTarget.Name, "--cancel")
	f.restartProcess(faultTarget)
}

func runRollingRestart(f *fixture, _ *process) {
	for _, index := range f.random.Perm(len(f.Processes)) {
		if p := f.Processes[index]; p.Name != probedGateway {
			f.restartGracefully(p)
		}
	}
}
