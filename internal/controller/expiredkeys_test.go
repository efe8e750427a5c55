package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/sched"
)

// createAccessKeys creates count keys from template, named key-0 and up. A key with a higher number expires earlier.
func (c *cluster) createAccessKeys(count int, template clustermap.AccessKey) error {
	client := c.getClient()
	return sched.RunParallel(c.observer, count, 50, func(index int) error {
		key := template
		key.ID, key.Salt, key.ExpiresAt = fmt.Sprint("key-", index), []byte("salt"), template.ExpiresAt-int64(index)
		return client.CreateAccessKey(key)
	})
}

func TestExpiredAccessKeysDoNotUseUpTheLimitOfKeys(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		const keyCount = controllerrpc.MaxAccessKeyCount
		createKey := func(id string) error {
			return c.getClient().CreateAccessKey(clustermap.AccessKey{ID: id, Salt: []byte("salt"), Administrator: true})
		}
		expiresAt := c.observer.GetWallTime().Add(time.Minute)
		require.NoError(t, c.createAccessKeys(keyCount, clustermap.AccessKey{Administrator: true, ExpiresAt: expiresAt.UnixMilli()}))
		require.ErrorIs(t, createKey("early"), controllerrpc.ErrTooManyAccessKeys)
		c.Sleep(expiresAt.Sub(c.observer.GetWallTime()) + time.Second)

		require.ErrorIs(t, createKey("key-0"), controllerrpc.ErrAccessKeyExists)
		require.NoError(t, c.getClient().UpdateAccessKey(fmt.Sprint("key-", keyCount-1), nil, new(int64)), "an expired key can be renewed")
		previous := c.getMap()
		require.NoError(t, createKey("new"))
		current := c.getMap()
		require.Len(t, current.AccessKeys, keyCount)
		require.Nil(t, current.FindAccessKey(fmt.Sprint("key-", keyCount-2)), "the key that expired first is deleted")
		require.Greater(t, current.RevokedAt, previous.Version, "R30: the deletion is a revocation")
	})
}

func TestExpiredAccessKeysDoNotUseUpTheLimitOfGrants(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		grants := make([]clustermap.Grant, controllerrpc.MaxRuleCount)
		for index := range grants {
			grants[index] = clustermap.Grant{Bucket: "bucket", Prefix: fmt.Sprintf("%02d%s", index, strings.Repeat("p", 30))}
		}
		keyCount := controllerrpc.MaxTotalSettingBytes / controllerrpc.MeasureGrants(grants).GetBytes()
		expiresAt, key := c.observer.GetWallTime().Add(time.Minute), clustermap.AccessKey{ID: "new", Salt: []byte("salt"), Grants: grants}
		require.NoError(t, c.getClient().CreateAccessKey(clustermap.AccessKey{ID: "no-grants", Salt: []byte("salt"), Administrator: true, ExpiresAt: 1}))
		require.NoError(t, c.createAccessKeys(keyCount, clustermap.AccessKey{Grants: grants, ExpiresAt: expiresAt.UnixMilli()}))
		require.ErrorIs(t, c.getClient().CreateAccessKey(key), controllerrpc.ErrLimitReached)
		c.Sleep(expiresAt.Sub(c.observer.GetWallTime()) + time.Second)

		require.NoError(t, c.getClient().CreateAccessKey(key))
		require.Len(t, c.getMap().AccessKeys, keyCount+1)
		require.NotNil(t, c.getMap().FindAccessKey("no-grants"), "its deletion would free no bytes")
	})
}
