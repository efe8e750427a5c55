package commitlog

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// The data directories of the fixtures hold no checkpoint that inherits, since one lasts only until its shard's flush.
func TestStoredBatchWithAnInheritingCheckpoint(t *testing.T) {
	const stored = "019507060507919383a5536861726403a545706f636809a84d616e6966657374a16d059293ce00abcdef0a1493ce00123456010203c4066368616e676586953d40" // Format 3. It never changes.
	expected := &batch{
		header: header{Sequence: 7, Committed: 6, ReplayStart: 5, TableSequence: 7, Table: []Checkpoint{{
			Checkpoint: clustermap.Checkpoint{Shard: 3, Epoch: 9, Manifest: "m"}, ReplayStart: 5, Inherited: []Range{{0xabcdef, 10, 20}, {0x123456, 1, 2}},
		}}},
		records: []record{{3, []byte("change")}},
	}
	value, err := hex.DecodeString(stored)
	require.NoError(t, err)
	decoded, err := decodeBatch(7, value)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}
