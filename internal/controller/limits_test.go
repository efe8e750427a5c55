package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

func (c *cluster) submitTransition(transition func(*clustermap.Draft)) {
	_, err := c.metadata[c.findMember(true)].Submit(transition)
	require.NoError(c.t, err)
}

func (c *cluster) getLimitUsage(name string) (usage controllerrpc.LimitUsage) {
	for _, listed := range c.getStatus().Limits {
		if listed.Name == name {
			usage = listed
		}
	}
	return usage
}

func TestIDsDoNotWrapAround(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.submitTransition(func(draft *clustermap.Draft) {
			draft.NextVolumeID, draft.NextBucketID = controllerrpc.MaxID, controllerrpc.MaxID
			draft.SealVolume(draft.Volumes.ListVolumes()[0].ID)
		})
		c.waitForMap(5*time.Second, "writes are refused", func(current *clustermap.Map) bool { return current.StorageFull })
		require.ErrorIs(t, c.getClient().CreateBucket(object.Caller{}, "excess"), object.ErrTooManyBuckets)
		require.True(t, c.getLimitUsage(controllerrpc.LimitVolumeIDs).IsReached())
		require.True(t, c.getLimitUsage(controllerrpc.LimitBucketIDs).IsReached())
	})
}

func TestExpiredAccessKeysCountTowardNoLimit(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		grants := []clustermap.Grant{{Bucket: bucketName}}
		require.NoError(t, c.getClient().CreateAccessKey(clustermap.AccessKey{ID: "current", Salt: []byte{1}, Grants: grants}))
		c.submitTransition(func(draft *clustermap.Draft) {
			draft.PutAccessKey(clustermap.AccessKey{ID: "expired", Salt: []byte{2}, Grants: grants, ExpiresAt: 1})
		})
		require.EqualValues(t, 1, c.getLimitUsage(controllerrpc.LimitAccessKeys).Used)
		require.EqualValues(t, controllerrpc.MeasureGrants(grants).GetBytes(), c.getLimitUsage(controllerrpc.LimitRuleBytes).Used)
	})
}
