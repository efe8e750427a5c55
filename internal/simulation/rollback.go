package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/node/role"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/backendmodel"
)

const backendRollbackName = "rollback of all backend disks"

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

// connectWitnesses gives n what the checks of R32 need. A fault-injecting backend has no lineages, so only its map versions are compared.
func (c *cluster) connectWitnesses(n *node, environment *role.Environment) {
	environment.MetadataServers, environment.StorageServers = c.listOtherPeers(n, roleMetadata), c.listOtherPeers(n, roleStorage)
	if c.faultyBackend == nil {
		n.backendClient, _ = backendmodel.Unwrap(environment.Backend).(*backendclient.Client)
		environment.BackendClient, environment.WitnessStore = n.backendClient, &n.witnessStore
	}
}

// newWitnessReader returns the ListWitnessed of the backend server n. Each call takes the present addresses, like waitForCurrentBackend.
func (c *cluster) newWitnessReader(n *node, environment role.Environment) (read func(backend.Backend, []string) ([]backendrpc.Observation, error), err error) {
	environment.BackendClient, err = backendclient.New(environment.Endpoint, c.topology, backendclient.GetDefaultOptions())
	return func(switching backend.Backend, waivedNames []string) ([]backendrpc.Observation, error) {
		environment.MetadataServers, environment.StorageServers = c.listOtherPeers(n, roleMetadata), c.listOtherPeers(n, roleStorage)
		return role.NewHistoryCheck(environment, c.scenario.Options).ListObservations(switching, waivedNames)
	}, err
}

// listOtherPeers returns what the configuration file of n has now.
func (c *cluster) listOtherPeers(n *node, listedRole roleName) (peers []rpc.Peer) {
	for _, other := range c.nodes {
		if other.role == listedRole && other.name != n.name {
			peers = append(peers, other.getPeer())
		}
	}
	return peers
}

// waitForCurrentBackend runs the start check of a metadata server, so a false refusal fails the run (R32).
// After each delay it takes the present addresses, as if the operator had restarted the waiting server with the new file.
func (c *cluster) waitForCurrentBackend(ctx context.Context, n *node, environment role.Environment) error {
	return role.WaitForCurrentBackend(ctx, environment, c.scenario.Options, func(reason error) {
		environment.Logger.Debug("the node cannot start yet", "reason", reason)
		copy(environment.StorageServers, c.listOtherPeers(n, roleStorage))
	})
}

// checkNoLossIsReported fails if a witness takes the backend for rolled back.
func (c *cluster) checkNoLossIsReported() error {
	for _, n := range c.listNodes(roleStorage) {
		if n.storage != nil && n.isRunning() && n.storage.Witness.GetLoss() != nil {
			return fmt.Errorf("%s reports lost writes: %w", n.name, n.storage.Witness.GetLoss())
		}
	}
	return nil
}

// canRollBackBackend reports whether the backend is one replica set without a fault.
func (c *cluster) canRollBackBackend() bool {
	return len(c.topology.Servers) == backendrpc.ReplicaCount && c.lostHost == "" && !c.hasHiddenBackendDisks() &&
		!slices.ContainsFunc(c.listNodes(roleBackend), func(n *node) bool {
			return !n.isCaughtUp() || n.replicaDisk.GetFaults() != localstore.DiskFaults{}
		})
}

// rollBackBackend takes a snapshot of all three backend disks, and mounts it a moment later under the running nodes (R32).
// It stops the nodes that have seen nothing newer, and starts none until the current disks are back, since only a witness could warn those.
func (c *cluster) rollBackBackend(*node) func() {
	servers := c.listNodes(roleBackend)
	if !c.canRollBackBackend() {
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
		if isHealed || !c.canRollBackBackend() {
			return
		}
		isRolledBack, c.delayedStarts = true, []*node{}
		for _, n := range c.listNodes(roleMetadata, roleStorage, roleGateway) {
			if n.duplicate != nil {
				n.duplicate.process.Crash()
			}
			if n.isRunning() && (n.isInStartCheck() || !n.hasSeenLaterCommits(disks)) {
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

// isInStartCheck reports whether n discards its observations after each failed attempt. It then reads any disks, and answers nothing from them.
func (n *node) isInStartCheck() bool {
	if n.storage != nil {
		return !n.storage.Witness.IsRegistered(n.storage.Watcher.GetMap())
	}
	return n.role == roleMetadata && n.metadata == nil || n.gateway != nil && n.gateway.Watcher.GetMap() == nil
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
