package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The piece is four times the capacity of its volume, and is all that the servers hold.
func TestOversizedVolumeDoesNotMoveBackAndForth(t *testing.T) {
	t.Parallel()
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		f.putLargeObject("key", 1100<<10)
		f.Sleep(15 * time.Second)
		moveCount := f.GetFaultCounts()["reached: volume copied"]
		f.Sleep(30 * time.Second)
		require.Equal(t, moveCount, f.GetFaultCounts()["reached: volume copied"])
	})
}
