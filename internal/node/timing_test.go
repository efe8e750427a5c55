package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two lanes without a name would export the same series, which fails the whole scrape.
func TestEveryLaneHasAName(t *testing.T) {
	require.NotContains(t, laneNames, "")
}
