package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestPlaceholdersAreLimitedAndNeverBlockABucket(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		const limit = 1000
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		for index := range limit {
			require.NoError(t, c.getClient().OpenPlaceholder(fmt.Sprint("absent-", index)))
		}
		require.ErrorIs(t, c.getClient().OpenPlaceholder("surplus"), object.ErrUnavailable)
		require.NoError(t, c.getClient().OpenPlaceholder("absent-0"))
		require.Equal(t, limit, c.getMap().CountPlaceholders())

		placeholder := c.getMap().FindPlaceholder("absent-0")
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), "absent-0"))
		require.Contains(t, c.getMap().FindBucketByName("absent-0").Predecessors, placeholder)
		require.False(t, c.getMap().IsOpenPlaceholder(placeholder))
	})
}
