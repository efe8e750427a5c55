package simulation

import (
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/role"
	"tenure/internal/simulation/backendmodel"
)

const backendRollbackName = "rollback of all backend disks"

// witnessRetryInterval is the delay before a starting metadata server compares the backend with the witnesses again.
const witnessRetryInterval = 100 * time.Millisecond

func init() {
	registerFaultKinds(faultKind{backendRollbackName, []roleName{roleBackend}, false, (*cluster).rollBackBackend})
}

// memoryWitnessStore implements witness.Store.
type memoryWitnessStore struct{ encoded []byte }

func (m *memoryWitnessStore) LoadWitnessRecord() ([]byte, error) { return m.encoded, nil }

func (m *memoryWitnessStore) SaveWitnessRecord(encoded []byte) error {
	m.encoded = encoded
	return nil
}

// connectWitnesses blocks a metadata server for as long as a witness vetoes the backend, so a false veto fails the run (R32).
func (c *cluster) connectWitnesses(n *node, environment *role.Environment) {
	client, _ := backendmodel.Unwrap(environment.Backend).(*backendclient.Client)
	environment.BackendClient, environment.WitnessStore = client, &n.witnessStore
	check := &witness.Check{Endpoint: environment.Endpoint, Client: client, Name: environment.Node.Name, RepairDelay: c.scenario.Options.Controller.RepairDelay}
	for n.role == roleMetadata {
		check.StorageServers = nil // As in a configuration file, whose addresses may be newer than the map's.
		for _, server := range c.listNodes(roleStorage) {
			check.StorageServers = append(check.StorageServers, server.getPeer())
		}
		environment.StorageServers = check.StorageServers
		if role.CompleteRecovery(*environment) == nil && check.ConfirmBackend() == nil {
			break
		}
		client.ForgetObservations()
		environment.Endpoint.Runtime.Sleep(witnessRetryInterval)
	}
	n.backendClient = client
}

// rollBackBackend takes a snapshot of all three backend disks, and mounts it a moment later under the running nodes (R32).
// It stops the nodes that have seen nothing newer, and starts none until the current disks are back, since only a witness could warn those.
func (c *cluster) rollBackBackend(*node) func() {
	servers := c.listNodes(roleBackend)
	isPossible := func() bool {
		return len(c.topology.Servers) == backendrpc.ReplicaCount && c.lostHost == "" && !c.hasHiddenBackendDisks() &&
			!slices.ContainsFunc(servers, func(n *node) bool { return !n.isCaughtUp() || n.replicaDisk.GetFaults() != localstore.DiskFaults{} })
	}
	if !isPossible() {
		return nil
	}
	var disks []*localstore.MemoryDisk
	for _, n := range servers {
		disks = append(disks, n.replicaDisk.Clone())
	}
	exchangeDisks := func(isRolledBack bool) {
		for index, n := range servers {
			n.process.Crash()
			n.replicaDisk, disks[index] = disks[index], n.replicaDisk
			n.isDiskHidden, n.wasDiskHidden = isRolledBack, true
			// A delayed heartbeat of the snapshots' boots makes the current disks look old. A merge must then cost no write and no exit.
			n.needsMergeApproval, n.restoreSnapshot = !isRolledBack, nil
		}
		for _, n := range servers {
			c.startNode(n)
		}
	}
	isHealed, isRolledBack := false, false
	c.Schedule(c.DrawDuration(0, time.Second), func() {
		if isHealed || !isPossible() {
			return
		}
		isRolledBack, c.delayedStarts = true, []*node{}
		for _, n := range c.listNodes(roleMetadata, roleStorage, roleGateway) {
			if n.duplicate != nil {
				n.duplicate.process.Crash()
			}
			if n.isRunning() && !n.hasSeenLaterCommits(disks) {
				c.crashNode(n)()
			} else if n.isRunning() && n.role == roleMetadata {
				c.CountFault("reached: backend rolled back under a running owner")
			}
		}
		exchangeDisks(true)
	})
	return func() {
		if isHealed = true; isRolledBack {
			exchangeDisks(false)
			delayed := c.delayedStarts
			c.delayedStarts = nil
			for _, n := range delayed {
				if !n.isDuplicate {
					c.startNode(n)
				}
			}
		}
	}
}

// hasSeenLaterCommits reports whether n has had a quorum in which both replicas were ahead of their snapshots, which are in the order of positions.
func (n *node) hasSeenLaterCommits(snapshots []*localstore.MemoryDisk) bool {
	return n.backendClient != nil && slices.ContainsFunc(n.backendClient.ListObservations(), func(observation backendrpc.Observation) bool {
		for position, snapshot := range snapshots {
			var counts backendrpc.CommitCounts
			for class := range counts {
				counts[class] = snapshot.GetCommitCount(backend.Class(class))
			}
			if position != observation.OmittedPosition && counts.Includes(observation.CommitCounts[position]) {
				return false
			}
		}
		return true
	})
}
