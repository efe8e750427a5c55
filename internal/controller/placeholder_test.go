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
		require.ErrorIs(t, c.getClient().OpenPlaceholder("surplus"), object.ErrTooManyAbsentBuckets)
		require.NoError(t, c.getClient().OpenPlaceholder("absent-0"))
		require.Equal(t, limit, c.getMap().CountPlaceholders())

		placeholder := c.getMap().FindPlaceholder("absent-0")
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), "absent-0"))
		require.Contains(t, c.getMap().FindBucketByName("absent-0").Predecessors, placeholder)
		require.False(t, c.getMap().IsOpenPlaceholder(placeholder))
	})
}

// A client that writes, gets NoSuchBucket and then creates the bucket leaves a placeholder each time.
func TestPlaceholdersOfCreatedBucketsDoNotCountTowardTheLimit(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		require.NoError(t, c.getClient().OpenPlaceholder("kept"))
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), "kept"))
		for index := range 1000 {
			name := fmt.Sprint("temporary-", index%500)
			require.NoError(t, c.getClient().OpenPlaceholder(name), "cycle %d", index)
			require.NoError(t, c.getClient().CreateBucket(newCaller(fmt.Sprint("create-", index)), name))
			require.NoError(t, c.getClient().DeleteBucket(newCaller(fmt.Sprint("delete-", index)), name))
		}
		require.NoError(t, c.getClient().OpenPlaceholder("temporary-0"))
		require.Equal(t, 1, c.getMap().CountPlaceholders())
	})
}
