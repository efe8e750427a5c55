package controllerrpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// A retry across an upgrade gets its stored outcome only if it has the fingerprint that the first release computed.
func TestFingerprintsOfS3OperationsAreStable(t *testing.T) {
	for expected, change := range map[uint64]controllerrpc.Change{
		0x9a34216173ae4f38: {Kind: controllerrpc.CreateBucket, Name: "bucket"},
		0x90175c4bab5bc2cc: {Kind: controllerrpc.DeleteBucket, Name: "bucket"},
		0xef426170b9a757a4: {Kind: controllerrpc.SetLifecycleRules, Name: "bucket", LifecycleRules: []clustermap.LifecycleRule{{ID: "rule", Enabled: true, ExpirationDays: 1}}},
	} {
		encoded, err := change.MarshalMsg(nil)
		require.NoError(t, err)
		require.Equal(t, expected, xxh3.Hash(encoded), "kind=%d", change.Kind)
	}
}
