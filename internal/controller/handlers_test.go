package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

func TestClusterAtTheSettingsLimitAcceptsChangesThatDoNotGrow(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		rules := slices.Repeat([]clustermap.LifecycleRule{{Prefix: strings.Repeat("p", 40), ExpirationDays: 1}}, controllerrpc.MaxRuleCount)
		key := clustermap.AccessKey{ID: "key", Salt: []byte("salt"), Grants: make([]clustermap.Grant, 2)}
		require.NoError(t, c.getClient().CreateAccessKey(key))
		require.NoError(t, c.getClient().SetWriteRule(object.Caller{}, bucketName, clustermap.WriteRule{Kind: clustermap.RuleCreateOnly}))
		_, err := c.metadata[c.findMember(true)].Submit(func(draft *clustermap.Draft) {
			for index := 0; controllerrpc.MeasureTotalSettings(&draft.Map) <= controllerrpc.MaxTotalSettingBytes; index++ {
				draft.CreateBucket(fmt.Sprint(index), 0)
				bucket := *draft.FindBucketByName(fmt.Sprint(index))
				bucket.LifecycleRules = rules
				draft.UpdateBucket(bucket)
			}
		})
		require.NoError(t, err)
		caller := c.getClient()
		require.ErrorIs(t, caller.SetLifecycleRules(object.Caller{}, bucketName, rules[:1]), controllerrpc.ErrLimitReached)
		require.ErrorIs(t, caller.SetPublicPrefix(bucketName, ""), controllerrpc.ErrLimitReached)
		require.NoError(t, caller.SetLifecycleRules(object.Caller{}, "0", rules[1:]))
		require.NoError(t, caller.SetWriteRule(object.Caller{}, bucketName, clustermap.WriteRule{Kind: clustermap.RuleConditionalOnly}))
		require.NoError(t, caller.UpdateAccessKey(key.ID, &controllerrpc.Permissions{Grants: key.Grants[1:]}, nil))
		require.NoError(t, caller.RotateAccessKey(key.ID, clustermap.Secret{Salt: []byte("new")}, 0))
		require.NoError(t, caller.SetLifecycleRules(object.Caller{}, "0", nil))
		require.NoError(t, caller.SetLifecycleRules(object.Caller{}, bucketName, rules[:1]))
	})
}

func TestConcurrentRuleChangesAllApplyUpToTheLimit(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.NoError(t, sched.RunParallel(c.observer, controllerrpc.MaxRuleCount, 8, func(index int) error {
			return c.gateways[index%2].client.SetWriteRule(object.Caller{}, bucketName, clustermap.WriteRule{Prefix: fmt.Sprint(index), Kind: clustermap.RuleCreateOnly})
		}))
		require.Len(t, c.getMap().FindBucketByName(bucketName).WriteRules, controllerrpc.MaxRuleCount)
		excess := clustermap.WriteRule{Prefix: "excess", Kind: clustermap.RuleCreateOnly}
		require.ErrorIs(t, c.getClient().SetWriteRule(object.Caller{}, bucketName, excess), controllerrpc.ErrTooManyRules)
		require.ErrorIs(t, c.getClient().DeleteWriteRule(bucketName, excess.Prefix), controllerrpc.ErrNoSuchPrefix)
	})
}

func TestRotationKeepsThePreviousSecretForItsOverlap(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		rotate := func(salt string, overlap time.Duration) error {
			return c.getClient().RotateAccessKey("key", clustermap.Secret{Salt: []byte(salt)}, overlap)
		}
		listValidSalts := func() []string {
			key := c.getMap().FindAccessKey("key")
			if previous := key.FindPreviousSecret(c.observer.GetWallTime().UnixMilli()); previous != nil {
				return []string{string(key.Salt), string(previous.Salt)}
			}
			return []string{string(key.Salt)}
		}
		require.ErrorIs(t, rotate("absent", 0), controllerrpc.ErrNoSuchAccessKey)
		require.NoError(t, c.getClient().CreateAccessKey(clustermap.AccessKey{ID: "key", Salt: []byte("first"), Administrator: true, ExpiresAt: 5}))
		require.NoError(t, rotate("second", 10*time.Second))
		require.ErrorIs(t, rotate("early", 10*time.Second), controllerrpc.ErrRotationInProgress)
		require.NoError(t, c.getClient().UpdateAccessKey("key", nil, new(int64)))
		require.Equal(t, []string{"second", "first"}, listValidSalts())
		require.True(t, c.getMap().FindAccessKey("key").Administrator)
		require.Zero(t, c.getMap().FindAccessKey("key").ExpiresAt)
		c.Sleep(10 * time.Second)
		require.Equal(t, []string{"second"}, listValidSalts())
		require.NoError(t, rotate("third", time.Hour))
		require.NoError(t, rotate("fourth", 0))
		require.Equal(t, []string{"fourth"}, listValidSalts())
	})
}
