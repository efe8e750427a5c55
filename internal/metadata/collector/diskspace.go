package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/storagerpc"
)

// This file measures the space into which caches may grow. See journal/full-cache-disks.md.

const (
	// cacheSlackDivisor is the ratio of the space for clients to the part of it that caches leave free. Half of that part can become
	// the headroom for condemned volumes. The rest covers the delay until eviction frees a volume, and the differences between servers.
	cacheSlackDivisor = 8
	// repairSlackDivisor limits the space that caches free ahead of the copies of unusable servers, since those may only be restarting.
	repairSlackDivisor = 12
	// relocationSlackDivisor limits the space that relocation may take temporarily before caches make room for it.
	relocationSlackDivisor = 2 * cacheSlackDivisor
	// maxRestartDuration is how long a silent server is expected to return with its free space.
	maxRestartDuration = time.Minute
	// maxMovePause is how long after volumeTracker.movedAt the controller is expected to move another replica.
	maxMovePause = 30 * time.Second
)

// diskSurplus is one measurement of the space into which caches may grow. Its sizes cover all copies, and are negative if caches must shrink.
// Eviction cannot be undone, so a cache grows only into certainBytes, and shrinks only if even expectedBytes is negative.
type diskSurplus struct {
	// certainBytes needs no relocation, no rebalancing and no silent server. expectedBytes is at least as high, and follows those.
	certainBytes, expectedBytes int64
	// drainBytes is what drains have yet to move. Neither of the other sizes covers it.
	drainBytes int64
	// relocationSlackBytes is the most of relocation's temporary space that expectedBytes counts as free.
	relocationSlackBytes int64
	// countedAt and mapVersion are those of the counts, so the sizes lack what was evicted since.
	countedAt  clustermap.ClusterTime
	mapVersion clustermap.Version
}

// serverSpace is the space for clients that one storage server has reported.
type serverSpace struct {
	freeBytes int64
	// clientBytes is too low while the server loads its replicas.
	clientBytes int64
	// isReceiving is set while the server fetches a replica.
	isReceiving bool
}

func newServerSpace(status *storagerpc.Status) serverSpace {
	return serverSpace{freeBytes: status.FreeBytes, clientBytes: status.UsedBytes + status.FreeBytes + status.RefillBytes, isReceiving: status.RefillBytes > 0}
}

// garbageTotals is the space that collection is about to free, in all copies.
type garbageTotals struct {
	// emptyBytes has, for each server, the volumes that need no relocation. headroomBytes has what the condemned ones add to its headroom.
	emptyBytes, headroomBytes map[string]int64
	// relocatingBytes is the sum of getRelocatingBytes over the condemned volumes.
	relocatingBytes int64
	// evictedBytes is what eviction has left in volumes that other buckets keep alive.
	evictedBytes int64
}

// sumGarbage counts no volume in deferred as empty, since the plan leaves those although they have enough garbage.
func sumGarbage(tracker *volumeTracker, deferred []candidate) garbageTotals {
	isDeferred := newVolumeSet(deferred)
	totals := garbageTotals{emptyBytes: map[string]int64{}, headroomBytes: map[string]int64{}}
	for id := range tracker.watched {
		observed := tracker.activity[id]
		usage, volume := observed.indexed, observed.indexed.volume
		isCondemned, allCopiesBytes := volume.State == clustermap.VolumeCondemned, usage.storedBytes*int64(len(volume.Replicas))
		switch {
		case usage.liveBytes == 0 && (isCondemned || volume.State == clustermap.VolumeSealed && volume.StateSince <= tracker.counts.countedAt && !isDeferred[id]):
			for _, replica := range volume.Replicas {
				if totals.emptyBytes[replica.Server] += usage.storedBytes; isCondemned {
					totals.headroomBytes[replica.Server] += usage.storedBytes
				}
			}
		case isCondemned && !volume.Lost:
			totals.relocatingBytes += usage.getRelocatingBytes()
		case observed.isLeftByCaches():
			totals.evictedBytes += int64(float64(allCopiesBytes) * (1 - min(1, float64(usage.liveBytes)/float64(max(observed.peakLiveBytes, 1)))))
		}
	}
	return totals
}

// measureSurplus reads only the servers that can get a volume, so an outage does not look like full disks. It returns nil unless they span two hosts.
func measureSurplus(tracker *volumeTracker, space storageSpace, garbage garbageTotals) *diskSurplus {
	var storedBytes, pooledBytes int64
	var leaving []*clustermap.StorageServer
	hostBytes, hostClientBytes := map[string]int64{}, map[string]int64{}
	isMoving := tracker.current.ClusterTime < tracker.movedAt.Add(maxMovePause)
	for index := range tracker.current.StorageServers {
		server := &tracker.current.StorageServers[index]
		reported, isUsable := space.servers[server.Name]
		if !isUsable || server.Draining {
			leaving = append(leaving, server)
			continue
		}
		// The map's volumes stand for the used space, since a server takes minutes to delete a large one.
		freeBytes := max(reported.freeBytes, reported.clientBytes-tracker.serverBytes[server.Name])
		freeBytes += garbage.emptyBytes[server.Name] + garbage.headroomBytes[server.Name]
		hostBytes[server.Host], pooledBytes = hostBytes[server.Host]+freeBytes, pooledBytes+freeBytes
		usedBytes := tracker.serverBytes[server.Name] - garbage.emptyBytes[server.Name]
		hostClientBytes[server.Host], storedBytes = hostClientBytes[server.Host]+usedBytes+freeBytes, storedBytes+usedBytes
		isMoving = isMoving || reported.isReceiving
	}
	if len(hostBytes) < clustermap.MinReplicaCount {
		return nil
	}
	var repairBytes, drainBytes int64
	for _, server := range leaving {
		movedBytes := tracker.serverBytes[server.Name] - garbage.emptyBytes[server.Name]
		if len(hostBytes) < clustermap.MaxReplicaCount {
			movedBytes = max(0, movedBytes-tracker.thirdCopyBytes[server.Name])
		}
		if server.Draining {
			drainBytes += movedBytes
		} else {
			repairBytes += movedBytes
		}
	}
	// A repair takes its space within seconds, so the caches make room during the repair delay.
	subtractSlack := func(freeBytes int64) int64 {
		clientBytes := storedBytes + freeBytes
		return freeBytes - clientBytes/cacheSlackDivisor - min(repairBytes, clientBytes/repairSlackDivisor)
	}
	usableBytes := sumUsableBytes(hostBytes)
	surplus := &diskSurplus{certainBytes: subtractSlack(usableBytes), drainBytes: drainBytes}
	surplus.countedAt, surplus.mapVersion = tracker.counts.countedAt, tracker.counts.mapVersion
	if slices.ContainsFunc(leaving, func(server *clustermap.StorageServer) bool {
		return mayBeRestarting(server, tracker.current.ClusterTime)
	}) {
		usableBytes = pooledBytes
	} else if isMoving { // A move writes a single copy, and rebalancing follows it. So only the hosts' sizes limit the use of an empty host.
		usableBytes = max(usableBytes, sumUsableBytes(hostClientBytes)-storedBytes)
	}
	surplus.relocationSlackBytes = (storedBytes + usableBytes) / relocationSlackDivisor
	surplus.expectedBytes = subtractSlack(usableBytes) + garbage.evictedBytes + min(garbage.relocatingBytes, surplus.relocationSlackBytes)
	return surplus
}

// sumUsableBytes returns the part of hostBytes that bodies can fill. Their copies need different hosts, so one host can use no more than all others together.
func sumUsableBytes(hostBytes map[string]int64) int64 {
	var totalBytes, maxBytes int64
	for _, byteCount := range hostBytes {
		totalBytes, maxBytes = totalBytes+byteCount, max(maxBytes, byteCount)
	}
	return min(totalBytes, 2*(totalBytes-maxBytes))
}

// mayBeRestarting requires a server that can get no volume now.
func mayBeRestarting(server *clustermap.StorageServer, now clustermap.ClusterTime) bool {
	return !server.Draining && !server.Lost && (!server.Failed || now < server.FailedChangedAt.Add(maxRestartDuration-server.Downtime))
}
