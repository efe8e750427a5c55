package commitlog

import (
	"cmp"
	"fmt"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	maxListAttempts = 8
	// tailReadConcurrency exceeds the usual number of uncommitted batches, so that one round trip finds the gap.
	tailReadConcurrency = 4
)

// SealResult describes a sealed log. It counts only once a committed map records it.
type SealResult struct {
	// End is the last batch to replay. Every committed batch is at or below it.
	End uint64
	// Checkpoints lists the shards that the log through End holds.
	Checkpoints []clustermap.Checkpoint
}

// seal is one attempt to end the log of incarnation.
type seal struct {
	runtime     sched.Runtime
	store       backend.Backend
	witnesses   *logwitness.Client
	incarnation clustermap.IncarnationID
	// precedesLoss means that an operator has given up what the backend and the witnesses that answer lack (R32).
	precedesLoss bool
}

// Seal fences incarnation and finds the end of its log, by steps (a) to (d) of R9. witnesses is nil if no log is copied.
func Seal(runtime sched.Runtime, store backend.Backend, witnesses *logwitness.Client, incarnation clustermap.IncarnationID) (SealResult, error) {
	return (&seal{runtime: runtime, store: store, witnesses: witnesses, incarnation: incarnation}).run()
}

func (s *seal) run() (SealResult, error) {
	result, err := s.fenceAndFindEnd()
	if err != nil {
		return SealResult{}, fmt.Errorf("seal log of incarnation %s: %w", s.incarnation, err)
	}
	return result, nil
}

func (s *seal) fenceAndFindEnd() (SealResult, error) {
	if err := s.store.Put(getPartition(s.incarnation), fenceKey, envelope.Wrap(formatVersion)); err != nil {
		return SealResult{}, err
	}
	highest, err := readHighestHeader(s.store, s.incarnation)
	if err != nil {
		return SealResult{}, err
	}
	result, walkErr := s.findEnd(highest.Committed) // A copy may supply a batch that it misses.
	if s.witnesses == nil {
		return result, walkErr
	}
	if hasSameBoots, err := s.protectEnd(highest); err != nil || hasSameBoots || len(highest.Witnesses) == 0 {
		return result, cmp.Or(err, walkErr)
	}
	if err := s.restoreCopies(highest); err != nil {
		return SealResult{}, err
	}
	if highest, err = readHighestHeader(s.store, s.incarnation); err != nil {
		return SealResult{}, err
	}
	if result, err = s.findEnd(highest.Committed); err == nil {
		_, err = s.protectEnd(highest)
	}
	return result, err
}

// findEnd walks the batches after committed, and puts them again.
func (s *seal) findEnd(committed uint64) (SealResult, error) {
	runtime, store, partition := s.runtime, s.store, getPartition(s.incarnation)
	tail, err := readTail(runtime, store, partition, committed)
	result := SealResult{End: committed + uint64(len(tail))}
	if err != nil || result.End == 0 {
		return result, err
	}
	var table []Checkpoint
	err = sched.RunParallel(runtime, len(tail)+1, len(tail)+1, func(index int) (err error) {
		if index < len(tail) { // A walked batch may be on one replica only, where a later read could miss it.
			return store.Put(partition, getBatchKey(committed+uint64(index)+1), tail[index])
		}
		table, err = readTable(result.End, func(sequence uint64) (*batch, error) {
			if sequence > committed {
				return decodeBatch(sequence, tail[sequence-committed-1])
			}
			return readBatch(store, partition, sequence)
		})
		return err
	})
	result.Checkpoints = listCheckpoints(table)
	return result, err
}

func listCheckpoints(table []Checkpoint) (checkpoints []clustermap.Checkpoint) {
	for _, checkpoint := range table {
		checkpoints = append(checkpoints, checkpoint.Checkpoint)
	}
	return checkpoints
}

// readTail returns the values of the batches after committed, up to the first gap.
func readTail(runtime sched.Runtime, store backend.Backend, partition backend.Partition, committed uint64) (tail [][]byte, err error) {
	for {
		var values [tailReadConcurrency][]byte
		var isFound [tailReadConcurrency]bool
		err := sched.RunParallel(runtime, len(values), len(values), func(index int) (err error) {
			values[index], isFound[index], err = store.Get(partition, getBatchKey(committed+uint64(len(tail)+index)+1), backend.GetOptions{})
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, value := range values {
			if !isFound[index] {
				return tail, nil
			}
			tail = append(tail, value)
		}
	}
}

// readHighestHeader returns the header of the highest batch, which is zero for an empty log.
func readHighestHeader(store backend.Backend, incarnation clustermap.IncarnationID) (*header, error) {
	for range maxListAttempts {
		highest, err := GetHighestSequence(store, incarnation)
		if err != nil || highest == 0 {
			return &header{}, err
		}
		value, found, err := store.Get(getPartition(incarnation), getBatchKey(highest), backend.GetOptions{})
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		highestBatch, err := decodeBatch(highest, value)
		if err != nil {
			return nil, err
		}
		return &highestBatch.header, nil
	}
	return nil, fmt.Errorf("the highest listed batch read absent %d times: %w", maxListAttempts, backend.ErrMissing)
}

// GetHighestSequence returns the highest batch that a list of the log shows, or
// 0 if it shows none. It increases while the incarnation renews its lease.
func GetHighestSequence(store backend.Backend, incarnation clustermap.IncarnationID) (uint64, error) {
	keys, err := store.List(getPartition(incarnation), batchPrefix, "", 1)
	if err != nil || len(keys) == 0 {
		return 0, err
	}
	return backend.DecodeDescending(strings.TrimPrefix(keys[0], batchPrefix))
}

// IsFenced reports whether a seal of incarnation has put its fence.
func IsFenced(store backend.Backend, incarnation clustermap.IncarnationID) (bool, error) {
	return isFenced(store, getPartition(incarnation))
}

func isFenced(store backend.Backend, partition backend.Partition) (bool, error) {
	_, fenced, err := store.Get(partition, fenceKey, backend.GetOptions{})
	return fenced, err
}
