package reports_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func formatBucketSeries(name string) string { return fmt.Sprintf(`%s{bucket="%s"}`, name, bucketName) }

func (f *fixture) runCommand(arguments ...string) {
	_, err := f.RunCommand(arguments...)
	require.NoError(f.t, err)
}

func TestMetricsOfABucket(t *testing.T) {
	const count, partBytes = 10, 3000
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) {
		settings.Collection.Interval, settings.Collection.DayLength = "250ms", "1s"
	}}).start()
	f.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "64MiB", "--quota", "1GiB")
	f.sendToKeys(http.StatusOK, http.MethodPut, count)
	client := sdktest.NewClient(f.Cluster, 0)
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: aws.String(bucketName), Key: aws.String("upload")})
	require.NoError(t, err)
	_, err = client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(make([]byte, partBytes)),
	})
	require.NoError(t, err)
	f.requireValues("metadata", bounds{
		formatBucketSeries("tenure_bucket_objects"): expectExactly(count), formatBucketSeries("tenure_bucket_bytes"): expectExactly(count * bodyBytes),
		formatBucketSeries("tenure_bucket_upload_bytes"): expectExactly(partBytes), formatBucketSeries("tenure_bucket_retention_age_seconds"): expectBetween(1, 120),
		formatBucketSeries("tenure_bucket_cache_size_bytes"): expectExactly(64 << 20), formatBucketSeries("tenure_bucket_quota_bytes"): expectExactly(1 << 30),
	})
	for credentials, expectedStatus := range map[string]int{"": http.StatusOK, "admin:wrong@": http.StatusUnauthorized} {
		response, err := http.Get("http://" + credentials + f.FindProcess("metadata-1").MonitoringAddress + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
		require.NotContains(t, string(body), `"`+bucketName+`"`, "a scrape without the password must not name a bucket")
	}

	_, err = client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: upload.Bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("")},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(1)},
		}}},
	})
	require.NoError(t, err)
	f.requireValues("metadata", bounds{"tenure_collector_expired_total": expectBetween(1, 2), formatBucketSeries("tenure_bucket_upload_bytes"): expectExactly(0)})
}

func TestMetricsOfACacheHit(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.Collection.Interval = "250ms" }}).start()
	f.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "16MiB", "--cache-min-age", "1s")
	f.sendToKeys(http.StatusOK, http.MethodPut, 1)
	fillerCount := 0
	f.WaitUntil("the object that is being read is refreshed", func() bool {
		fillerCount++
		f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("filler-", fillerCount), IfAbsent: true, Body: make([]byte, 128<<10)})
		f.sendToKeys(http.StatusOK, http.MethodGet, 1)
		return f.scrape("metadata")["tenure_collector_refreshed_bytes_total"] > 0
	})
	f.requireValues("metadata", bounds{"tenure_collector_refreshed_bytes_total": expectExactly(bodyBytes), "tenure_collector_dropped_hits_total": expectExactly(0)})
}

func TestMetricsOfPatches(t *testing.T) {
	const count = 30
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "list", Body: []byte("[]")})
	patch := s3client.Request{
		Method: http.MethodPatch, Key: "list", Body: []byte(`[{"op":"add","path":"/-","value":1}]`), Headers: map[string]string{"content-type": "application/json-patch+json"},
	}
	for range 3 {
		f.send(http.StatusOK, patch)
	}
	f.requireValues("metadata", bounds{"tenure_metadata_patches_total": expectExactly(3), "tenure_metadata_patch_groups_total": expectExactly(3)})

	// The patches wait together while the first one's body cannot be stored.
	f.pause("storage-1")
	countStatuses := f.startRequests(count, patch)
	f.requireValues("gateway", bounds{"tenure_s3_requests_in_flight": expectExactly(count)})
	f.FindProcess("storage-1").Resume()
	require.Equal(t, map[int]int{http.StatusOK: count}, countStatuses())
	f.requireValues("metadata", bounds{"tenure_metadata_patches_total": expectExactly(3 + count), "tenure_metadata_patch_groups_total": expectBetween(4, 3+count/2)})
}

func TestMetricsOfAnAccessLogThatCannotBeWritten(t *testing.T) {
	directory := t.TempDir()
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.S3.AccessLogDirectory = directory }}).start()
	f.requireValues("gateway", bounds{"tenure_s3_access_log_lines_total": expectAtLeast(1), "tenure_s3_access_log_dropped_lines_total": expectExactly(0)})
	f.failWrites("gateway-1")
	f.sendToKeys(http.StatusOK, http.MethodPut, 10)
	f.requireValues("gateway", bounds{"tenure_s3_access_log_dropped_lines_total": expectBetween(10, 11)})
}
