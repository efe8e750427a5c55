package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// Formats 1 and 2 encoded each rule as one that has none of the fields for its form.
func TestRetryOfAnEarlierReleasesLifecycleRulesGetsItsOutcome(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), bucketName))
		setRule := func(requestID string, rule clustermap.LifecycleRule) error {
			return c.getClient().SetLifecycleRules(newCaller(requestID), bucketName, []clustermap.LifecycleRule{rule})
		}
		require.NoError(t, setRule("first", clustermap.LifecycleRule{ExpirationDays: 1}))
		require.NoError(t, setRule("later", clustermap.LifecycleRule{ExpirationDays: 2}))
		for _, retried := range []clustermap.LifecycleRule{{HasLegacyPrefix: true}, {HasEmptyFilter: true}, {HasDeleteMarkerSetting: true}} {
			retried.ExpirationDays = 1
			require.NoError(t, setRule("first", retried))
			retried.ExpirationDays = 3
			require.ErrorIs(t, setRule("first", retried), object.ErrRequestMismatch)
		}
		require.EqualValues(t, 2, c.getMap().FindBucketByName(bucketName).LifecycleRules[0].ExpirationDays)
	})
}
