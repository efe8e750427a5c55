package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

type revokeFunc func(operator *client.Client, accessKeyID string) error

// raceDeletionWithRevocation creates a bucket and an access key called name, and revokes the key while it deletes the bucket.
// It requires that the bucket's existence does not change after revoke returns, and reports whether the bucket was deleted.
func (c *cluster) raceDeletionWithRevocation(name string, revoke revokeFunc) (isDeleted bool) {
	key := clustermap.AccessKey{ID: name, Salt: []byte("salt"), Administrator: true}
	require.NoError(c.t, c.getClient().CreateAccessKey(key))
	require.NoError(c.t, c.getClient().CreateBucket(object.Caller{}, name))
	caller := object.Caller{AccessKeyID: name, Authorization: clustermap.Authorization{MapVersion: c.getMap().Version, SecretID: key.GetSecret().GetID(name)}}
	var deleteErr error
	isFinished := false
	c.Go(func() {
		c.Sleep(c.DrawDuration(0, 30*time.Millisecond))
		deleteErr, isFinished = c.gateways[1].client.DeleteBucket(caller, name), true
	})
	c.Sleep(c.DrawDuration(0, 60*time.Millisecond))
	require.NoError(c.t, revoke(c.getClient(), name))
	isDeleted = c.getMap().FindBucketByName(name) == nil
	require.True(c.t, c.WaitUntil(time.Minute, func() bool { return isFinished }))
	if isDeleted {
		require.NoError(c.t, deleteErr)
	} else {
		require.NotNil(c.t, c.getMap().FindBucketByName(name), "bucket %q was deleted after the revocation was acknowledged", name)
		require.ErrorIs(c.t, deleteErr, object.ErrAccessRevoked)
	}
	return isDeleted
}

func TestDeleteBucketNeverAppliesAfterItsRevocationIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, revoke := range map[string]revokeFunc{
		"delete": (*client.Client).DeleteAccessKey,
		"update": func(operator *client.Client, id string) error {
			return operator.UpdateAccessKey(id, &controllerrpc.Permissions{}, nil)
		},
		"rotate": func(operator *client.Client, id string) error {
			return operator.RotateAccessKey(id, clustermap.Secret{Salt: []byte("rotated")}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, getDefaultShape(), func(c *cluster) {
				const roundCount = 30
				deletedCount := 0
				for round := range roundCount {
					if c.raceDeletionWithRevocation(fmt.Sprintf("bucket-%d", round), revoke) {
						deletedCount++
					}
				}
				require.Positive(t, deletedCount)
				require.Less(t, deletedCount, roundCount)
			})
		})
	}
}
