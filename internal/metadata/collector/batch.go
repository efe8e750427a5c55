package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// A batch is executed once it has maxBatchTaskCount tasks or maxBatchBytes to copy.
	maxBatchTaskCount = 256
	maxBatchBytes     = 4 << 20
	// taskConcurrency is high so that small pieces share appends, and decisions share commits.
	taskConcurrency = 64
	// minRelocationCostBytes is the least that a piece counts toward Options.RelocationBytesPerSecond.
	minRelocationCostBytes = 8 << 10
)

// task is the expiration of entry, or the relocation of one of its pieces.
type task struct {
	entry        metadatarpc.Entry
	isExpiration bool
	piece        object.Piece
}

// batch accumulates the tasks of one round, across shards, and executes them in parallel.
type batch struct {
	*Collector
	tasks []task
	// The cost of tasks, for the rate limits.
	relocationBytes, expirationCount int64
	// failedVolumes are skipped for the rest of the round, so that an unreadable volume does not delay the counts.
	failedVolumes map[clustermap.VolumeID]bool
}

func newBatch(collector *Collector) *batch {
	return &batch{Collector: collector, failedVolumes: map[clustermap.VolumeID]bool{}}
}

func (b *batch) appendTask(added task) {
	switch {
	case added.isExpiration:
		b.expirationCount++
	case b.failedVolumes[added.piece.Volume]:
		return
	default:
		b.relocationBytes += max(added.piece.Length, minRelocationCostBytes)
	}
	b.tasks = append(b.tasks, added)
}

func (b *batch) isFull() bool {
	return len(b.tasks) >= maxBatchTaskCount || b.relocationBytes >= maxBatchBytes
}

// executeTasks empties the batch. A task that fails is found again by the next scan.
func (b *batch) executeTasks() {
	if len(b.tasks) == 0 || b.ctx.Err() != nil {
		return
	}
	runtime := b.Endpoint.Runtime
	start := runtime.Now()
	minimumEnd := start +
		time.Duration(b.relocationBytes)*time.Second/time.Duration(b.options.RelocationBytesPerSecond) +
		time.Duration(b.expirationCount)*time.Second/time.Duration(b.options.ExpirationsPerSecond)
	if b.expirationCount > 0 {
		b.recheckExpirations()
	}
	errs := make([]error, len(b.tasks))
	err := sched.RunParallel(runtime, len(b.tasks), taskConcurrency, func(index int) error {
		if err := b.executeTask(&b.tasks[index]); !errors.Is(err, metadata.ErrEntryChanged) {
			errs[index] = err
		}
		return errs[index]
	})
	if err != nil {
		b.recordFailure(slog.LevelWarn, "relocation or expiration failed; the next scan retries it", err)
	}
	for index, executed := range b.tasks {
		if errs[index] != nil && !executed.isExpiration {
			b.failedVolumes[executed.piece.Volume] = true
		}
	}
	now := runtime.Now()
	pause := max(0, minimumEnd-now)
	if b.relocationBytes > 0 {
		pause = max(pause, b.options.computePause(now-start, b.options.RelocationDutyPercent))
	}
	b.tasks, b.relocationBytes, b.expirationCount = nil, 0, 0
	runtime.Sleep(pause)
}

// recheckExpirations drops the expirations that the latest map does not permit, since a rule may be removed during a long scan.
func (b *batch) recheckExpirations() {
	latest, err := b.Watcher.Refresh()
	if err != nil {
		b.recordFailure(slog.LevelWarn, "reading the lifecycle rules failed", err)
	}
	b.tasks = slices.DeleteFunc(b.tasks, func(pending task) bool {
		return pending.isExpiration && (err != nil || getExpiryTime(latest, &pending.entry, b.options.DayLength) > latest.ClusterTime)
	})
}

func (b *batch) executeTask(pending *task) error {
	entry := &pending.entry
	if pending.isExpiration {
		if err := b.Owner.Expire(entry); err != nil {
			return fmt.Errorf("expire bucket=%d key=%q: %w", entry.Bucket, entry.Key, err)
		}
		b.counters.expiredCount.Add(1)
		return nil
	}
	if err := b.relocatePiece(entry, pending.piece); err != nil {
		return fmt.Errorf("relocate bucket=%d key=%q from volume=%d: %w", entry.Bucket, entry.Key, pending.piece.Volume, err)
	}
	b.counters.relocatedBytes.Add(pending.piece.Length)
	return nil
}

// relocatePiece copies piece and replaces the pointer. A copy whose pointer is not committed is garbage for a later round (R17).
func (b *batch) relocatePiece(entry *metadatarpc.Entry, piece object.Piece) error {
	body, err := b.Data.Open([]object.Piece{piece}, 0, piece.Length)
	if err != nil {
		return err
	}
	// A piece that outlived its volume is unlikely to be overwritten soon, whatever its class was.
	replacement, err := b.Data.Write(body, piece.Length, clustermap.ClassStable)
	if err := errors.Join(err, body.Close()); err != nil {
		return err
	}
	return b.Owner.Relocate(entry, piece, replacement)
}
