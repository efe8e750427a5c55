package collector

import (
	"fmt"
	"log/slog"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/sched"
)

// scanConcurrency is the number of shards that are scanned at once, so that their round trips overlap.
const scanConcurrency = 8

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

func (s *scanner) countShards() {
	s.runOnShards("counting a shard", func(id clustermap.ShardID) error { return s.Owner.CountShard(id, s.pauseScan) })
}

func (s *scanner) recountShards() {
	s.runOnShards("recounting a shard", func(id clustermap.ShardID) error { return s.Owner.RecountShard(id, s.pauseScan) })
}
