package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/record"
)

// mapChecker verifies every map that any process acts on.
type mapChecker struct {
	simulator *simulator.Simulator
	logger    *slog.Logger
	hashes    map[clustermap.Version]uint64
	// latest is the highest version that any process has seen.
	latest  *clustermap.Map
	scratch []byte
	// baseMap may be nil. It is that of every watcher.
	baseMap *clustermap.Map
	// highestCacheCutoff is over all maps and all groups of cacheBucket.
	highestCacheCutoff clustermap.ClusterTime
}

func (m *mapChecker) followWatcher(name string, watcher clustermap.Watcher) {
	var previous clustermap.Version
	hasher := newMapHasher(m.baseMap)
	watcher.Subscribe(func() {
		current := watcher.GetMap()
		if current.Version < previous {
			m.simulator.Fail(fmt.Errorf("R13: %s went from map version %d back to %d", name, previous, current.Version))
		}
		previous = current.Version
		hash := hasher.hashMap(current, &m.scratch)
		if expected, isKnown := m.hashes[current.Version]; isKnown && hash != expected {
			m.simulator.Fail(fmt.Errorf("R12: %s has a second map with version %d", name, current.Version))
		}
		m.hashes[current.Version] = hash
		if current.Version > m.latest.Version {
			if err := m.checkSuccessor(current); err != nil {
				m.simulator.Fail(fmt.Errorf("map version %d after %d: %w", current.Version, m.latest.Version, err))
			}
			m.latest = current
			m.logger.Debug("new map", "map", current)
		}
	})
}

// checkSuccessor verifies what holds between any two published maps, and counts the transitions.
func (m *mapChecker) checkSuccessor(next *clustermap.Map) error {
	previous, s := m.latest, m.simulator
	limit := clustermap.ClusterTime(0).Add(time.Duration(float64(s.Now()) * maxClockRate))
	if next.ClusterTime < previous.ClusterTime || next.ClusterTime > limit {
		return fmt.Errorf("R16: cluster time went from %d to %d; the limit is %d", previous.ClusterTime, next.ClusterTime, limit)
	}
	if next.ClusterVersion < previous.ClusterVersion {
		return fmt.Errorf("R45: the cluster version went from %d to %d", previous.ClusterVersion, next.ClusterVersion)
	}
	if next.NextVolumeID < previous.NextVolumeID || next.NextBucketID < previous.NextBucketID {
		return fmt.Errorf("R12: NextVolumeID=%d or NextBucketID=%d decreased", next.NextVolumeID, next.NextBucketID)
	}
	for id, before := range previous.Shards {
		after := next.Shards[id]
		if after.Epoch < before.Epoch || after.Epoch == before.Epoch && after.Owner != before.Owner {
			return fmt.Errorf("R8: shard %d went from %+v to %+v", id, before, after)
		}
		if after.Epoch != before.Epoch && after.Source.Kind == clustermap.SourceLog {
			s.CountFault("reached: shard moved by seal")
			if before.Source.Kind == clustermap.SourceOpened && before.Source.Incarnation != 0 {
				s.CountFault("reached: unflushed shard moved by seal")
			}
		} else if after.Epoch != before.Epoch && after.Source.Kind == clustermap.SourceManifest {
			s.CountFault("reached: shard moved by release")
		}
	}
	m.countPlacementChanges(next)
	for before := range previous.Volumes.IterateVolumes() {
		after := next.FindVolume(before.ID)
		if after != nil {
			m.countReplicaChange(before, after)
		}
		switch {
		case after == nil:
			s.CountFault("reached: volume deleted")
		case after.State < before.State:
			return fmt.Errorf("R18: volume went from %+v to %+v", before, *after)
		case len(after.FormerServers) > len(before.FormerServers):
			s.CountFault("reached: partial copy")
		case len(after.FormerServers) < len(before.FormerServers):
			s.CountFault("reached: former server released")
		case len(after.Replicas) == len(before.Replicas) && !slices.Equal(after.ListServers(), before.ListServers()):
			s.CountFault("reached: volume copied")
			if len(after.Replicas) > clustermap.MinReplicaCount {
				s.CountFault("reached: volume of three replicas copied")
			}
		}
	}
	if next.Controller != previous.Controller {
		s.CountFault("reached: controller changed")
	}
	return m.checkCutoffs(next)
}

// checkSyncedCopies verifies, on the disks themselves, that a visible version has a synced copy for each replica (P1).
func (c *cluster) checkSyncedCopies(key string, version *object.Object) {
	for _, piece := range version.Pieces {
		volume := c.maps.latest.FindVolume(piece.Volume)
		if volume == nil || volume.State == clustermap.VolumeCondemned {
			continue
		}
		if !c.scenario.ChangesCopyCounts && volume.Class.GetCopyCount() < c.scenario.Options.Controller.BucketCopyCount {
			c.Fail(fmt.Errorf("R39: key=%q is in volume %+v, expected a class of %d copies", key, volume, c.scenario.Options.Controller.BucketCopyCount))
		}
		address := record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: (piece.Offset + piece.Length - 1) / record.PayloadSize}
		copyCount := 0
		for _, n := range c.nodes {
			if n == c.lossyStorageNode || n == c.secondLossyNode || n.device != nil && n.device.HasRecord(address) {
				copyCount++
			}
		}
		if expectedCount := max(clustermap.MinReplicaCount, len(volume.Replicas)); copyCount < expectedCount {
			c.Fail(fmt.Errorf("P1: key=%q has %d synced copies of %v, expected %d", key, copyCount, address, expectedCount))
		}
	}
}
