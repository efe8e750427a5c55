package simulation

import (
	"maps"

	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/clustermap"
)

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
