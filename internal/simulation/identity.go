package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

// supervisorDelay is RestartSec of the systemd units.
const supervisorDelay = time.Second

// The faults in this file are an operator's mistakes with names, addresses and directories (R23).
func init() {
	named := []roleName{roleStorage, roleStorage, roleMetadata, roleGateway}
	registerFaultKinds(
		faultKind{"second process with one name", named, false, (*cluster).startDuplicate},
		faultKind{"return of a replaced process", named, false, (*cluster).replacePausedProcess},
		faultKind{"swapped addresses", []roleName{roleStorage, roleMetadata}, false, (*cluster).swapAddresses},
		faultKind{"missing directory", []roleName{roleStorage}, true, (*cluster).hideDisk},
	)
}

// nodeIdentity is the state of the mistakes that concern one node.
type nodeIdentity struct {
	// address replaces the node's name as its address, if it is set.
	address string
	// duplicate is a second node with the same name, or nil.
	duplicate *node
	// mayExit is set once another process or disk has had the node's name.
	mayExit bool
	// isDuplicate is set for a node that is not in cluster.nodes, and has no supervisor.
	isDuplicate bool
	// isDiskHidden is set during hideReplicaSetDisks, and wasDiskHidden until the disk has caught up after that.
	isDiskHidden, wasDiskHidden bool
}

func (n *node) getPeer() rpc.Peer { return rpc.Peer{Name: n.name, Address: cmp.Or(n.address, n.name)} }

// exitProcess ends a process that has lost its name, and plays the supervisor and the operator.
func (c *cluster) exitProcess(n *node, process *simulator.Process, reason error) {
	if process.IsCrashed() {
		return
	}
	if !n.mayExit {
		c.Fail(fmt.Errorf("R23: %s exited although nothing contested its name: %w", n.name, reason))
	}
	c.CountFault("reached: a process lost its name")
	process.Crash()
	if n.isDuplicate {
		return
	}
	if errors.Is(reason, controllerrpc.ErrRejected) && n.duplicate == nil && (n == c.lossyStorageNode || n == c.secondLossyNode) {
		n.eraseDisk() // As the refusal of a replaced disk advises.
	}
	c.Schedule(supervisorDelay, func() { c.startNode(n) })
}

// startDuplicate starts a second process with n's name at another address. A storage server gets an empty disk or a copy of n's.
func (c *cluster) startDuplicate(n *node) func() {
	if n.duplicate != nil || n.role == roleStorage && !c.claimDataLoss(n) {
		return nil
	}
	duplicate := &node{name: n.name, role: n.role, host: n.host, nodeIdentity: nodeIdentity{address: n.name + "-rival", mayExit: true, isDuplicate: true}}
	if n.role == roleStorage {
		if duplicate.device = storagetest.NewDevice(deviceCapacityBytes); c.DrawChance(0.5) {
			duplicate.device.RollBack(n.device.TakeSnapshot())
		}
	}
	n.duplicate, n.mayExit = duplicate, true
	if c.startNode(duplicate); duplicate.process == nil { // The host is lost, or the backend is rolled back.
		n.duplicate = nil
		return nil
	}
	return func() {
		duplicate.process.Crash()
		n.duplicate = nil
	}
}

// replacePausedProcess resumes n while its replacement runs, and stops that a moment later.
func (c *cluster) replacePausedProcess(n *node) func() {
	stopDuplicate := c.startDuplicate(n)
	if stopDuplicate == nil {
		return nil
	}
	resume := c.pauseNode(n)
	return func() {
		resume()
		c.Schedule(c.DrawSkewedDuration(3*time.Second), stopDuplicate)
	}
}

// swapAddresses restarts n and another node of its role, each at the other's address.
func (c *cluster) swapAddresses(n *node) func() {
	pair := []*node{n, c.chooseNode(n.role)}
	if pair[1] == n || slices.ContainsFunc(pair, func(n *node) bool { return n.address != "" || n == c.lossyStorageNode || n == c.secondLossyNode }) {
		return nil
	}
	restartAt := func(addresses ...string) {
		for index, moved := range pair {
			moved.process.Crash()
			moved.address, moved.mayExit = addresses[index], moved.mayExit || moved.role == roleStorage
		}
		for _, moved := range pair {
			c.startNode(moved)
		}
	}
	restartAt(pair[1].name, pair[0].name)
	return func() { restartAt("", "") }
}

// hideDisk restarts n on an empty directory, as after a failed mount, and later on its own disk again.
func (c *cluster) hideDisk(n *node) func() {
	if !c.claimDataLoss(n) {
		return nil
	}
	hidden := n.device.TakeSnapshot()
	c.wipeDisk(n)()
	return func() {
		restart := c.crashNode(n)
		n.device.RollBack(hidden)
		restart()
	}
}
