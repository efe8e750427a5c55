package collector

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/sched"
)

// scanConcurrency is the number of shards that are scanned at once, so that their round trips overlap.
const scanConcurrency = 8

// openingPollInterval is the time between checks for new shards while one is opening.
const openingPollInterval = 50 * time.Millisecond

// scanner runs the scans of one metadata server's shards within one limit on their rate.
type scanner struct {
	*environment
	throttle *sched.Throttle
}

func newScanner(shared *environment) *scanner {
	return &scanner{shared, sched.NewThrottle(shared.Endpoint.Runtime, shared.options.ScannedEntriesPerSecond)}
}

// runOnShards calls task for each shard. A later round repeats a task that fails.
func (s *scanner) runOnShards(description string, task func(clustermap.ShardID) error) {
	shards := s.Owner.ListShards()
	_ = sched.RunParallel(s.Endpoint.Runtime, len(shards), scanConcurrency, func(index int) error {
		if err := task(shards[index].ID); err != nil && !metadata.IsShardUnavailable(err) {
			s.recordFailure(slog.LevelInfo, description+" failed", fmt.Errorf("shard=%d: %w", shards[index].ID, err))
		}
		return nil
	})
}

func (s *scanner) pauseScan(entryCount int) error {
	if entryCount > 0 {
		s.counters.scannedEntryCount.Add(int64(entryCount))
		s.throttle.WaitForBytes(int64(entryCount))
	}
	return s.ctx.Err()
}

// startCounts counts each shard as soon as it is served, and then notifies wakeReporter. A new controller has no totals until every shard is reported.
func (s *scanner) startCounts(wakeReporter sched.Signal) {
	runtime := s.Endpoint.Runtime
	wake := runtime.NewSignal()
	s.Watcher.Subscribe(wake.Notify)
	runtime.Go(func() {
		var counted []metadata.ShardStatus
		for retryAt := runtime.Now(); s.ctx.Err() == nil; {
			shards := s.Owner.ListShards()
			if isChanged := !slices.Equal(shards, counted); isChanged || runtime.Now() >= retryAt {
				if s.countShards(); isChanged {
					wakeReporter.Notify()
				}
				counted, retryAt = shards, runtime.Now()+s.options.getBucketInterval()
			}
			timeout := max(0, retryAt-runtime.Now())
			if s.hasOtherShards(counted) {
				timeout = min(timeout, openingPollInterval)
			}
			wake.Wait(timeout)
		}
	})
}

// hasOtherShards reports whether the map gives this server other shards or epochs than those in served.
func (s *scanner) hasOtherShards(served []metadata.ShardStatus) bool {
	current := s.Watcher.GetMap()
	if current == nil {
		return false
	}
	isLocal := map[clustermap.IncarnationID]bool{}
	for _, member := range current.Members {
		isLocal[member.Incarnation] = member.Name == s.Name
	}
	var assigned []metadata.ShardStatus
	for index := range current.Shards {
		if shard := &current.Shards[index]; isLocal[shard.Owner] {
			assigned = append(assigned, metadata.ShardStatus{ID: clustermap.ShardID(index), Epoch: shard.Epoch})
		}
	}
	return !slices.Equal(assigned, served)
}

func (s *scanner) countShards() {
	s.runOnShards("counting a shard", func(id clustermap.ShardID) error { return s.Owner.CountShard(id, s.pauseScan) })
}

func (s *scanner) recountShards() {
	s.runOnShards("recounting a shard", func(id clustermap.ShardID) error { return s.Owner.RecountShard(id, s.pauseScan) })
}
