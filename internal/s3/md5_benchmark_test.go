package s3

import (
	"crypto/md5"
	"fmt"
	"hash"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	md5simd "github.com/minio/md5-simd"
	"github.com/stretchr/testify/require"
)

func readProcessorTime(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMD5 compares the process CPU per body of scalar and multi-buffer MD5. See journal/body-hashing.md.
func BenchmarkMD5(b *testing.B) {
	random, content := rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20)
	sizes := map[string][]int{"fixed": {8 << 10}, "large": {1 << 20}}
	for range 4096 {
		sizes["lognormal"] = append(sizes["lognormal"], min(int(8192*math.Exp(1.2*random.NormFloat64()-0.72)), len(content)))
	}
	server := md5simd.NewServer()
	defer server.Close()
	for _, distribution := range []string{"fixed", "lognormal", "large"} {
		for _, bodyCount := range []int{1, 4, 16, 64} {
			for _, variant := range []string{"scalar", "simd"} {
				b.Run(fmt.Sprintf("%s/bodies=%d/%s", distribution, bodyCount, variant), func(b *testing.B) {
					var group sync.WaitGroup
					var nextIndex atomic.Int64
					start, table := readProcessorTime(b), sizes[distribution]
					for range bodyCount {
						group.Go(func() {
							var hasher hash.Hash = md5.New()
							if variant == "simd" {
								lane := server.NewHash()
								defer lane.Close()
								hasher = lane
							}
							digest := make([]byte, 0, md5.Size)
							for index := int(nextIndex.Add(1)); index <= b.N; index = int(nextIndex.Add(1)) {
								hasher.Reset()
								hasher.Write(content[:table[index%len(table)]])
								hasher.Sum(digest)
							}
						})
					}
					group.Wait()
					b.ReportMetric((readProcessorTime(b)-start)/float64(b.N)/1000, "cpu-us/body")
				})
			}
		}
	}
}
