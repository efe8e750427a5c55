package commitlog

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// replayConcurrency is the number of stripes that one replay reads at a time, from the backend or from other successors.
const replayConcurrency = 16

// ShardState is a shard's last checkpoint in a sealed log, and the decisions to apply to its manifest.
type ShardState struct {
	clustermap.Checkpoint
	// Segments has one element for each log that holds such a decision, oldest first.
	Segments []Segment
}

// Segment holds a shard's decisions in one Range, in order.
type Segment struct {
	Range
	Payloads [][]byte
}

// ReadSealedLog returns the state of each of shards in the log of incarnation through end (R10).
func ReadSealedLog(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID) (map[clustermap.ShardID]*ShardState, error) {
	return replayLog(runtime, store, incarnation, end, shards, func(request *stripeRequest) (*stripeReply, error) {
		return newCachedStripe(runtime).readRecords(runtime, store, request, sched.NewSemaphore(runtime, 1))
	})
}

func replayLog(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID,
	readRecords func(*stripeRequest) (*stripeReply, error),
) (map[clustermap.ShardID]*ShardState, error) {
	table, err := readTable(end, func(sequence uint64) (*batch, error) { return readBatch(store, getPartition(incarnation), sequence) })
	if err != nil {
		return nil, err
	}
	return replayTable(runtime, table, incarnation, end, shards, readRecords)
}

// replayTable is replayLog from the checkpoints in table.
func replayTable(runtime sched.Runtime, table []Checkpoint, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID,
	readRecords func(*stripeRequest) (*stripeReply, error),
) (map[clustermap.ShardID]*ShardState, error) {
	states := make(map[clustermap.ShardID]*ShardState, len(shards))
	var logs []Range // For each log, the union of the shards' ranges.
	for _, shard := range shards {
		index, found := findCheckpoint(table, shard)
		if !found {
			return nil, fmt.Errorf("log of incarnation %s through %d has no checkpoint of shard %d: %w", incarnation, end, shard, backend.ErrMissing)
		}
		state := &ShardState{Checkpoint: table[index].Checkpoint}
		for _, batches := range slices.Concat(table[index].Inherited, []Range{{incarnation, table[index].ReplayStart, end}}) {
			state.Segments, logs = append(state.Segments, Segment{Range: batches}), mergeRange(logs, batches)
		}
		states[shard] = state
	}
	var requests []stripeRequest
	for _, batches := range logs {
		requests = append(requests, listStripes(batches, slices.Sorted(slices.Values(shards)))...)
	}
	replies := make([]*stripeReply, len(requests))
	err := sched.RunParallel(runtime, len(requests), replayConcurrency, func(index int) (err error) {
		replies[index], err = readRecords(&requests[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, reply := range replies {
		for _, decision := range reply.Records {
			if state := states[decision.Shard]; state != nil {
				state.addDecision(requests[index].Incarnation, decision)
			}
		}
	}
	for _, state := range states {
		state.Segments = slices.DeleteFunc(state.Segments, func(segment Segment) bool { return len(segment.Payloads) == 0 })
	}
	return states, nil
}

// mergeRange widens the element of logs that has the incarnation of added, or appends added. A sealed log has only one end.
func mergeRange(logs []Range, added Range) []Range {
	index := slices.IndexFunc(logs, func(batches Range) bool { return batches.Incarnation == added.Incarnation })
	if index < 0 {
		return append(logs, added)
	}
	logs[index].First = min(logs[index].First, added.First)
	return logs
}

// addDecision ignores a decision of the log of incarnation that is in none of the shard's ranges.
func (s *ShardState) addDecision(incarnation clustermap.IncarnationID, decision replayedRecord) {
	for index := range s.Segments {
		if segment := &s.Segments[index]; segment.Incarnation == incarnation && decision.Sequence >= segment.First {
			segment.Payloads = append(segment.Payloads, decision.Payload)
		}
	}
}

// readTable returns the checkpoints in effect at batch sequence.
func readTable(sequence uint64, getBatch func(sequence uint64) (*batch, error)) ([]Checkpoint, error) {
	carrier, err := getBatch(sequence)
	if err == nil && carrier.TableSequence != 0 && carrier.TableSequence != sequence {
		carrier, err = getBatch(carrier.TableSequence)
	}
	if err != nil {
		return nil, err
	}
	return carrier.Table, nil
}

func readBatch(store backend.Backend, partition backend.Partition, sequence uint64) (*batch, error) {
	value, err := backend.GetReferenced(store, partition, getBatchKey(sequence), false)
	if err != nil {
		return nil, err
	}
	return decodeBatch(sequence, value)
}
