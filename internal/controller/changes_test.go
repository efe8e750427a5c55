package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

func newCaller(idempotencyKey string) object.Caller {
	return object.Caller{AccessKeyID: "key", IdempotencyKey: idempotencyKey}
}

func TestBucketOperationsReplayTheirOutcomesAcrossControllers(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		first, second := c.gateways[0].client, c.gateways[1].client
		require.ErrorIs(t, first.DeleteBucket(newCaller("early"), "other"), object.ErrNoSuchBucket)
		require.NoError(t, first.CreateBucket(newCaller("create"), "other"))
		require.ErrorIs(t, first.CreateBucket(newCaller("duplicate"), "other"), object.ErrBucketExists)
		c.metadata[c.findMember(true)].Crash()

		require.NoError(t, second.CreateBucket(newCaller("create"), "other"))
		require.ErrorIs(t, second.DeleteBucket(newCaller("early"), "other"), object.ErrNoSuchBucket)
		require.NoError(t, second.DeleteBucket(newCaller("delete"), "other"))
		require.NoError(t, first.CreateBucket(newCaller("create"), "other"))
		require.ErrorIs(t, first.CreateBucket(newCaller("duplicate"), "other"), object.ErrBucketExists)
		require.Nil(t, c.getMap().FindBucketByName("other"), "a replay must not apply again")

		require.NoError(t, first.CreateBucket(newCaller(""), "other"))
		require.NoError(t, second.DeleteBucket(newCaller("delete"), "other"))
		require.NotNil(t, c.getMap().FindBucketByName("other"), "a replay must not delete the new bucket")

		require.NoError(t, first.SetLifecycleRules(newCaller("rules"), "other", []clustermap.LifecycleRule{{ExpirationDays: 1}}))
		require.ErrorIs(t, first.SetLifecycleRules(newCaller("rules"), "other", nil), object.ErrRequestMismatch)
	})
}

func TestOutcomesExpireAfterRetentionAndStaleRequestsAreRefused(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.options.OutcomeRetention, c.options.StampMargin = 20*time.Second, 10*time.Second
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), bucketName))
		outcome := c.getMap().Outcomes[0]
		c.Sleep(c.options.OutcomeRetention + c.options.StampMargin/2)
		require.Len(t, c.getMap().Outcomes, 1)
		c.Sleep(c.options.StampMargin + 2*c.options.ClusterTimeStep)
		require.Empty(t, c.getMap().Outcomes)

		late := &controllerrpc.Change{Request: outcome.Request, StampedAt: outcome.DecidedAt, Kind: controllerrpc.CreateBucket, Name: "late"}
		_, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer("metadata-0"), time.Second, &controllerrpc.Request{Change: late})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.Nil(t, c.getMap().FindBucketByName("late"))
	})
}

// The retry has the highest stamp that the retry window permits, and is delivered until it is too old.
func TestLatestRetryOfABucketOperationNeverAppliesTwice(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.options.OutcomeRetention, c.options.StampMargin = 20*time.Second, 10*time.Second
		c.startProcesses(shape{metadataCount: 1, gatewayCount: 1})
		require.NoError(t, c.getClient().CreateBucket(newCaller("create"), bucketName))
		outcome := c.getMap().Outcomes[0]
		require.NoError(t, c.getClient().DeleteBucket(newCaller("delete"), bucketName))
		stamp := outcome.DecidedAt.Add(c.options.OutcomeRetention + 2*c.options.ClusterTimeStep)
		retry := &controllerrpc.Request{Change: &controllerrpc.Change{Request: outcome.Request, StampedAt: stamp, Kind: controllerrpc.CreateBucket, Name: bucketName}}
		var err error
		for ; err == nil; c.Sleep(c.options.ClusterTimeStep / 4) {
			_, err = controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer("metadata-0"), time.Second, retry)
			require.Nil(t, c.getMap().FindBucketByName(bucketName))
		}
		require.ErrorContains(t, err, "older than margin")
	})
}

func TestDeleteBucketNeverLosesARacingWrite(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		deletedCount := 0
		const roundCount = 40
		for round := range roundCount {
			name := fmt.Sprintf("bucket-%d", round)
			require.NoError(t, c.gateways[1].client.CreateBucket(object.Caller{}, name))
			var putErr error
			finished := false
			c.Go(func() {
				c.Sleep(c.DrawSkewedDuration(100 * time.Millisecond))
				putErr, finished = c.putObject(1, name, "key"), true
			})
			deleteErr := c.getClient().DeleteBucket(object.Caller{}, name)
			require.True(t, c.WaitUntil(time.Minute, func() bool { return finished }))
			if deleteErr == nil {
				deletedCount++
				require.ErrorIs(t, putErr, object.ErrNoSuchBucket)
			} else {
				require.ErrorIs(t, deleteErr, object.ErrBucketNotEmpty)
				require.NoError(t, putErr)
			}
		}
		require.Positive(t, deletedCount)
		require.Less(t, deletedCount, roundCount)
	})
}

func TestNextControllerResolvesCondemnedBuckets(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.NoError(t, c.getClient().CreateBucket(object.Caller{}, "empty"))
		require.NoError(t, c.putObject(0, bucketName, "key"))
		controller := c.metadata[c.findMember(true)]
		_, err := controller.Submit(func(draft *clustermap.Draft) {
			for _, bucket := range draft.Buckets {
				bucket.Condemned, bucket.Deletion = true, clustermap.Request{ID: bucket.Name}
				draft.UpdateBucket(bucket)
			}
		})
		require.NoError(t, err)
		controller.Crash()
		c.waitForMap(crashLimit, "a bucket is still condemned", func(current *clustermap.Map) bool {
			return len(current.Buckets) == 1 && !current.Buckets[0].Condemned
		})
		require.Equal(t, object.ErrBucketNotEmpty.Code, c.getMap().FindOutcome(bucketName).ErrorCode)
		require.Empty(t, c.getMap().FindOutcome("empty").ErrorCode)
		require.Equal(t, "key", c.readObject("key"))
	})
}

func TestWriteRulesBindEveryOwnerOnceAcknowledged(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		// This owner misses the announcement, and would use its old map until its next poll.
		c.BlockLink(c.findMember(true), c.findMember(false))
		c.BlockLink(c.findMember(true), "gateway-1")
		require.NoError(t, c.getClient().SetWriteRule(object.Caller{}, bucketName, clustermap.WriteRule{Kind: clustermap.RuleConditionalOnly}))
		for index := range 3 * shardCount {
			require.ErrorIs(t, c.putObject(1, bucketName, fmt.Sprint(index)), object.ErrConditionRequired)
		}
	})
}

func TestAccessKeysAndInvalidChanges(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		caller := c.getClient()
		key := clustermap.AccessKey{ID: "reader", Salt: []byte("salt"), Grants: []clustermap.Grant{{Bucket: bucketName}}}
		require.NoError(t, caller.CreateAccessKey(key))
		require.Equal(t, &key, c.getMap().FindAccessKey(key.ID))
		require.NoError(t, caller.DeleteAccessKey(key.ID))
		require.ErrorIs(t, caller.DeleteAccessKey(key.ID), controllerrpc.ErrNoSuchAccessKey)
		require.ErrorIs(t, caller.DeclareServerLost("metadata-0"), controllerrpc.ErrNoSuchServer)

		for _, err := range []error{
			caller.CreateBucket(object.Caller{}, ""),
			caller.CreateAccessKey(clustermap.AccessKey{ID: "no-salt"}),
			caller.SetWriteRule(object.Caller{}, bucketName, clustermap.WriteRule{}),
			caller.SetLifecycleRules(object.Caller{}, bucketName, make([]clustermap.LifecycleRule, controllerrpc.MaxRuleCount+1)),
			caller.SetLifecycleRules(object.Caller{}, bucketName, []clustermap.LifecycleRule{{ExpirationDays: -1}}),
			caller.SetLifecycleRules(object.Caller{}, bucketName, []clustermap.LifecycleRule{{Prefix: strings.Repeat("p", controllerrpc.MaxSettingBytes+1)}}),
		} {
			require.ErrorIs(t, err, controllerrpc.ErrInvalidRequest)
		}

		_, err := c.metadata[c.findMember(true)].Submit(func(draft *clustermap.Draft) {
			for index := range controllerrpc.MaxBucketCount - 1 {
				draft.CreateBucket(fmt.Sprint(index), 0)
			}
		})
		require.NoError(t, err)
		require.ErrorIs(t, caller.CreateBucket(object.Caller{}, "excess"), object.ErrTooManyBuckets)
	})
}

func TestTransitionThatMakesTheMapUndecodableIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		before, leader := c.getMap(), c.metadata[c.findMember(true)]
		_, err := leader.Submit(func(draft *clustermap.Draft) {
			bucket := *draft.FindBucketByName(bucketName)
			bucket.PublicPrefixes = make([]string, 1<<20+1)
			draft.UpdateBucket(bucket)
		})
		require.ErrorIs(t, err, mapstore.ErrUndecodable)
		require.NoError(t, c.getClient().CreateBucket(object.Caller{}, "second"))
		require.Equal(t, before.Controller, c.getMap().Controller)
		require.Empty(t, c.getMap().FindBucketByName(bucketName).PublicPrefixes)
	})
}
