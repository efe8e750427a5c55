package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestAgeOfABucketOperationCountsFromItsArrival(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.options.StampMargin = 10 * time.Second
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), bucketName))
		delayed := newCaller("delete")
		delayed.ArrivedAt = c.getMap().ClusterTime + 1
		c.Sleep(2 * c.options.StampMargin)
		require.ErrorIs(t, c.getClient().DeleteBucket(delayed, bucketName), object.ErrUnavailable)
		require.NotNil(t, c.getMap().FindBucketByName(bucketName))
	})
}
