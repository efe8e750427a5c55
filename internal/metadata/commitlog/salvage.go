package commitlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/platform/sched"
)

// This file reads a log that precedes an accepted loss, and may therefore lack any batch (R32).

// SealIncompleteLog is Seal, except that it awaits no witness, and that a log which lacks a committed batch ends at its highest one.
func SealIncompleteLog(runtime sched.Runtime, store backend.Backend, witnesses *logwitness.Client, incarnation clustermap.IncarnationID) (SealResult, error) {
	result, err := (&seal{runtime: runtime, store: store, witnesses: witnesses, incarnation: incarnation, precedesLoss: true}).run()
	if !errors.Is(err, backend.ErrMissing) {
		return result, err
	}
	end, err := GetHighestSequence(store, incarnation)
	if err != nil {
		return SealResult{}, err
	}
	table, err := findLastTable(store, incarnation, end)
	return SealResult{End: end, Checkpoints: listCheckpoints(table)}, err
}

// ReadIncompleteLog is ReadSealedLog over the batches that remain. It omits each shard of which they hold no checkpoint.
func ReadIncompleteLog(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID) (map[clustermap.ShardID]*ShardState, error) {
	table, err := findLastTable(store, incarnation, end)
	if err != nil {
		return nil, err
	}
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard clustermap.ShardID) bool {
		_, isFound := findCheckpoint(table, shard)
		return !isFound
	})
	return replayTable(runtime, table, incarnation, end, shards, func(request *stripeRequest) (*stripeReply, error) {
		reply := &stripeReply{}
		for sequence := request.First; sequence <= request.Last; sequence++ {
			remaining, err := readBatch(store, getPartition(request.Incarnation), sequence)
			if errors.Is(err, backend.ErrMissing) {
				continue
			} else if err != nil {
				return nil, err
			}
			for _, decision := range remaining.records {
				reply.Records = append(reply.Records, replayedRecord{Sequence: sequence, Shard: decision.shard, Payload: decision.payload})
			}
		}
		return reply, nil
	})
}

// findLastTable returns the last table of checkpoints that remains in the batches through end, or nil.
func findLastTable(store backend.Backend, incarnation clustermap.IncarnationID, end uint64) ([]Checkpoint, error) {
	partition := getPartition(incarnation)
	keys, err := backend.ListAll(store, partition, batchPrefix, getBatchKey(end+1))
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		sequence, err := backend.DecodeDescending(strings.TrimPrefix(key, batchPrefix))
		if err != nil {
			return nil, fmt.Errorf("list the log of incarnation %s: %w", incarnation, err)
		}
		table, err := readTable(sequence, func(sequence uint64) (*batch, error) { return readBatch(store, partition, sequence) })
		if !errors.Is(err, backend.ErrMissing) {
			return table, err
		}
	}
	return nil, nil
}
