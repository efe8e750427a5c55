package simulation

import (
	"errors"
	"slices"
	"time"

	"tenure/internal/node/role"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

var errInjectedDiskFailure = errors.New("injected disk failure")

// longDelayName is the fault that outlasts the retention of outcomes (R16).
const longDelayName = "long delay of a gateway"

// faultKind is one way to damage the cluster.
type faultKind struct {
	name string
	// roles lists the possible targets. A role that is listed twice is twice as likely.
	roles []roleName
	// isSingle marks a fault that P5 covers.
	isSingle bool
	// inject starts the fault on a running target, and returns the function that
	// ends it. It returns nil if the fault is not possible now.
	inject func(c *cluster, target *node) (heal func())
}

// faultKinds is constant after initialization.
var faultKinds []faultKind

// registerFaultKinds adds kinds to those that a seed draws from. Call it from an init function.
func registerFaultKinds(kinds ...faultKind) { faultKinds = append(faultKinds, kinds...) }

func init() { registerFaultKinds(listProcessFaultKinds()...) }

func listProcessFaultKinds() []faultKind {
	anyRole := []roleName{roleMetadata, roleMetadata, roleMetadata, roleGateway, roleStorage, roleBackend}
	metadata, storage := []roleName{roleMetadata}, []roleName{roleStorage}
	disks := []roleName{roleStorage, roleBackend}
	return []faultKind{
		{"crash", anyRole, true, (*cluster).crashNode},
		{"power loss", anyRole, true, (*cluster).cutPower},
		{"pause", anyRole, true, (*cluster).pauseNode},
		{"pause", []roleName{roleMetadata, roleGateway}, true, (*cluster).pauseNode},
		{"power loss of the whole cluster", metadata, false, (*cluster).cutAllPower},
		{"graceful stop", []roleName{roleMetadata, roleMetadata, roleStorage}, true, (*cluster).stopGracefully},
		{"drain", []roleName{roleMetadata, roleStorage}, true, (*cluster).drainNode},
		{"isolation", anyRole, true, (*cluster).isolateNode},
		{"one-way partition", anyRole, true, (*cluster).cutOneWay},
		{"cut of one link", anyRole, true, (*cluster).cutOneLink},
		{"cut from one role", anyRole, true, (*cluster).cutFromRole},
		{"cut from all but the backend", metadata, true, (*cluster).cutFromAllButBackend},
		{"cut from the backend", []roleName{roleMetadata, roleMetadata, roleGateway, roleStorage}, true, (*cluster).cutFromBackend},
		{"cut from two backend servers", metadata, true, (*cluster).cutFromTwoBackendServers},
		{"stale owner and gateway", metadata, false, (*cluster).cutOffWithGateway},
		{"stale owner and gateway", metadata, false, (*cluster).cutOffWithGateway},
		{"drain with gateways cut from the backend", metadata, true, (*cluster).drainWithGatewaysCutOff},
		{longDelayName, []roleName{roleGateway}, false, (*cluster).delayGateway},
		{"random partition", metadata, false, (*cluster).partitionRandomly},
		{"network degradation", metadata, false, (*cluster).degradeNetwork},
		{"backend degradation", metadata, false, (*cluster).degradeBackend},
		{"wall clock jump", anyRole, true, (*cluster).stepWallClock},
		{"clock rate skew", anyRole, true, (*cluster).skewClockRate},
		{"disk wipe", disks, true, (*cluster).wipeDisk},
		{"disk rollback", disks, true, (*cluster).rollBackDisk},
		{"disk full", disks, true, (*cluster).fillDisk},
		{"disk corruption", storage, true, (*cluster).corruptDisk},
		{"slow disk", storage, true, (*cluster).slowDisk},
		{"disk errors", storage, true, (*cluster).failDiskOperations},
	}
}

func (c *cluster) crashNode(n *node) func() {
	n.process.Crash()
	return func() { c.startNode(n) }
}

func (c *cluster) cutPower(n *node) func() {
	n.process.LosePower()
	if n.device != nil {
		n.device.LosePower(c.GetRandom().Uint64)
	}
	if n.replicaDisk != nil {
		n.replicaDisk.Crash()
	}
	return func() { c.startNode(n) }
}

func (c *cluster) cutAllPower(*node) func() {
	for _, n := range c.nodes {
		c.cutPower(n)
	}
	return func() {
		for _, n := range c.nodes {
			c.Schedule(c.DrawSkewedDuration(time.Second), func() { c.startNode(n) })
		}
	}
}

func (*cluster) pauseNode(n *node) func() {
	n.process.Pause()
	return n.process.Resume
}

// delayGateway holds back requests that are already stamped, in the gateway or in the network.
func (c *cluster) delayGateway(n *node) func() {
	if c.DrawChance(0.5) {
		return c.pauseNode(n)
	}
	return c.cutLinks([]string{n.name}, c.listAddresses(roleMetadata), true)
}

// stopGracefully does what a process does on SIGTERM.
func (c *cluster) stopGracefully(n *node) func() {
	const stopTimeout = 5 * time.Second
	process, metadata, storage, isHealed := n.process, n.metadata, n.storage, false
	if metadata == nil && storage == nil {
		return nil
	}
	process.Go(func() {
		if metadata != nil {
			_ = metadata.Stop(stopTimeout)
		} else {
			storage.Stop(stopTimeout)
		}
		process.Crash()
		if isHealed {
			c.startNode(n)
		}
	})
	return func() {
		isHealed = true
		c.startNode(n)
	}
}

// drainNode leaves the node drained if the cancellation fails. cancelDrains tries again.
func (c *cluster) drainNode(n *node) func() {
	callController := func(call func(*role.Gateway) error) {
		c.Go(func() { _ = c.callGateway(c.chooseNode(roleGateway), time.Second, call) })
	}
	callController(func(gateway *role.Gateway) error { return gateway.ControllerClient.DrainServer(n.name) })
	return func() {
		callController(func(gateway *role.Gateway) error { return gateway.ControllerClient.CancelDrain(n.name) })
	}
}

func (c *cluster) chooseNode(role roleName) *node {
	return chooseOne(c.GetRandom(), c.listNodes(role)...)
}

// listAddresses returns the addresses of the servers with one of roles.
func (c *cluster) listAddresses(roles ...roleName) (addresses []string) {
	for _, n := range c.listNodes(roles...) {
		addresses = append(addresses, n.name)
	}
	if c.faultyBackend != nil && slices.Contains(roles, roleBackend) {
		addresses = append(addresses, backendmodel.Address)
	}
	return addresses
}

func (c *cluster) listAllAddresses() []string {
	return c.listAddresses(roleGateway, roleMetadata, roleStorage, roleBackend)
}

// cutLinks blocks the messages from left to right, and in reverse unless isOneWay.
func (c *cluster) cutLinks(left, right []string, isOneWay bool) func() {
	visitLinks := func(visit func(source, destination string)) {
		for _, source := range left {
			for _, destination := range right {
				if source == destination {
					continue
				}
				visit(source, destination)
				if !isOneWay {
					visit(destination, source)
				}
			}
		}
	}
	visitLinks(c.BlockLink)
	return func() { visitLinks(c.UnblockLink) }
}

func (c *cluster) isolateNode(n *node) func() {
	return c.cutLinks([]string{n.name}, c.listAllAddresses(), false)
}

func (c *cluster) cutOneWay(n *node) func() {
	if c.DrawChance(0.5) {
		return c.cutLinks([]string{n.name}, c.listAllAddresses(), true)
	}
	return c.cutLinks(c.listAllAddresses(), []string{n.name}, true)
}

func (c *cluster) cutOneLink(n *node) func() {
	return c.cutLinks([]string{n.name}, []string{chooseOne(c.GetRandom(), c.listAllAddresses()...)}, c.DrawChance(0.5))
}

func (c *cluster) cutFromRole(n *node) func() {
	return c.cutLinks([]string{n.name}, c.listAddresses(chooseOne(c.GetRandom(), roleGateway, roleMetadata, roleStorage)), c.DrawChance(0.3))
}

func (c *cluster) cutFromAllButBackend(n *node) func() {
	return c.cutLinks([]string{n.name}, c.listAddresses(roleGateway, roleMetadata, roleStorage), c.DrawChance(0.3))
}

func (c *cluster) cutFromBackend(n *node) func() {
	return c.cutLinks([]string{n.name}, c.listAddresses(roleBackend), c.DrawChance(0.3))
}

// cutFromTwoBackendServers leaves n with a quorum of only some partitions, if there are more than three servers.
func (c *cluster) cutFromTwoBackendServers(n *node) func() {
	if c.faultyBackend != nil {
		return nil
	}
	servers := c.listAddresses(roleBackend)
	index := c.GetRandom().IntN(len(servers))
	return c.cutLinks([]string{n.name}, []string{servers[index], servers[(index+1)%len(servers)]}, c.DrawChance(0.3))
}

// drainWithGatewaysCutOff moves shards while no gateway reaches the backend, so that no client can avoid the cut.
func (c *cluster) drainWithGatewaysCutOff(n *node) func() {
	restoreLinks, cancelDrain := c.cutLinks(c.listAddresses(roleGateway), c.listAddresses(roleBackend), c.DrawChance(0.3)), c.drainNode(n)
	return func() {
		restoreLinks()
		cancelDrain()
	}
}

// cutOffWithGateway leaves an owner and a gateway with only each other and the storage servers, so that neither learns of a takeover.
func (c *cluster) cutOffWithGateway(n *node) func() {
	side := []string{n.name, c.chooseNode(roleGateway).name}
	others := slices.DeleteFunc(c.listAddresses(roleGateway, roleMetadata, roleBackend), func(address string) bool { return slices.Contains(side, address) })
	return c.cutLinks(side, others, false)
}

func (c *cluster) partitionRandomly(*node) func() {
	var sides [3][]string // The third side reaches both others.
	for _, address := range c.listAllAddresses() {
		side := c.GetRandom().IntN(len(sides))
		sides[side] = append(sides[side], address)
	}
	return c.cutLinks(sides[0], sides[1], c.DrawChance(0.3))
}

func (c *cluster) degradeNetwork(*node) func() {
	random, conditions := c.GetRandom(), simulator.GetDefaultOptions().Conditions
	conditions.LossProbability = chooseOne(random, 0, 0.01, 0.1)
	conditions.DelayProbability, conditions.MaxDelay = chooseOne(random, 0.02, 0.3), chooseOne(random, 200*time.Millisecond, 8*time.Second)
	conditions.StallProbability, conditions.MaxStall = chooseOne(random, 0, 0.01, 0.1), chooseOne(random, 100*time.Millisecond, 4*time.Second)
	c.SetConditions(conditions)
	return c.setBackgroundFaults
}

func (c *cluster) degradeBackend(*node) func() {
	if c.faultyBackend == nil {
		return nil
	}
	random := c.GetRandom()
	c.faultyBackend.SetFaults(backendmodel.Faults{
		FailureProbability: chooseOne(random, 0.05, 0.3, 1), FlickerProbability: 0.7, ReturnProbability: 0.5,
		DelayProbability: chooseOne(random, 0.05, 0.5), MaxDelay: chooseOne(random, 200*time.Millisecond, 6*time.Second),
	})
	return c.setBackgroundFaults
}

// setBackgroundFaults sets the low rates that apply between degradations.
func (c *cluster) setBackgroundFaults() {
	conditions := simulator.GetDefaultOptions().Conditions
	faults := backendmodel.Faults{FlickerProbability: 0.5, ReturnProbability: 0.2}
	if c.scenario.Mode == ModeOverlapping {
		maxDelay := c.scenario.MaxBackgroundDelay
		conditions.DelayProbability, conditions.MaxDelay = 0.03, maxDelay
		conditions.StallProbability, conditions.MaxStall = 0.005, maxDelay
		faults.FailureProbability, faults.DelayProbability, faults.MaxDelay = 0.01, 0.05, maxDelay
		faults.MaxPublicationDelay = c.scenario.MaxPublicationDelay
	}
	c.SetConditions(conditions)
	if c.faultyBackend != nil {
		c.faultyBackend.SetFaults(faults)
	}
}

func (c *cluster) stepWallClock(n *node) func() {
	process := n.process
	process.SetWallClockOffset(c.DrawDuration(-48*time.Hour, 48*time.Hour))
	return func() { process.SetWallClockOffset(c.DrawDuration(-time.Minute, time.Minute)) }
}

func (c *cluster) skewClockRate(n *node) func() {
	process := n.process
	process.SetClockRate(chooseOne(c.GetRandom(), 0.5, 0.9, maxClockRate))
	return func() { process.SetClockRate(1) }
}

// claimDataLoss reports whether n may lose synced data. P1 covers the loss of one machine at a time.
func (c *cluster) claimDataLoss(n *node) bool {
	if n.role == roleStorage {
		if c.lossyStorageNode == nil {
			c.lossyStorageNode = n
		}
		return c.lossyStorageNode == n && c.secondLossyNode == nil
	}
	if c.hasHiddenBackendDisks() {
		return false
	}
	if previous := c.lossyBackendNode; previous == nil || previous.isCaughtUp() {
		c.lossyBackendNode = n
	}
	return c.lossyBackendNode == n
}

func (n *node) isCaughtUp() bool {
	if !n.isRunning() || n.replica == nil {
		return false
	}
	status := n.replica.GetStatus()
	return status.IsCaughtUp()
}

func (c *cluster) wipeDisk(n *node) func() {
	if !c.claimDataLoss(n) {
		return nil
	}
	heal := c.crashNode(n)
	n.eraseDisk()
	return heal
}

func (c *cluster) rollBackDisk(n *node) func() {
	if n.restoreSnapshot == nil || !c.claimDataLoss(n) {
		return nil
	}
	heal := c.crashNode(n)
	n.restoreSnapshot()
	return heal
}

func (c *cluster) corruptDisk(n *node) func() {
	if !c.claimDataLoss(n) || !n.device.CorruptRecord(c.GetRandom().Uint64) {
		return nil
	}
	return func() {}
}

func (*cluster) fillDisk(n *node) func() {
	if disk := n.replicaDisk; disk != nil {
		disk.SetFull(true)
		return func() { disk.SetFull(false) }
	}
	n.device.SetCapacity(0)
	return func() { n.device.SetCapacity(deviceCapacityBytes) }
}

func (c *cluster) slowDisk(n *node) func() {
	n.diskDelay = chooseOne(c.GetRandom(), 200*time.Millisecond, 5*time.Second)
	return func() { n.diskDelay = 0 }
}

func (c *cluster) failDiskOperations(n *node) func() {
	n.diskErrorProbability = chooseOne(c.GetRandom(), 0.1, 1)
	return func() { n.diskErrorProbability = 0 }
}
