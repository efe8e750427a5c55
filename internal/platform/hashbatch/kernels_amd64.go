package hashbatch

import (
	"math"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

var (
	hasAVX2   = cpuid.CPU.Supports(cpuid.AVX2)
	hasAVX512 = hasAVX2 && cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512VL)
)

// listMD5Kernels returns those that the processor has, the fastest first, and then the zero kernel.
func listMD5Kernels() (kernels []kernel) {
	if hasAVX512 { // A step has four dependent instructions, and not five or six.
		kernels = append(kernels, kernel{8, 2, func(states *laneStates, blocks *[maxLaneCount]*byte, length int) {
			hashMD5AVX512(states, blocks, length, &sines)
		}})
	}
	if hasAVX2 {
		kernels = append(kernels, kernel{8, 2, func(states *laneStates, blocks *[maxLaneCount]*byte, length int) {
			hashMD5AVX2(states, blocks, length, &sines)
		}})
	}
	return append(kernels, kernel{})
}

// listSHA256Kernels is listMD5Kernels for SHA-256.
func listSHA256Kernels() (kernels []kernel) {
	if hasAVX512 { // The standard library's SHA instructions are as fast as three or four lanes.
		kernels = append(kernels, kernel{8, 4, func(states *laneStates, blocks *[maxLaneCount]*byte, length int) {
			hashSHA256AVX512(states, blocks, length, &cubeRoots)
		}})
	}
	if hasAVX2 && cpuid.CPU.Supports(cpuid.SHA) { // One body's SHA instructions wait for one another for half of the time.
		kernels = append(kernels, kernel{2, 2, func(states *laneStates, blocks *[maxLaneCount]*byte, length int) {
			hashSHA256Pair(states, blocks, length, &cubeRoots)
		}})
	}
	return append(kernels, kernel{})
}

// sines is the table T of RFC 1321.
var sines = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// cubeRoots is the table K of FIPS 180-4: the fractions of the cube roots of the first primes.
var cubeRoots = func() (table [64]uint32) {
	var primes []int
	for number := 2; len(primes) < len(table); number++ {
		if !slices.ContainsFunc(primes, func(prime int) bool { return number%prime == 0 }) {
			_, fraction := math.Modf(math.Cbrt(float64(number)))
			table[len(primes)], primes = uint32(fraction*(1<<32)), append(primes, number)
		}
	}
	return table
}()

//go:noescape
func hashMD5AVX512(states *laneStates, blocks *[maxLaneCount]*byte, length int, sines *[64]uint32)

//go:noescape
func hashMD5AVX2(states *laneStates, blocks *[maxLaneCount]*byte, length int, sines *[64]uint32)

//go:noescape
func hashSHA256AVX512(states *laneStates, blocks *[maxLaneCount]*byte, length int, constants *[64]uint32)

//go:noescape
func hashSHA256Pair(states *laneStates, blocks *[maxLaneCount]*byte, length int, constants *[64]uint32)
