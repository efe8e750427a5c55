package commitlog

import (
	"fmt"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	truncationInterval = time.Second
	// sweepInterval separates the lists that find truncated batches which have returned.
	sweepInterval = 10 * time.Second
	// retiredLogPageSize is the number of retired logs that one call of CollectNextPage lists.
	retiredLogPageSize = 16
)

// startTruncation deletes the batches below the ReplayStart of a committed batch (R7).
func (l *Log) startTruncation() {
	next, sweptAt := uint64(1), l.runtime.Now()
	sched.RunPeriodically(l.ctx, l.runtime, truncationInterval, func() {
		l.mutex.Lock()
		limit := l.committedReplayStart
		l.mutex.Unlock()
		if l.runtime.Now()-sweptAt >= sweepInterval {
			sweptAt = l.runtime.Now()
			// Keys descend by sequence, so those after the key of next are the ones already truncated.
			if err := backend.DeleteAll(l.store, l.partition, batchPrefix, getBatchKey(next)); err != nil {
				l.logger.Warn("sweep of truncated batches failed", "sequence", next, "error", err)
			}
		}
		for next < limit && l.ctx.Err() == nil {
			keys := make([]string, min(limit-next, backend.DeletionChunkSize))
			for index := range keys {
				keys[index] = getBatchKey(next + uint64(index))
			}
			if err := l.store.Delete(l.partition, keys...); err != nil {
				l.logger.Warn("log truncation failed", "sequence", next, "error", err)
				return
			}
			next += uint64(len(keys))
		}
	})
}

// getRetiredPartition returns the partition that has one permanent key for each retired log: its partition's name.
func getRetiredPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "retired"}
}

// RetireLog deletes the batches of a sealed log that no shard of a published map
// needs, and records the log for RetiredLogCollector. No later map needs it.
func RetireLog(store backend.Backend, incarnation clustermap.IncarnationID) error {
	name := getPartition(incarnation).Name
	if err := store.Put(getRetiredPartition(), name, envelope.Wrap(formatVersion)); err != nil {
		return fmt.Errorf("record the retired log of incarnation %s: %w", incarnation, err)
	}
	return deleteBatches(store, name)
}

// deleteBatches deletes every batch in the log partition with the given name. The fence stays (R6).
func deleteBatches(store backend.Backend, name string) error {
	return backend.DeleteAll(store, backend.Partition{Class: backend.ClassLog, Name: name}, batchPrefix, "")
}

// RetiredLogCollector deletes the batches that appear in retired logs: the late puts of a
// paused incarnation, and those that a backend server's old disk brings back.
type RetiredLogCollector struct {
	store backend.Backend
	// cursor is the name after which the next page starts.
	cursor string
}

// NewRetiredLogCollector returns a RetiredLogCollector that starts at a random log, so that short-lived ones together cover all logs.
func NewRetiredLogCollector(runtime sched.Runtime, store backend.Backend) *RetiredLogCollector {
	return &RetiredLogCollector{store: store, cursor: getPartition(clustermap.IncarnationID(runtime.Random())).Name}
}

// CollectNextPage empties the next retiredLogPageSize retired logs. After the last log, the next call starts at the first.
func (s *RetiredLogCollector) CollectNextPage() error {
	names, err := s.store.List(getRetiredPartition(), "", s.cursor, retiredLogPageSize)
	if err != nil {
		return fmt.Errorf("list the retired logs after %q: %w", s.cursor, err)
	}
	for _, name := range names {
		// The cursor advances first, so that an unavailable log does not block the others.
		s.cursor = name
		if err := deleteBatches(s.store, name); err != nil {
			return err
		}
	}
	if len(names) < retiredLogPageSize {
		s.cursor = ""
	}
	return nil
}
