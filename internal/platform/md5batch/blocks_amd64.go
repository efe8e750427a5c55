package md5batch

import (
	"math"

	"golang.org/x/sys/cpu"
)

var (
	hasVectorUnit = cpu.X86.HasAVX2
	// hasTernaryLogic selects the kernel whose steps have four dependent instructions, and not five or six.
	hasTernaryLogic = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL
)

// sines is the table T of RFC 1321.
var sines = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// hashBlocks adds length bytes from each of blocks to its lane of states. length is a positive multiple of md5.BlockSize.
func hashBlocks(states *[4][laneCount]uint32, blocks *[laneCount]*byte, length int) {
	if hasTernaryLogic {
		hashBlocksAVX512(states, blocks, length, &sines)
	} else {
		hashBlocksAVX2(states, blocks, length, &sines)
	}
}

//go:noescape
func hashBlocksAVX512(states *[4][laneCount]uint32, blocks *[laneCount]*byte, length int, sines *[64]uint32)

//go:noescape
func hashBlocksAVX2(states *[4][laneCount]uint32, blocks *[laneCount]*byte, length int, sines *[64]uint32)
