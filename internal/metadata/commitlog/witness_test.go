package commitlog

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

func TestOnlyTheAnswersOfABatchWaitForItsWitnesses(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		const witnessDelay = 2 * time.Second
		process, options := s.StartProcess("owner"), GetDefaultOptions()
		options.RecordCommit = func(clustermap.IncarnationID, *clustermap.Map) bool {
			process.Sleep(witnessDelay)
			return true
		}
		options.ProtectCommit = func(incarnation clustermap.IncarnationID, current *clustermap.Map) (bool, error) {
			return options.RecordCommit(incarnation, current), nil
		}
		log := Start(t.Context(), process, backendtest.NewMemory(), testIncarnation, options, slog.New(slog.DiscardHandler))
		witnessed := log.SetCheckpoint(Checkpoint{})
		require.NoError(t, log.WaitForCommit(witnessed))
		var answers []string
		newWaiter := func(name string) Waiter {
			return func(err error) {
				require.NoError(t, err)
				answers = append(answers, name)
			}
		}
		sequence, err := log.Append(0, []byte("decision"), newWaiter("write"))
		require.NoError(t, err)
		s.Sleep(witnessDelay / 4)
		log.Confirm(sequence, newWaiter("read of the write"))
		log.Confirm(witnessed, newWaiter("read of an earlier batch"))
		s.Sleep(witnessDelay / 2)
		require.Equal(t, []string{"read of an earlier batch"}, answers)
		require.Greater(t, log.GetStatistics().CommittedSequence, sequence+2, "the lease was not renewed")
		s.Sleep(2 * witnessDelay)
		require.Equal(t, []string{"read of an earlier batch", "write", "read of the write"}, answers)
	}))
}
