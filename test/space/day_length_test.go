package space_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

func TestShorterDayLengthExpiresNothingInAnExistingCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	store := &testStore{t: t, cluster: cluster, client: sdktest.NewClient(cluster, 0)}
	_, err := store.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
	require.NoError(t, err)
	_, err = store.client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: aws.String(bucketName), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)},
		}}},
	})
	require.NoError(t, err)
	_, err = store.putObject("key", 1)
	require.NoError(t, err)

	cluster.KillAll()
	settings, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	settings.Collection.DayLength = "1s"
	require.NoError(t, settings.Save(cluster.ConfigPath))
	cluster.StartAll()
	// A day of 1 s and its margin of 4 s have passed by then.
	deadline := cluster.WaitForMap(func(*clustermap.Map) bool { return true }).ClusterTime.Add(9 * time.Second)
	cluster.WaitForMap(func(current *clustermap.Map) bool { return current.ClusterTime > deadline })
	_, err = store.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucketName), Key: aws.String("key")})
	require.NoError(t, err)
}
