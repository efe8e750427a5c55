package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThresholdsAreTheLowestThatIntersect(t *testing.T) {
	voters := []int{0, 1, 2, 3, 4, 5}
	for total := range len(voters) + 1 {
		countMask := func(mask int) Tally {
			return CountVotes(voters[:total], func(voter int) bool { return mask&(1<<voter) != 0 })
		}
		for readers := range 1 << total {
			missesMajority := false
			for writers := range 1 << total {
				missesMajority = missesMajority || countMask(writers).IsMajority() && readers&writers == 0
			}
			require.Equal(t, !missesMajority, countMask(readers).IntersectsEveryMajority(), "total=%d readers=%b", total, readers)
		}
	}
}
