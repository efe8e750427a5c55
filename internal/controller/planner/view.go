package planner

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/storagerpc"
)

// serverState is what the planner has observed of one storage server.
type serverState struct {
	clustermap.StorageServer
	// status is the latest reply, or nil before the first.
	status          *storagerpc.Status
	failedPollCount int
	failingSince    time.Duration
	// downtime outlives the server's process, and the controller.
	downtime downtimeCounter
	// incompleteSince has the time from which each replica has been damaged or not caught up. A poll replaces it, and never changes it.
	incompleteSince map[clustermap.VolumeID]time.Duration
	// directCallFailed is set if the last status call failed, or needed a relay.
	directCallFailed bool
	polling          bool
	// polledAt is the start of the latest poll, and nextPollAt the latest start of the next.
	polledAt, nextPollAt time.Duration
	// answeredPollVersion is the map version at which the latest successful poll was sent.
	answeredPollVersion clustermap.Version
	// diskChangedAt is the map version in which this controller first saw DiskID replace another, or 0.
	diskChangedAt clustermap.Version
	// lastHeartbeatTime is the time of the latest heartbeat, which may have been relayed.
	lastHeartbeatTime time.Duration
	lastHeartbeat     diskReport
}

func (s *serverState) wasPolled() bool { return s.polling || s.status != nil || s.failedPollCount > 0 }

func (s *serverState) isDown() bool { return s.failedPollCount >= downPollCount }

func (s *serverState) isReady() bool { return !s.isDown() && s.status != nil && s.status.Ready }

func (s *serverState) hasFailedDisk() bool { return s.status != nil && s.status.DiskError != "" }

// isHealthy reports whether the replicas on the server count as copies.
func (s *serverState) isHealthy() bool { return s.isReady() && !s.hasFailedDisk() }

// hasFailed reports whether a poll has shown that the server is down, has a failed disk, or is not ready.
func (s *serverState) hasFailed() bool { return s.isDown() || s.status != nil && !s.isHealthy() }

// isOffline reports whether the server is down, or cannot start on its disk.
func (s *serverState) isOffline() bool { return s.isDown() || !s.isReady() && s.hasFailedDisk() }

func (s *serverState) acceptsVolumes() bool {
	return s.isHealthy() && !s.Draining && !s.status.Stopping && s.status.FreeBytes > 0
}

func (s *serverState) getAvailableBytes() int64 { return s.status.FreeBytes + s.status.HeadroomBytes }

// findReplica returns nil for a replica that is sealed, caught up and undamaged. It requires s.status.
func (s *serverState) findReplica(volume clustermap.VolumeID) *storagerpc.VolumeStatus {
	index, found := slices.BinarySearchFunc(s.status.Volumes, volume, func(replica storagerpc.VolumeStatus, id clustermap.VolumeID) int {
		return cmp.Compare(replica.ID, id)
	})
	if !found {
		return nil
	}
	return &s.status.Volumes[index]
}

// isUnrepairable reports whether the server's own disk keeps its replica of volume incomplete. It requires s.status.
func (s *serverState) isUnrepairable(volume clustermap.VolumeID) bool {
	replica := s.findReplica(volume)
	return replica != nil && replica.Unrepairable
}

// hasLostRecords reports whether the server is healthy, and lacks records of volume that no other server could supply.
func (s *serverState) hasLostRecords(volume clustermap.VolumeID) bool {
	if _, isIncomplete := s.incompleteSince[volume]; !isIncomplete || !s.isHealthy() {
		return false
	}
	return s.findReplica(volume).HasLostRecords
}

// isReplicaComplete reports whether the server is healthy and has every record of volume.
func (s *serverState) isReplicaComplete(volume clustermap.VolumeID) bool {
	_, isIncomplete := s.incompleteSince[volume]
	return s.isHealthy() && !isIncomplete
}

// countsAsCopy reports whether the server is healthy and has every record of volume that a listed server can read.
func (s *serverState) countsAsCopy(volume clustermap.VolumeID) bool {
	return s.isReplicaComplete(volume) || s.isHealthy() && s.findReplica(volume).AwaitsFormerServer
}

// recordStatus stores status, unless a later one has overtaken it.
func (s *serverState) recordStatus(status *storagerpc.Status, now time.Duration) {
	if s.failedPollCount = 0; s.status != nil && status.Sequence < s.status.Sequence {
		return
	}
	var incompleteSince map[clustermap.VolumeID]time.Duration
	for _, replica := range status.Volumes {
		if replica.CaughtUp && !replica.Damaged {
			continue
		}
		since, found := s.incompleteSince[replica.ID]
		if !found || replica.Unlisted {
			since = now - replica.IncompleteFor
		}
		if incompleteSince == nil {
			incompleteSince = map[clustermap.VolumeID]time.Duration{}
		}
		incompleteSince[replica.ID] = since
	}
	s.status, s.incompleteSince = status, incompleteSince
}

// storageView is a snapshot of the storage servers that one map lists.
type storageView struct {
	now     time.Duration
	servers []*serverState // Sorted by name.
	byName  map[string]*serverState
	// usable lists the servers that accept volumes.
	usable []*serverState
	// lossAcceptedBelow is that of the map.
	lossAcceptedBelow clustermap.VolumeID
}
