package commitlog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// Shard 0 moves from log 2 to log 1 and back. The first checkpoint of log 2 was truncated.
func TestRemainingLogsGiveTheDecisionsAfterAManifestInOrder(t *testing.T) {
	t.Parallel()
	store := backendtest.NewMemory()
	for _, stored := range []struct {
		incarnation           clustermap.IncarnationID
		sequence, replayStart uint64
		epoch                 clustermap.Version
		manifest, payload     string
	}{
		{2, 5, 0, 0, "", "a"}, {2, 6, 6, 1, "m2", "b"}, {2, 7, NoReplay, 1, "m3", ""},
		{1, 1, 1, 2, "m3", ""}, {1, 2, 0, 0, "", "c"}, {1, 3, NoReplay, 2, "m4", ""},
		{2, 8, 8, 3, "m4", ""}, {2, 9, 0, 0, "", "d"},
	} {
		batchHeader, records := &header{Sequence: stored.sequence}, appendRecord(nil, 1, []byte("other shard"))
		if stored.epoch != 0 {
			batchHeader.Table = []Checkpoint{{Checkpoint: clustermap.Checkpoint{Epoch: stored.epoch, Manifest: stored.manifest}, ReplayStart: stored.replayStart}}
		}
		if stored.payload != "" {
			records = appendRecord(records, 0, []byte(stored.payload))
		}
		partition := getPartition(stored.incarnation)
		require.NoError(t, store.Put(partition, getBatchKey(stored.sequence), encodeBatch(batchHeader, records)))
		require.NoError(t, store.Put(getStartedPartition(), partition.Name, nil))
	}
	periods, err := NewRemainingLogs(sched.NewSystem(), store, &clustermap.Map{}, []clustermap.ShardID{0}).ListPeriods(0)
	require.NoError(t, err)
	for _, test := range []struct {
		manifest string
		hasGaps  bool
		expected string
	}{{"m1", false, "abcd"}, {"m2", false, "bcd"}, {"m3", false, "cd"}, {"m3", true, "abcd"}, {"m4", false, "d"}, {"m4", true, "cd"}, {"m5", true, ""}} {
		var payloads [][]byte
		for _, period := range periods {
			payloads = append(payloads, period.ListMissingDecisions(func(name string) int { return strings.Compare(name, test.manifest) }, test.hasGaps)...)
		}
		require.Equal(t, test.expected, string(bytes.Join(payloads, nil)), "%+v", test)
	}
}
