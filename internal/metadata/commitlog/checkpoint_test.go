package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// TestFirstCheckpointNeedsNoTruncatedBatch adds a shard whose replay start was read before the log was truncated past it (R7).
func TestFirstCheckpointNeedsNoTruncatedBatch(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		staleSequence := f.log.GetOpenSequence()
		for range 100 {
			require.NoError(t, f.commitCheckpoint("later"))
		}
		f.Sleep(time.Minute)
		require.NoError(t, f.log.WaitForCommit(f.log.SetCheckpoint(Checkpoint{Checkpoint: clustermap.Checkpoint{Shard: 1, Epoch: 2, Manifest: "opened"}, ReplayStart: staleSequence})))
		sealed, err := Seal(f.process, f.memory, nil, testIncarnation)
		require.NoError(t, err)
		states, err := ReadSealedLog(f.process, f.memory, testIncarnation, sealed.End, []clustermap.ShardID{1})
		require.NoError(t, err)
		require.Equal(t, "opened", states[1].Manifest)
	})
}
