package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedManifestsKeepTheWorkloadThatSelectsTheirBucket(t *testing.T) {
	set := ManifestSet{Seed: 1, Workload: "steady", AcknowledgedCounts: []uint64{2}, UnknownCounts: []uint64{0}}
	merged, err := mergeManifestSets([]ManifestSet{set, set})
	require.NoError(t, err)
	require.Len(t, merged, 1)
	require.Equal(t, "steady", merged[0].Workload)
}
