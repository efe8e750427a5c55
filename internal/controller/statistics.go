package controller

import (
	"sync/atomic"

	"tenure/internal/controller/controllerrpc"
)

// Statistics is a snapshot of one process's counters. The fields from MemberCount on are gauges of
// the cluster. Those of members and shards are 0 unless Leading is set, and the others unless Planning is.
type Statistics struct {
	Leading, Planning bool
	ElectionCount     uint64
	CommitCount       uint64
	SealCount         uint64
	ReplicaMoveCount  uint64

	MemberCount            int
	UnavailableShardCount  int
	HotShardCount          int
	GatewayCount           int
	StorageServerCount     int
	DownStorageServerCount int
	OpenVolumeCount        int
	VolumeCount            int
	DegradedVolumeCount    int
	UnavailableVolumeCount int
	LostVolumeCount        int
	PendingCopyCount       int
	// Members is sorted by name.
	Members []controllerrpc.MemberStatus
	Limits  []controllerrpc.LimitUsage
}

type counters struct {
	electionCount, commitCount, sealCount, replicaMoveCount atomic.Uint64
}

// GetStatistics returns a snapshot of the counters.
func (c *Controller) GetStatistics() Statistics {
	statistics := Statistics{
		ElectionCount: c.counters.electionCount.Load(), CommitCount: c.counters.commitCount.Load(),
		SealCount: c.counters.sealCount.Load(), ReplicaMoveCount: c.counters.replicaMoveCount.Load(),
	}
	if term := c.term.Load(); term != nil {
		statistics.addOwnership(term.buildStatus())
	}
	if role := c.planning.Load(); role != nil {
		current, status := c.dependencies.Watcher.GetMap(), new(controllerrpc.Status)
		role.DescribeStorage(current, status)
		statistics.addStorage(status)
		statistics.GatewayCount = len(role.heartbeats.listGateways())
		statistics.Limits = controllerrpc.MeasureLimits(current, statistics.GatewayCount, c.runtime.GetWallTime().UnixMilli())
	}
	return statistics
}

func (s *Statistics) addOwnership(status *controllerrpc.Status) {
	s.Leading, s.MemberCount, s.Members, s.UnavailableShardCount = true, len(status.Members), status.Members, len(status.Shards)
	for _, shard := range status.Shards {
		s.HotShardCount += countIf(shard.ExtraWeight > 0)
	}
	for _, member := range status.Members {
		s.UnavailableShardCount -= member.ShardCount - member.MovingShardCount
	}
}

func (s *Statistics) addStorage(status *controllerrpc.Status) {
	volumes := status.Volumes
	s.Planning, s.StorageServerCount = true, len(status.StorageServers)
	s.OpenVolumeCount, s.VolumeCount = volumes.OpenCount, volumes.OpenCount+volumes.SealedCount+volumes.CondemnedCount
	s.DegradedVolumeCount, s.UnavailableVolumeCount = volumes.DegradedCount, volumes.UnavailableCount
	s.PendingCopyCount, s.LostVolumeCount = volumes.PendingCopyCount, volumes.LostCount
	for _, server := range status.StorageServers {
		s.DownStorageServerCount += countIf(!server.Reachable)
	}
}
