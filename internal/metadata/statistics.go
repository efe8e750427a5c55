package metadata

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

const (
	// One request in samplingInterval is sampled for hot keys.
	samplingInterval = 31
	sampleCount      = 1024
	sampleRetention  = 10 * time.Second
	hotKeyCount      = 10
	// minHotKeySamples excludes the keys that were sampled by chance.
	minHotKeySamples = 3
	// failureRetention exceeds the time between two attempts of a task that keeps failing.
	failureRetention = 5 * time.Second
)

type counters struct {
	fences, writes, reads, refused, overloaded, replayed, patches, patchGroups atomic.Uint64
	latestFailure                                                              atomic.Pointer[failure]
}

type failure struct {
	message string
	err     error
	time    time.Duration
}

type sampledKey struct {
	bucket clustermap.BucketID
	key    string
}

// hotKeySampler keeps the latest sampled requests in a ring.
type hotKeySampler struct {
	mutex sync.Mutex
	keys  [sampleCount]sampledKey
	times [sampleCount]time.Duration
	next  int
}

// VisitShardLoads passes visit the number of reads and writes of each held shard at its epoch. It does not block.
func (s *Server) VisitShardLoads(visit func(shard clustermap.ShardID, epoch clustermap.Version, requestCount uint64)) {
	current := s.owner.Load()
	if current == nil {
		return
	}
	for id := range current.shards {
		if held := current.shards[id].Load(); held != nil {
			visit(held.id, held.epoch, held.requestCount.Load())
		}
	}
}

func (s *shard) countRequest(counter *atomic.Uint64, request *metadatarpc.Request) {
	s.requestCount.Add(1)
	if counter.Add(1)%samplingInterval == 0 {
		s.owner.hotKeys.recordSample(sampledKey{request.Bucket, request.Key}, s.owner.Endpoint.Runtime.Now())
	}
}

func (h *hotKeySampler) recordSample(key sampledKey, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.keys[h.next], h.times[h.next] = key, now
	h.next = (h.next + 1) % sampleCount
}

func (h *hotKeySampler) listHotKeys(now time.Duration) []metadatarpc.HotKey {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[sampledKey]int{}
	// The samples cover all of sampleRetention, unless the ring has overwritten some of that time.
	window := sampleRetention
	if oldestTime := h.times[h.next]; oldestTime != 0 {
		window = min(window, max(now-oldestTime, time.Millisecond))
	}
	for position, key := range h.keys {
		if key.bucket != 0 && now-h.times[position] <= window {
			counts[key]++
		}
	}
	var hotKeys []metadatarpc.HotKey
	for key, count := range counts {
		if count >= minHotKeySamples {
			hotKeys = append(hotKeys, metadatarpc.HotKey{Bucket: key.bucket, Key: key.key, RequestsPerSecond: float64(count*samplingInterval) / window.Seconds()})
		}
	}
	slices.SortFunc(hotKeys, func(a, b metadatarpc.HotKey) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Bucket, b.Bucket))
	})
	return hotKeys[:min(len(hotKeys), hotKeyCount)]
}

// GetStatistics returns the server's counters and gauges.
func (s *Server) GetStatistics() metadatarpc.Statistics {
	report := s.GetReport()
	statistics := metadatarpc.Statistics{
		Incarnation: report.Incarnation, MapVersion: report.MapVersion,
		FenceCount: s.counters.fences.Load(), WriteCount: s.counters.writes.Load(), ReadCount: s.counters.reads.Load(),
		RefusedCount: s.counters.refused.Load(), ReplayedCount: s.counters.replayed.Load(),
		PatchCount: s.counters.patches.Load(), PatchGroupCount: s.counters.patchGroups.Load(),
		OverloadCount: s.counters.overloaded.Load(), HotKeys: s.hotKeys.listHotKeys(s.Endpoint.Runtime.Now()),
	}
	if latest := s.counters.latestFailure.Load(); latest != nil && s.Endpoint.Runtime.Now()-latest.time < failureRetention {
		statistics.RecentFailure = latest.message + ": " + latest.err.Error()
	}
	current := s.owner.Load()
	if current == nil {
		return statistics
	}
	log := current.log.GetStatistics()
	if log.RoundErr != nil {
		statistics.RecentFailure = "the answer to a write waits: " + log.RoundErr.Error()
	}
	statistics.UnprotectedCount, statistics.WitnessRoundCount = log.UnprotectedCount, log.RoundCount
	statistics.BatchCount, statistics.LogBytes, statistics.FenceCheckCount = log.CommittedSequence, log.AppendedBytes, log.FenceCheckCount
	statistics.WaitingRequests, statistics.CommitLatency = log.WaiterCount, log.CommitLatency
	statistics.UnflushedBytes = current.getUnflushedBytes()
	for _, serving := range current.listServingShards() {
		indexStatistics := serving.index.GetStatistics()
		statistics.ServingShards++
		statistics.IndexEntries += indexStatistics.EntryCount
		statistics.IndexRuns += int64(indexStatistics.RunCount)
		statistics.IndexBytes += indexStatistics.RunBytes
	}
	return statistics
}
