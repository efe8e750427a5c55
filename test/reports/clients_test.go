package reports_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func formatRefusalSeries(reason string) string {
	return fmt.Sprintf(`tenure_s3_refusals_total{reason="%s"}`, reason)
}

func TestReportsOfRefusals(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	f.runCommand("rule", "set", bucketName+"/key-", "conditional-only")
	f.runCommand("bucket", "set", bucketName, "--quota", "1KiB")
	f.sendToKeys(http.StatusForbidden, http.MethodPut, 10)
	for range 5 {
		f.send(http.StatusForbidden, s3client.Request{Method: http.MethodPut, Key: "key-0"})
	}
	for _, credentials := range []string{"", f.Config.S3.AccessKey + ":wrong@"} {
		response, err := http.Get("http://" + credentials + f.FindProcess("gateway-1").S3Address + "/" + bucketName + "/key-0")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	}
	f.requireValues("gateway", bounds{
		formatRefusalSeries("access_denied"): expectExactly(1),
		formatRefusalSeries("quota"):         expectExactly(10), formatRefusalSeries("write_rule"): expectExactly(5),
		formatRefusalSeries("storage_full"): expectExactly(0), "tenure_s3_server_errors_total": expectExactly(0),
	})
	status := f.waitForProblem(admin.KindRequestsRefused)
	require.Contains(t, status.FormatProblems(), fmt.Sprintf("the bucket is at its quota; 100%% of them are from access key %q, in bucket %q", f.Config.S3.AccessKey, bucketName))
	require.Nil(t, status.FindProblem(admin.KindServerErrors))
	require.Less(t, status.Refusals[0].RefusalsPerSecond, status.Traffic[0].RequestsPerSecond)
	f.runCommand("status", "--wait", "1s") // Refusals do not block a rolling restart.
}

func TestReportsOfAnOverload(t *testing.T) {
	const count = 500
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { moveListener(settings, "metadata-1") }})
	// At this round trip the gateway admits a few reads at a time, so most of a burst waits too long.
	owner := f.FindProcess("metadata-1")
	clustertest.StartDelayProxy(t, owner.Address, owner.ListenAddress, 150*time.Millisecond)
	refusedCount := f.start().startRequests(count, s3client.Request{Method: http.MethodGet, Key: "key"})()[http.StatusServiceUnavailable]
	require.Positive(t, refusedCount)
	values := f.scrape("gateway")
	require.EqualValues(t, refusedCount, values[`tenure_gateway_refusals_total{bottleneck="metadata"}`]+values[`tenure_gateway_refusals_total{bottleneck="gateway"}`])
	require.EqualValues(t, refusedCount, values[formatRefusalSeries("overload")])
	require.Positive(t, values[fmt.Sprintf(`tenure_gateway_tenant_refusals_per_second{access_key="%s",bucket="%s"}`, f.Config.S3.AccessKey, bucketName)])
	require.Nil(t, f.waitForProblem(admin.KindOverloaded).FindProblem(admin.KindServerErrors))
}

func TestReportsOfStalls(t *testing.T) {
	for name, expectedText := range map[string]string{"storage-1": "for storage servers", "metadata-1": "for metadata servers"} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
			f.pause(name)
			countStatuses := f.startRequests(1, s3client.Request{Method: http.MethodPut, Key: "key", Body: buildBody("key")})
			f.requireValues("gateway", bounds{"tenure_gateway_stall_seconds": expectAtLeast(2)})
			f.FindProcess(name).Resume()
			require.Equal(t, map[int]int{http.StatusOK: 1}, countStatuses())
			require.Contains(t, f.waitForProblem(admin.KindRequestsStalled, "gateway-1").FindProblem(admin.KindRequestsStalled).Message, expectedText)
		})
	}
}

func TestReportsOfHitsAndEvictions(t *testing.T) {
	const count = 400
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.Collection.Interval = "250ms" }}).start()
	f.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "1MiB", "--cache-min-age", "1s")
	f.sendToKeys(http.StatusNotFound, http.MethodGet, 3)
	f.sendToKeys(http.StatusOK, http.MethodPut, 1)
	f.sendToKeys(http.StatusOK, http.MethodHead, 1)
	for index := range count - 1 {
		f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("filler-", index), Body: make([]byte, bodyBytes)})
	}
	var buckets []admin.BucketStatus
	f.WaitUntil("every object is counted as stored or as evicted, and the cache has its size", func() bool {
		output, err := f.RunCommand("bucket", "list", "--json")
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(output), &buckets))
		return buckets[0].ObjectCount+buckets[0].EvictedCount == count && buckets[0].ObjectBytes <= buckets[0].CacheBytes
	})
	require.Equal(t, "25.0%", buckets[0].FormatHitRatio())
	require.Equal(t, buckets[0].EvictedCount*bodyBytes, buckets[0].EvictedBytes)
	evictedCount := count - int(buckets[0].ObjectCount)
	f.requireValues("metadata", bounds{
		formatBucketSeries("tenure_bucket_evicted_objects_total"): expectExactly(evictedCount),
		formatBucketSeries("tenure_bucket_evicted_bytes_total"):   expectExactly(evictedCount * bodyBytes),
	})
	f.requireValues("gateway", bounds{formatBucketSeries("tenure_bucket_hits_total"): expectExactly(1), formatBucketSeries("tenure_bucket_misses_total"): expectExactly(3)})
	f.requireValues("metadata", bounds{"tenure_metadata_commit_latency_seconds": {1e-6, reportTimeout.Seconds()}})
}

func TestTakeoversOutlastARestartWhichIsNoTakeover(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 2, StorageServers: 2}).start()
	f.FindProcess("metadata-1").Kill()
	f.WaitUntil("metadata-1 is replaced", func() bool { return len(f.GetAdminClient().ReadStatus().Takeovers) > 0 })
	f.Restart(f.FindProcess("metadata-1"))
	f.WaitForBalance()
	takeovers := f.WaitForHealth().Takeovers
	require.Equal(t, "3 shards of metadata-1 went to metadata-2", takeovers[0].FormatSummary())

	f.KillAll()
	f.StartAll()
	f.WaitForBalance()
	status := f.WaitForHealth()
	require.Equal(t, takeovers, status.Takeovers)
	var moves []string
	for _, handoff := range status.Handoffs {
		moves = append(moves, fmt.Sprint(handoff.Kind, " ", handoff.ShardCount))
	}
	require.Contains(t, moves, "restart 6")

	f.runCommand("drain", "metadata-1", "--wait", "1m")
	require.Contains(t, f.WaitForHealth().FormatPlannedMove(), "drain of 3 shards from metadata-1 to metadata-2")
}
