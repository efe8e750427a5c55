package restore

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// Bug 1344. The expired object is the only record of its create (R21).
func TestRestoredClusterHasTheOutcomesOfADeletedBucket(t *testing.T) {
	t.Parallel()
	original, directory := createSite(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) {
		settings.Collection.Interval = "200ms"
	}}), t.TempDir()
	original.StartAll()
	create := s3client.Request{Method: http.MethodPut, Key: "lock", IfAbsent: true, ID: "create-lock", Body: []byte("owner")}
	etag := original.sendRequest("scratch", create).ETag
	original.runCommand("bucket", "set", "scratch", "--expire-after", "1s", "--yes")
	original.WaitForState("the deletion of the bucket", func() (bool, any) {
		_, err := original.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: aws.String("scratch")})
		return err == nil, err
	})
	original.NewClient("scratch")
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	original.runCommand("backup", "verify")
	original.KillAll()

	restored := createReplacement(original, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	restored.runCommand("restore", "--from", directory)
	require.Equal(t, etag, restored.sendRequest("scratch", create).ETag)
	require.Empty(t, restored.readObjects("scratch", ""))
	restored.runCommand("fsck")
}
