package md5batch

import (
	"crypto/md5"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// drawSize follows the sizes of the publish workload: lognormal, with a mean of 8 KiB.
func drawSize(random *rand.Rand) int {
	return min(256<<10, int(4000*math.Exp(1.2*random.NormFloat64())))
}

func TestDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 2)), generateBytes(1<<20)
	var queue Queue
	for range 500 {
		jobs := make([]Job, 1+random.IntN(100))
		bodies := make([][]byte, len(jobs))
		for index := range jobs {
			size := [...]int{drawSize(random), random.IntN(200), md5.BlockSize * random.IntN(5)}[random.IntN(3)]
			bodies[index] = source[random.IntN(len(source)-size):][:size]
			queue.AddJob(&jobs[index], bodies[index])
		}
		for _, index := range random.Perm(len(jobs)) {
			if random.IntN(10) == 0 {
				queue.CancelJob(&jobs[index])
			} else {
				require.Equal(t, md5.Sum(bodies[index]), queue.GetDigest(&jobs[index]), "size=%d", len(bodies[index]))
			}
		}
		require.Empty(t, queue.jobs)
		require.Zero(t, queue.queuedBytes)
	}
}

// FuzzDigests cuts data into bodies, whose sizes are the bytes of sizes.
func FuzzDigests(f *testing.F) {
	f.Add(generateBytes(2000), []byte{0, 55, 56, 63, 64, 65, 127, 128, 255, 255, 192})
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		var queue Queue
		jobs, expected := make([]Job, len(sizes)), make([][md5.Size]byte, len(sizes))
		for index, size := range sizes {
			body := data[:min(int(size), len(data))]
			data, expected[index] = data[len(body):], md5.Sum(body)
			queue.AddJob(&jobs[index], body)
		}
		for index := range jobs {
			require.Equal(t, expected[index], queue.GetDigest(&jobs[index]))
		}
	})
}

// BenchmarkQueue reports the time for each body. A batch of 1 is crypto/md5.
func BenchmarkQueue(b *testing.B) {
	source := generateBytes(1 << 20)
	for _, count := range []int{1, 2, 4, 8, 16, 32, 64} {
		b.Run(fmt.Sprint("batch=", count), func(b *testing.B) {
			var queue Queue
			random, jobs := rand.New(rand.NewPCG(1, 2)), make([]Job, count)
			for index := 0; b.Loop(); index = (index + 1) % count {
				if queue.AddJob(&jobs[index], source[random.IntN(len(source)/2):][:drawSize(random)]); index == count-1 {
					queue.GetDigest(&jobs[index])
				}
			}
		})
	}
}
