package commitlog

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// replayConcurrency is the number of stripes that one replay reads at a time, from the backend or from other successors.
const replayConcurrency = 8

// ShardState is a shard's last checkpoint in a sealed log, and the decisions to apply to it, in order.
type ShardState struct {
	Checkpoint
	Payloads [][]byte
}

// ReadSealedLog returns the state of each of shards in the log of incarnation through end (R10).
func ReadSealedLog(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID) (map[clustermap.ShardID]*ShardState, error) {
	return replayLog(runtime, store, incarnation, end, shards, func(request *stripeRequest) (*stripeReply, error) {
		return newCachedStripe(runtime).readRecords(runtime, store, request)
	})
}

func replayLog(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID,
	readRecords func(*stripeRequest) (*stripeReply, error),
) (map[clustermap.ShardID]*ShardState, error) {
	table, err := readTable(store, getPartition(incarnation), end)
	if err != nil {
		return nil, err
	}
	states := make(map[clustermap.ShardID]*ShardState, len(shards))
	first := end + 1
	for _, shard := range shards {
		index := slices.IndexFunc(table, func(checkpoint Checkpoint) bool { return checkpoint.Shard == shard })
		if index < 0 {
			return nil, fmt.Errorf("log of incarnation %s through %d has no checkpoint of shard %d: %w", incarnation, end, shard, backend.ErrMissing)
		}
		states[shard] = &ShardState{Checkpoint: table[index]}
		first = min(first, table[index].ReplayStart)
	}
	requests := listStripes(incarnation, first, end, slices.Sorted(slices.Values(shards)))
	replies := make([]*stripeReply, len(requests))
	err = sched.RunParallel(runtime, len(requests), replayConcurrency, func(index int) (err error) {
		replies[index], err = readRecords(&requests[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, reply := range replies {
		for _, decision := range reply.Records {
			if state := states[decision.Shard]; state != nil && decision.Sequence >= state.ReplayStart {
				state.Payloads = append(state.Payloads, decision.Payload)
			}
		}
	}
	return states, nil
}

// readTable returns the checkpoints in effect at batch sequence.
func readTable(store backend.Backend, partition backend.Partition, sequence uint64) ([]Checkpoint, error) {
	carrier, err := readBatch(store, partition, sequence)
	if err == nil && carrier.TableSequence != 0 && carrier.TableSequence != sequence {
		carrier, err = readBatch(store, partition, carrier.TableSequence)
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
