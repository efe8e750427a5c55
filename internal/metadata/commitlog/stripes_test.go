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
		for number := range longLogBatchCount {
			for shard := range clustermap.ShardID(successorCount) {
				_, err := f.log.Append(shard, fmt.Append(nil, shard, number), func(error) {})
				require.NoError(t, err)
			}
			f.Sleep(10 * time.Millisecond)
		}
		test(set)
	})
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
		for number := range longLogBatchCount {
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

func TestPrefetchLeavesFewReadsAfterTheSeal(t *testing.T) {
	runSuccessors(t, func(s *successorSet) {
		for index, reader := range s.readers {
			reader.StartPrefetch(testIncarnation, Successors{s.peers, index})
		}
		s.Sleep(time.Second)
		s.getCount = 0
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
