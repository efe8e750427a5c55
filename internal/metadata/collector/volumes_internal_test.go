package collector

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelocatableBytesAssumeThatHostsFillAtTheSameRate(t *testing.T) {
	require.Zero(t, computeRelocatableBytes([]int64{100}))
	require.EqualValues(t, 30, computeRelocatableBytes([]int64{100, 30}))
	require.EqualValues(t, 150, computeRelocatableBytes([]int64{100, 100, 100}))
	require.EqualValues(t, 150, computeRelocatableBytes([]int64{100, 200, 100}))
}
