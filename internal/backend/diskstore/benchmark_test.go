package diskstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
)

// BenchmarkChurn commits 1 MiB per operation, and removes what it wrote 128
// operations earlier. It reports the peak disk use of each half of the run, and
// the use once everything is removed.
func BenchmarkChurn(b *testing.B) {
	const commitBytes, liveCommitCount = 1 << 20, 128
	for _, load := range []struct {
		class      backend.Class
		valueBytes int
	}{{backend.ClassLog, 512}, {backend.ClassLog, 8 << 10}, {backend.ClassIndex, 64 << 10}} {
		b.Run(fmt.Sprintf("class=%d/bytes=%d", load.class, load.valueBytes), func(b *testing.B) {
			options := GetDefaultOptions()
			options.MaintenanceInterval, options.RelocationAge = 100*time.Millisecond, time.Second
			store := openStore(b, b.TempDir(), options)
			value := make([]byte, load.valueBytes)
			appendMutations := func(mutations []localstore.Mutation, commit int, isRemoval bool) []localstore.Mutation {
				for index := 0; index < commitBytes/len(value) && commit >= 0 && commit < b.N; index++ {
					key := fmt.Appendf(nil, "%d/%s/%d", commit%24, backend.EncodeDescending(uint64(commit)), index)
					mutations = append(mutations, localstore.Mutation{Key: key, Value: value, Remove: isRemoval})
				}
				return mutations
			}
			var peakBytes [2]int64
			for commit := range b.N + liveCommitCount {
				require.NoError(b, store.Commit(load.class, appendMutations(appendMutations(nil, commit, false), commit-liveCommitCount, true)))
				half := min(1, 2*commit/b.N)
				peakBytes[half] = max(peakBytes[half], store.GetUsage().UsedBytes)
			}
			b.StopTimer()
			time.Sleep(4 * options.RelocationAge)
			b.ReportMetric(float64(peakBytes[0]>>20), "first-peak-MiB")
			b.ReportMetric(float64(peakBytes[1]>>20), "second-peak-MiB")
			b.ReportMetric(float64(store.GetUsage().UsedBytes>>20), "final-MiB")
			require.NoError(b, store.Close())
		})
	}
}
