package controller

import (
	"sync/atomic"

	"tenure/internal/controller/controllerrpc"
)

// Statistics is a snapshot of one process's counters. The fields from
// MemberCount on are gauges of the cluster, and are 0 unless Leading is set.
type Statistics struct {
	Leading          bool
	ElectionCount    uint64
	CommitCount      uint64
	SealCount        uint64
	ReplicaMoveCount uint64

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
	term := c.term.Load()
	if term == nil {
		return statistics
	}
	status := term.buildStatus()
	volumes := status.Volumes
	statistics.Leading, statistics.MemberCount = true, len(status.Members)
	statistics.GatewayCount, statistics.StorageServerCount = len(status.Gateways), len(status.StorageServers)
	statistics.OpenVolumeCount, statistics.VolumeCount = volumes.OpenCount, volumes.OpenCount+volumes.SealedCount+volumes.CondemnedCount
	statistics.DegradedVolumeCount, statistics.UnavailableVolumeCount = volumes.DegradedCount, volumes.UnavailableCount
	statistics.PendingCopyCount, statistics.LostVolumeCount = volumes.PendingCopyCount, volumes.LostCount
	statistics.UnavailableShardCount = len(status.Shards)
	statistics.Members, statistics.Limits = status.Members, status.Limits
	for _, shard := range status.Shards {
		statistics.HotShardCount += countIf(shard.ExtraWeight > 0)
	}
	for _, member := range status.Members {
		statistics.UnavailableShardCount -= member.ShardCount - member.MovingShardCount
	}
	for _, server := range status.StorageServers {
		if !server.Reachable {
			statistics.DownStorageServerCount++
		}
	}
	return statistics
}
