//go:build !amd64

package md5batch

const hasVectorUnit = false

// hashBlocks is unreachable, since a Queue without a vector unit never holds two jobs.
func hashBlocks(*[4][laneCount]uint32, *[laneCount]*byte, int) {
	panic("md5batch: hashBlocks needs a vector unit")
}
