package faults_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

var otherHostTarget = target{"other host", func(f *fixture) *process {
	return f.drawProcess(config.RoleMetadata, append(f.listProbedHostProcesses(), f.FindController())...)
}}

// The fault target of a host scenario is a metadata server, and stands for its host.
func init() {
	controllerHost := target{"controller's host", (*fixture).moveControllerFromProbedHost}
	otherHost := otherHostTarget
	addScenarios("kill", false, newHostScenario(runHostKill), controllerHost, otherHost)
	addScenarios("pause", false, newHostScenario(runHostPause), controllerHost, otherHost)
	addScenarios("isolate", false, newHostScenario(runHostIsolation), controllerHost, otherHost)
	addScenarios("lose until repaired, and replace", false, newHostScenario(runHostLoss), controllerHost, otherHost)
	addScenarios("kill, and restart a surviving host", false, newHostScenario(runRestartOfSurvivor), otherHost)
	addScenarios("stays down after a power loss", false, newHostScenario(runPowerLossWithoutReturn), otherHost)
	for _, cut := range []hostLinkCut{
		{"cut the link with the controller's host", 0, 1, false},
		{"cut the link from the controller's host", 0, 1, true},
		{"cut the link to the controller's host", 1, 0, true},
		{"cut the link between two other hosts", 1, 2, false},
		{"cut the link from one other host to another", 1, 2, true},
	} {
		addScenarios(cut.name, false, cut.runScenario, clusterTarget)
	}
}

func (f *fixture) listHostProcesses(host string) []*process {
	return slices.DeleteFunc(slices.Clone(f.Processes), func(p *process) bool { return p.Host != host })
}

func (f *fixture) listProbedHostProcesses() []*process {
	return f.listHostProcesses(f.FindProcess(probedGateway).Host)
}

// moveControllerFromProbedHost returns the controller.
func (f *fixture) moveControllerFromProbedHost() *process {
	for {
		controller := f.FindController()
		if !slices.Contains(f.listProbedHostProcesses(), controller) {
			return controller
		}
		require.NoError(f.t, controller.Terminate(clustertest.ReadyTimeout))
		f.restartProcess(controller)
		f.WaitForBalance()
	}
}

func newHostScenario(run func(*fixture, []*process)) func(*fixture, *process) {
	return func(f *fixture, faultTarget *process) {
		f.affectedName = faultTarget.Host
		run(f, f.listHostProcesses(faultTarget.Host))
	}
}

func (f *fixture) restartProcesses(processes []*process) {
	for _, p := range processes {
		f.killProcess(p)
		f.launchProcess(p)
	}
	for _, p := range processes {
		require.NoError(f.t, f.waitUntilReady(p))
	}
}

// runHostKill follows the procedure for the maintenance of a host, without a graceful stop.
func runHostKill(f *fixture, processes []*process) {
	f.requireCommand("status", "--safe-to-stop", f.affectedName, "--wait", clustertest.ReadyTimeout.String())
	for _, p := range processes {
		f.killProcess(p)
	}
	f.holdFault()
	f.requireSampleObjects()
	f.restartProcesses(processes)
}

func runHostPause(f *fixture, processes []*process) {
	for _, p := range processes {
		p.Pause()
	}
	f.holdFault()
	for _, p := range processes {
		p.Resume()
	}
}

// runHostIsolation blocks what the host sends, what it receives, or both.
func runHostIsolation(f *fixture, processes []*process) {
	senders := listNames(processes)
	receivers := slices.DeleteFunc(listNames(f.Processes), func(name string) bool { return slices.Contains(senders, name) })
	if f.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	[]func(_, _ []string){f.network.blockLinks, f.network.cutLinks}[f.random.IntN(2)](senders, receivers)
	f.holdFault()
	f.network.restoreLinks()
}

// runHostLoss requires that the other hosts restore every copy, and then adds a host with the same names and empty disks.
func runHostLoss(f *fixture, processes []*process) {
	for _, p := range processes {
		f.killProcess(p)
	}
	for _, p := range processes {
		f.wipeProcess(p)
	}
	f.requireService()
	f.waitForRepair(processes...)
	f.holdFault()
	f.requireSampleObjects()
	f.restartProcesses(processes)
	f.requireAllCopies()
}

// runRestartOfSurvivor requires that the servers of a second host start again while the first stays down.
func runRestartOfSurvivor(f *fixture, processes []*process) {
	for _, p := range processes {
		f.killProcess(p)
	}
	f.holdFault()
	f.waitForRepair(processes...)
	survivor := f.drawProcess(config.RoleMetadata, slices.Concat(processes, f.listProbedHostProcesses())...)
	resumeProber := f.suspendProber()
	defer resumeProber()
	f.restartProcesses(f.listHostProcesses(survivor.Host))
	resumeProber()
	f.holdLoad()
	f.requireSampleObjects()
	f.restartProcesses(processes)
}

// runPowerLossWithoutReturn kills every node at once, and follows the procedure for a host that does not start again.
func runPowerLossWithoutReturn(f *fixture, processes []*process) {
	resumeProber := f.suspendProber()
	defer resumeProber()
	f.KillAll()
	survivors := slices.DeleteFunc(slices.Clone(f.Processes), func(p *process) bool { return slices.Contains(processes, p) })
	for _, p := range processes {
		f.killProcess(p)
	}
	for _, p := range survivors {
		require.NoError(f.t, p.Start())
	}
	f.waitUntilNamed(f.affectedName)
	lostServers := slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return p.Role != config.RoleBackend })
	for _, lost := range lostServers {
		// The command is refused until the other backend servers answer.
		f.WaitUntil("tenure exclude succeeds", func() bool {
			_, err := f.RunCommand("exclude", lost.Name)
			return err == nil
		})
	}
	for _, p := range survivors {
		require.NoError(f.t, f.waitUntilReady(p))
	}
	resumeProber()
	f.requireService()
	f.requireSampleObjects()
	f.waitForRepair(processes...)
	f.restartProcesses(processes)
}

// hostLinkCut blocks the link between two hosts. Index 0 is the controller's host, and the others are in random order.
type hostLinkCut struct {
	name                          string
	sourceIndex, destinationIndex int
	isOneWay                      bool
}

// runScenario probes through every gateway, since each stays ready and so keeps receiving requests.
func (c hostLinkCut) runScenario(f *fixture, _ *process) {
	controller := f.FindController()
	second := f.drawProcess(config.RoleMetadata, controller)
	hosts := []string{controller.Host, second.Host, f.drawProcess(config.RoleMetadata, controller, second).Host}
	for index := 1; index < len(f.GetEndpoints()); index++ {
		f.probers = append(f.probers, f.startProber(index, fmt.Sprintf("probe-%d-%d/", len(f.sampleKeys), index)))
	}
	f.requireService()

	f.affectedName = hosts[c.sourceIndex]
	senders, receivers := listNames(f.listHostProcesses(hosts[c.sourceIndex])), listNames(f.listHostProcesses(hosts[c.destinationIndex]))
	if f.network.blockLinks(senders, receivers); !c.isOneWay {
		f.network.blockLinks(receivers, senders)
	}
	// The controller reacts to the cut only after a lease, and its reaction must not cause an outage either.
	time.Sleep(takeoverWindow)
	f.holdFault()
	f.network.restoreLinks()
	f.requireService()
	for _, p := range f.probers[1:] {
		p.stopCycles()
		require.LessOrEqual(f.t, p.takeResult().longestRequest, maxOutage, "through %s", p.gatewayName)
	}
	f.probers = f.probers[:1]
}
