package hashbatch

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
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

// listVariants returns each algorithm with each kernel that the processor has.
func listVariants() map[string]*Algorithm {
	variants := map[string]*Algorithm{}
	for algorithm, kernels := range map[*Algorithm][]kernel{MD5: listMD5Kernels(), SHA256: listSHA256Kernels()} {
		for index, selected := range kernels {
			variant := *algorithm
			variant.kernel = selected
			variants[fmt.Sprintf("%s/kernel=%d/lanes=%d", algorithm.magic[:3], index, selected.laneCount)] = &variant
		}
	}
	return variants
}

func computeDigest(algorithm *Algorithm, data []byte) []byte {
	serial := algorithm.newHash()
	serial.Write(data)
	return serial.Sum(nil)
}

func TestDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	for name, algorithm := range listVariants() {
		t.Run(name, func(t *testing.T) { checkRandomBatches(t, algorithm) })
	}
}

func checkRandomBatches(t *testing.T, algorithm *Algorithm) {
	random, source := rand.New(rand.NewPCG(1, 2)), generateBytes(1<<20)
	queue := NewQueue(algorithm)
	for range 500 {
		jobs := make([]Job, 1+random.IntN(100))
		bodies := make([][]byte, len(jobs))
		for index := range jobs {
			size := [...]int{drawSize(random), random.IntN(200), blockSize * random.IntN(5)}[random.IntN(3)]
			bodies[index] = source[random.IntN(len(source)-size):][:size]
			queue.AddJob(&jobs[index], bodies[index])
		}
		for _, index := range random.Perm(len(jobs)) {
			if random.IntN(10) == 0 {
				queue.CancelJob(&jobs[index])
			} else {
				require.Equal(t, computeDigest(algorithm, bodies[index]), queue.GetDigest(&jobs[index]), "size=%d", len(bodies[index]))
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
		for _, algorithm := range listVariants() {
			queue, remaining := NewQueue(algorithm), data
			jobs, expected := make([]Job, len(sizes)), make([][]byte, len(sizes))
			for index, size := range sizes {
				body := remaining[:min(int(size), len(remaining))]
				remaining, expected[index] = remaining[len(body):], computeDigest(algorithm, body)
				queue.AddJob(&jobs[index], body)
			}
			for index := range jobs {
				require.Equal(t, expected[index], queue.GetDigest(&jobs[index]))
			}
		}
	})
}

// BenchmarkQueue reports the time for each body. A kernel without lanes is the standard library.
func BenchmarkQueue(b *testing.B) {
	source, variants := generateBytes(1<<20), listVariants()
	for _, name := range slices.Sorted(maps.Keys(variants)) {
		for _, count := range []int{4, 16, 64} {
			b.Run(fmt.Sprint(name, "/batch=", count), func(b *testing.B) {
				queue, random, jobs := NewQueue(variants[name]), rand.New(rand.NewPCG(1, 2)), make([]Job, count)
				for index := 0; b.Loop(); index = (index + 1) % count {
					if queue.AddJob(&jobs[index], source[random.IntN(len(source)/2):][:drawSize(random)]); index == count-1 {
						queue.GetDigest(&jobs[index])
					}
				}
			})
		}
	}
}
