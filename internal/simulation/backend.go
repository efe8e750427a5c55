package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/replication"
	"tenure/internal/node/role"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// maxBackendCount bounds the backend servers that faults add.
const maxBackendCount = 7

// mergeApprovalInterval is the period at which 'tenure merge-disks' repeats its request.
const mergeApprovalInterval = 100 * time.Millisecond

func init() {
	servers := []roleName{roleBackend}
	registerFaultKinds(
		faultKind{"backend disk faults", servers, true, (*cluster).failBackendDisk},
		faultKind{"low space on all backend servers", servers, false, (*cluster).lowerBackendSpace},
		faultKind{"backend restart while a peer is dead", servers, false, (*cluster).restartBesideDeadPeer},
		faultKind{"missing directories of one replica set", servers, false, (*cluster).hideReplicaSetDisks},
		faultKind{"backend join", servers, true, (*cluster).addBackendServer},
		faultKind{"backend drain", servers, true, (*cluster).drainBackendServer},
	)
}

// startReplica lets a backend server exit only because of a failed write. Whoever made the disk fail starts it again.
func (c *cluster) startReplica(ctx context.Context, n *node, environment role.Environment) (err error) {
	process := n.process
	exit := func(reason error) {
		if !errors.Is(reason, localstore.ErrInjected) {
			c.Fail(fmt.Errorf("%s exited: %w", n.name, reason))
		}
		c.Schedule(0, process.Crash)
		if n.replicaDisk.GetFaults() == (localstore.DiskFaults{}) { // A stalled task reports its error after the end of the fault.
			c.Schedule(supervisorDelay, func() { c.startNode(n) })
		}
	}
	listWitnessed, err := c.newWitnessReader(n, environment)
	if err != nil {
		return err
	}
	options := replication.GetDefaultOptions()
	options.RepairDelay = c.scenario.Options.Controller.RepairDelay
	n.replica, err = replication.Start(ctx, replication.Dependencies{
		Endpoint: environment.Endpoint, Topology: c.topology, Name: n.name, Store: n.replicaDisk.Open(process, diskLatency), Logger: environment.Logger, Exit: exit,
		Recovery: n.pendingRecovery, ListWitnessed: listWitnessed,
	}, options)
	if errors.Is(err, localstore.ErrInjected) {
		exit(err)
		return nil
	}
	for n.pendingRecovery = nil; err == nil && n.needsMergeApproval; process.Sleep(mergeApprovalInterval) {
		_, _ = backendrpc.MergeDisks.Call(environment.Endpoint, n.getPeer(), time.Second, &rpc.Empty{})
		c.hasHiddenBackendDisks() // It ends the approvals.
	}
	return err
}

func (c *cluster) failBackendDisk(n *node) func() {
	disk := n.replicaDisk
	disk.SetFaults(chooseOne(c.GetRandom(),
		localstore.DiskFaults{FailsReads: true}, localstore.DiskFaults{StallsWrites: true},
		localstore.DiskFaults{FailsWrites: true}, localstore.DiskFaults{FailsWrites: true, AppliesFailedWrites: true}))
	return func() {
		disk.SetFaults(localstore.DiskFaults{})
		// A commit that has already failed ends the process within one sync.
		c.Schedule(10*diskLatency, func() { c.startNode(n) })
	}
}

func (c *cluster) lowerBackendSpace(*node) func() {
	var disks []*localstore.MemoryDisk
	level := chooseOne(c.GetRandom(), backend.SpaceLow, backend.SpaceExhausted)
	for _, n := range c.listNodes(roleBackend) {
		disks = append(disks, n.replicaDisk)
		n.replicaDisk.SetSpaceLevel(level)
	}
	return func() {
		for _, disk := range disks {
			disk.SetSpaceLevel(backend.SpaceSufficient)
		}
	}
}

// restartBesideDeadPeer restarts a backend server, with any disk, at some time before or after the exclusion of target (R25).
func (c *cluster) restartBesideDeadPeer(target *node) func() {
	heal, other := c.crashNode(target), c.chooseNode(roleBackend)
	restart := chooseOne(c.GetRandom(), (*cluster).crashNode, (*cluster).wipeDisk, (*cluster).rollBackDisk)
	isHealed := false
	c.Schedule(c.DrawSkewedDuration(2*time.Second), func() {
		if isHealed || other == target || !other.isRunning() {
			return
		}
		if start := restart(c, other); start != nil {
			start()
		}
	})
	return func() {
		isHealed = true
		heal()
	}
}

// hideReplicaSetDisks restarts two or three members of a replica set on empty directories, as after failed mounts (R24).
// With two, the third has missed the latest writes.
func (c *cluster) hideReplicaSetDisks(target *node) func() {
	if slices.ContainsFunc(c.listNodes(roleBackend), func(n *node) bool { return !n.isCaughtUp() }) || c.lostHost != "" || c.hasHiddenBackendDisks() {
		return nil
	}
	layout := target.replica.GetStatus().Layout
	slot := layout.Slots[c.GetRandom().IntN(len(c.nodes))]
	var members []*node
	for _, position := range c.GetRandom().Perm(backendrpc.ReplicaCount) {
		name := layout.Servers[slot.Replicas[position]].Name
		members = append(members, c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })])
	}
	// With no used disk at all, only package identity would keep a new backend from forming.
	hidden := members[:min(2+c.GetRandom().IntN(2), len(c.topology.Servers)-1)]
	for _, n := range hidden {
		n.isDiskHidden, n.wasDiskHidden = true, true
	}
	restartThird, disks, isHealed := c.crashNode(members[2]), map[*node]*localstore.MemoryDisk{}, false
	c.Schedule(c.DrawDuration(0, time.Second), func() {
		if isHealed {
			return
		}
		for _, n := range hidden {
			n.process.Crash()
			disks[n], n.replicaDisk = n.replicaDisk, localstore.NewMemoryDisk()
			c.startNode(n)
		}
		restartThird()
		c.CountFault("reached: a replica set lacks its disks")
	})
	return func() {
		isHealed = true
		for _, n := range hidden {
			if n.isDiskHidden = false; disks[n] != nil {
				n.process.Crash()
				n.replicaDisk = disks[n]
				c.startNode(n)
			}
		}
		restartThird()
	}
}

// hasHiddenBackendDisks is true until the disks of hideReplicaSetDisks are back and have caught up.
func (c *cluster) hasHiddenBackendDisks() (hasHidden bool) {
	for _, n := range c.listNodes(roleBackend) {
		n.wasDiskHidden = n.isDiskHidden || n.wasDiskHidden && !n.isCaughtUp()
		hasHidden, n.needsMergeApproval = hasHidden || n.wasDiskHidden, n.needsMergeApproval && n.wasDiskHidden
	}
	return hasHidden
}

// addBackendServer changes the configuration only of the processes that start later (R26).
func (c *cluster) addBackendServer(*node) func() {
	if len(c.topology.Servers) >= maxBackendCount || c.lostHost != "" || c.delayedStarts != nil {
		return nil
	}
	added := &node{name: fmt.Sprintf("%s-%d", roleBackend, len(c.topology.Servers)), role: roleBackend, replicaDisk: localstore.NewMemoryDisk()}
	c.topology.Servers = append(slices.Clone(c.topology.Servers), backend.Server{Name: added.name, Address: added.name, Host: added.getHost()})
	c.nodes = append(c.nodes, added)
	c.startNode(added)
	return func() {}
}

// drainBackendServer leaves the server drained if the cancellation fails, which the other servers can bear.
func (c *cluster) drainBackendServer(target *node) func() {
	requestDrain := func(isDrained bool) {
		if n := c.chooseNode(roleBackend); n.isRunning() {
			request := &backendrpc.DrainRequest{Name: target.name, IsDrained: isDrained}
			n.process.Go(func() {
				_, _ = backendrpc.Drain.Call(n.process.GetEndpoint(), simulator.GetDefaultPeer(n.name), time.Second, request)
			})
		}
	}
	if len(c.topology.Servers) <= backendrpc.ReplicaCount {
		return nil
	}
	requestDrain(true)
	return func() { requestDrain(false) }
}

// runBackendMoves changes the plan before it is complete. Each plan starts at the lowest slots, which hold the logs and the indexes.
func (c *cluster) runBackendMoves() {
	c.addBackendServer(nil)
	var previous *backendrpc.Layout
	for end := c.Now() + c.scenario.FaultDuration; c.Now() < end; {
		target := c.chooseNode(roleBackend)
		cancelDrain := c.drainBackendServer(target)
		c.Sleep(c.DrawDuration(0, time.Second))
		if cancelDrain != nil {
			cancelDrain()
		}
		c.Sleep(c.DrawDuration(0, time.Second))
		if !target.isCaughtUp() {
			continue
		}
		layout := target.replica.GetStatus().Layout
		for slot := range len(c.nodes) {
			if previous != nil && layout.Slots[slot].Epoch > previous.Slots[slot].Epoch {
				c.CountFault("reached: backend slot moved")
			}
		}
		previous = layout
	}
}
