package simulation

import (
	"fmt"
	"maps"
	"time"

	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/clustermap"
)

const (
	shortRollbackName = "power loss and a short rollback of the backend"
	// shortRollbackDowntime exceeds the longest delay of a message.
	shortRollbackDowntime = 10 * time.Second
)

func init() {
	registerFaultKinds(faultKind{shortRollbackName, []roleName{roleBackend}, false, (*cluster).rollBackWithPowerLoss})
}

// backendSnapshot is the state of every backend disk at one instant, and of the checkers of the backend and the maps.
type backendSnapshot struct {
	disks       map[*node]*localstore.MemoryDisk
	logicalTime uint64
	latestMap   *clustermap.Map
}

func (c *cluster) takeBackendSnapshot() *backendSnapshot {
	snapshot := &backendSnapshot{disks: map[*node]*localstore.MemoryDisk{}, logicalTime: c.ledger.GetLogicalTime(), latestMap: c.maps.latest}
	for _, n := range c.listNodes(roleBackend) {
		snapshot.disks[n] = n.replicaDisk.Clone()
	}
	return snapshot
}

// restoreBackendSnapshot restarts every backend server on its disk of snapshot. The later writes never return.
func (c *cluster) restoreBackendSnapshot(snapshot *backendSnapshot) {
	for _, n := range c.listNodes(roleBackend) {
		n.process.Crash()
		n.replicaDisk, n.restoreSnapshot = snapshot.disks[n], nil
	}
	c.ledger.RollBack(snapshot.logicalTime)
	c.maps.latest = snapshot.latestMap
	maps.DeleteFunc(c.maps.hashes, func(version clustermap.Version, _ uint64) bool { return version > snapshot.latestMap.Version })
	for _, n := range c.listNodes(roleBackend) {
		c.startNode(n)
	}
}

// rollBackWithPowerLoss cuts all power just after a write, and returns the backend to a snapshot from just before it (R35).
// Nothing then shows the rollback, so the cluster must serve, and the checks of the history find any write that it has lost.
func (c *cluster) rollBackWithPowerLoss(*node) func() {
	isHealed := false
	c.clients.startTask(func() {
		writer := &client{workload: c.clients, id: -2}
		writer.sendPut(writer.addKey()) // An idle owner copies no batch.
		for !isHealed && c.canRollBackBackend() && c.lossyStorageNode == nil {
			snapshot, evidence := c.takeBackendSnapshot(), c.describeRollbackEvidence()
			writer.sendPut(writer.addKey())
			if !isHealed && c.canRollBackBackend() && c.lossyStorageNode == nil && c.describeRollbackEvidence() == evidence {
				c.cutPowerAndRestore(snapshot)
				return
			}
			c.Sleep(c.DrawDuration(0, 200*time.Millisecond))
		}
	})
	return func() { isHealed = true }
}

// describeRollbackEvidence changes with each map, each round that a witness records, and each answer that is not protected.
func (c *cluster) describeRollbackEvidence() string {
	evidence := fmt.Sprint(c.maps.latest.Version)
	for _, n := range c.nodes {
		if evidence += string(n.witnessStore.encoded); n.metadata != nil {
			evidence += fmt.Sprintf("%p %d %d", n.metadata, n.metadata.Server.GetReport().Incarnation, n.metadata.Server.GetStatistics().UnprotectedCount)
		}
		if n.duplicate != nil {
			evidence += c.Now().String()
		}
	}
	return evidence
}

// cutPowerAndRestore keeps all nodes down until no message of the lost history is in flight.
func (c *cluster) cutPowerAndRestore(snapshot *backendSnapshot) {
	c.CountFault("reached: backend rolled back unnoticed")
	// The only copies of a batch may be on two disks, of which one is silent at the seal. So none may lose its data.
	c.lossyStorageNode, c.delayedStarts = &node{}, []*node{}
	c.cutAllPower(nil)
	c.Sleep(shortRollbackDowntime)
	c.delayedStarts = nil
	c.restoreBackendSnapshot(snapshot)
	for _, n := range c.nodes {
		c.Schedule(c.DrawSkewedDuration(time.Second), func() { c.startNode(n) })
	}
}
