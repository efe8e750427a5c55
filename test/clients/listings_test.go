package clients_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

func TestPyArrowFindsADirectoryBehindDeletedKeys(t *testing.T) {
	const deletedCount = 400 // With 256 shards, each passes 128 in a listing's first round.
	f := startFixture(t, func(settings *config.Config) { settings.Cluster.ShardCount = 256 })
	client, bucket := sdktest.NewClient(f.Cluster, 0), new("data")
	current := f.WaitForMap(func(current *clustermap.Map) bool { return current.FindBucketByName(*bucket) != nil })
	var deletedKeys []string
	for number := 0; len(deletedKeys) < deletedCount; number++ {
		if key := fmt.Sprint("t/old/", number); current.GetShardID(current.FindBucketByName(*bucket).ID, key) == 0 {
			deletedKeys = append(deletedKeys, key)
		}
	}
	for _, key := range append(deletedKeys, "t/recent") {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
	}
	for _, key := range deletedKeys {
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
	}
	f.copyTestData("pyarrow_deleted_keys.py")
	f.runScript("python pyarrow_deleted_keys.py")
}
