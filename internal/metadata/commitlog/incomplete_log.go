package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

// This file finds the decisions that precede a shard's checkpoint, in any log. After an accepted loss they may be all that is left of a flush (R32).

// OwnershipPeriod is what one log retains of one epoch of a shard.
type OwnershipPeriod struct {
	// checkpoints is not empty. Both lists are in the order of the log.
	checkpoints []Checkpoint
	decisions   []replayedRecord
}

// ListMissingDecisions returns, in order, the decisions that an index may lack. compareManifest compares a manifest's age with that of
// the index, and is negative for an older one. If hasGaps, the index may also lack what its own manifest covers.
func (p *OwnershipPeriod) ListMissingDecisions(compareManifest func(name string) int, hasGaps bool) (payloads [][]byte) {
	if compareManifest(p.checkpoints[len(p.checkpoints)-1].Manifest) < 0 { // They would overwrite later decisions.
		return nil
	}
	var first uint64
	for _, checkpoint := range p.checkpoints {
		if compareManifest(checkpoint.Manifest) <= 0 && !hasGaps {
			first = checkpoint.ReplayStart
		}
	}
	for _, decision := range p.decisions {
		if decision.Sequence >= first {
			payloads = append(payloads, decision.Payload)
		}
	}
	return payloads
}

// getStartedPartition returns the partition that has one permanent key for each log: its partition's name.
// So a log is found whether the map, and this partition, are older or newer than its batches.
func getStartedPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "started"}
}

// recordStart blocks until the log is in getStartedPartition, or has stopped.
func (l *Log) recordStart() {
	l.retryUntilStopped("record the start of the log", func() error {
		return l.store.Put(getStartedPartition(), l.partition.Name, envelope.Wrap(formatVersion))
	})
}

// RemainingLogs reads, at most once, every batch of every log. It keeps what concerns some shards.
type RemainingLogs struct {
	runtime sched.Runtime
	store   backend.Backend
	current *clustermap.Map
	shards  []clustermap.ShardID
	// lock guards periods, which is nil until the logs have been read.
	lock    *sched.Semaphore
	periods map[clustermap.ShardID][]*OwnershipPeriod
}

// NewRemainingLogs does not block.
func NewRemainingLogs(runtime sched.Runtime, store backend.Backend, current *clustermap.Map, shards []clustermap.ShardID) *RemainingLogs {
	return &RemainingLogs{runtime: runtime, store: store, current: current, shards: shards, lock: sched.NewSemaphore(runtime, 1)}
}

// ListPeriods returns the periods of shard in ascending order of their epochs.
func (r *RemainingLogs) ListPeriods(shard clustermap.ShardID) ([]*OwnershipPeriod, error) {
	r.lock.Acquire(1, sched.Forever)
	defer r.lock.Release(1)
	if r.periods == nil {
		logs, err := r.listLogs()
		if err != nil {
			return nil, err
		}
		periods := map[clustermap.ShardID][]*OwnershipPeriod{}
		for _, incarnation := range logs {
			if err := r.readLog(getPartition(incarnation), periods); err != nil {
				return nil, fmt.Errorf("read what remains of the log of incarnation %s: %w", incarnation, err)
			}
		}
		r.periods = periods
	}
	slices.SortFunc(r.periods[shard], func(left, right *OwnershipPeriod) int {
		return cmp.Compare(left.checkpoints[0].Epoch, right.checkpoints[0].Epoch)
	})
	return r.periods[shard], nil
}

func (r *RemainingLogs) listLogs() ([]clustermap.IncarnationID, error) {
	logs := slices.Clone(r.current.SealedLogs)
	for _, partition := range []backend.Partition{getStartedPartition(), getRetiredPartition()} { // Formats 1 to 4 have only the second.
		names, err := backend.ListAll(r.store, partition, "", "")
		if err != nil {
			return nil, fmt.Errorf("list the %s logs: %w", partition.Name, err)
		}
		for _, name := range names {
			incarnation, err := strconv.ParseUint(name, 16, 64)
			if err != nil {
				return nil, fmt.Errorf("list the %s logs: %w", partition.Name, err)
			}
			logs = append(logs, clustermap.IncarnationID(incarnation))
		}
	}
	for _, member := range r.current.Members {
		if member.PrecedesLoss {
			logs = append(logs, member.Incarnation)
		}
	}
	slices.Sort(logs)
	return slices.Compact(logs), nil
}

// readLog appends to periods. Decisions whose preceding checkpoint was truncated belong to the next one.
func (r *RemainingLogs) readLog(partition backend.Partition, periods map[clustermap.ShardID][]*OwnershipPeriod) error {
	batches, err := r.readBatches(partition)
	if err != nil {
		return err
	}
	for _, shard := range r.shards {
		period := &OwnershipPeriod{}
		for _, remaining := range batches {
			if index, isFound := findCheckpoint(remaining.Table, shard); isFound {
				if len(period.checkpoints) > 0 && period.checkpoints[0].Epoch != remaining.Table[index].Epoch {
					period = &OwnershipPeriod{}
				}
				if period.checkpoints = append(period.checkpoints, remaining.Table[index]); len(period.checkpoints) == 1 {
					periods[shard] = append(periods[shard], period)
				}
			}
			for _, decision := range remaining.records {
				if decision.shard == shard {
					period.decisions = append(period.decisions, replayedRecord{Sequence: remaining.Sequence, Shard: shard, Payload: decision.payload})
				}
			}
		}
	}
	return nil
}

// readBatches returns the batches in ascending order. One that is listed and absent is empty.
func (r *RemainingLogs) readBatches(partition backend.Partition) ([]batch, error) {
	keys, err := backend.ListAll(r.store, partition, batchPrefix, "")
	if err != nil {
		return nil, err
	}
	slices.Reverse(keys)
	batches := make([]batch, len(keys))
	return batches, sched.RunParallel(r.runtime, len(keys), replayConcurrency, func(index int) error {
		sequence, err := backend.DecodeDescending(strings.TrimPrefix(keys[index], batchPrefix))
		if err != nil {
			return err
		}
		remaining, err := readBatch(r.store, partition, sequence)
		if errors.Is(err, backend.ErrMissing) {
			return nil
		} else if err != nil {
			return err
		}
		batches[index].header = remaining.header
		for _, decision := range remaining.records {
			if slices.Contains(r.shards, decision.shard) { // The copy frees the decisions of other shards.
				batches[index].records = append(batches[index].records, record{decision.shard, slices.Clone(decision.payload)})
			}
		}
		return nil
	})
}
