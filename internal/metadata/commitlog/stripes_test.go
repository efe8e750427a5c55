package commitlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

const successorCount, longLogBatchCount = 5, 600

// successorSet is one successor for each shard of a long log, and the number of their gets.
type successorSet struct {
	*fixture
	processes []*simulator.Process
	readers   []*SharedReader
	peers     []rpc.Peer
	getCount  int
	// recordCount is the number of records of each shard.
	recordCount int
}

func runSuccessors(t *testing.T, test func(*successorSet)) {
	runFixture(t, 1, func(f *fixture) {
		set := &successorSet{fixture: f}
		store := &backendtest.Interceptor{Backend: f.memory, Intercept: func(_ backendtest.Call, execute func() error) error {
			set.getCount++
			return execute()
		}}
		for shard := range clustermap.ShardID(successorCount) {
			f.log.SetCheckpoint(Checkpoint{clustermap.Checkpoint{Shard: shard, Epoch: 1}, f.log.GetOpenSequence(), nil})
			process := f.StartProcess(fmt.Sprint("successor-", shard))
			set.processes, set.peers = append(set.processes, process), append(set.peers, simulator.GetDefaultPeer(process.GetName()))
			set.readers = append(set.readers, NewSharedReader(process.GetEndpoint(), store))
		}
		for range longLogBatchCount {
			set.appendRecords()
		}
		test(set)
	})
}

// appendRecords adds a batch with the next record of each shard.
func (s *successorSet) appendRecords() {
	for shard := range clustermap.ShardID(successorCount) {
		_, err := s.log.Append(shard, fmt.Append(nil, shard, s.recordCount), func(error) {})
		require.NoError(s.t, err)
	}
	s.recordCount++
	s.Sleep(10 * time.Millisecond)
}

// requireReplay seals the log, and requires that each of the first count successors reads all records of its shard.
func (s *successorSet) requireReplay(count int) {
	sealed, err := Seal(s.process, s.memory, nil, testIncarnation)
	require.NoError(s.t, err)
	require.NoError(s.t, sched.RunParallel(s.process, count, count, func(index int) error {
		shard := clustermap.ShardID(index)
		states, err := s.readers[index].ReadSealedLog(testIncarnation, sealed.End, []clustermap.ShardID{shard}, Successors{s.peers, index})
		if err != nil {
			return err
		}
		var expected [][]byte
		for number := range s.recordCount {
			expected = append(expected, fmt.Append(nil, shard, number))
		}
		require.Equal(s.t, expected, states[shard].Segments[0].Payloads)
		return nil
	}))
}

func TestSuccessorsTogetherReadEachBatchOnce(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		s.requireReplay(successorCount)
		require.InDelta(t, longLogBatchCount, s.getCount, 4*successorCount)
	})
}

// prefetchShards has each successor prefetch the shard whose ID is shardOffset above its own.
func (s *successorSet) prefetchShards(shardOffset int) {
	require.NoError(s.t, sched.RunParallel(s.process, successorCount, successorCount, func(index int) error {
		shards := []clustermap.ShardID{clustermap.ShardID((index + shardOffset) % successorCount)}
		checkpoints, err := s.readers[index].Prefetch(testIncarnation, shards, Successors{s.peers, index})
		require.Len(s.t, checkpoints, successorCount)
		return err
	}))
	s.getCount = 0
}

func TestPrefetchOfOtherShardsLeavesFewReadsAfterTheSeal(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		s.prefetchShards(1)
		s.requireReplay(successorCount)
		require.Less(t, s.getCount, 5*successorCount)
	})
}

func TestPrefetchThroughTheEndLeavesNoRead(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		s.log.Stop()
		s.Sleep(time.Second)
		s.prefetchShards(0)
		s.requireReplay(successorCount)
		require.Zero(t, s.getCount)
	})
}

func TestReplayIncludesTheRecordsAfterAPrefetch(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		s.prefetchShards(0)
		s.appendRecords()
		s.requireReplay(successorCount)
		require.Less(t, s.getCount, 5*successorCount)
	})
}

func TestSuccessorReadsTheStripesOfOneThatHasFailed(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		s.processes[successorCount-1].Pause()
		s.processes[successorCount-2].Crash()
		startedAt := s.Now()
		s.requireReplay(successorCount - 2)
		require.Less(t, s.Now()-startedAt, 750*time.Millisecond)
	})
}
