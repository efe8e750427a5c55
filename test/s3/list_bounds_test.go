package s3_test

import (
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// selectKeysOfShard returns count ascending keys with prefix that belong to shard, so that few keys reach a limit of that shard.
func (f *fixture) selectKeysOfShard(shard clustermap.ShardID, prefix string, count int) (keys []string) {
	current := f.WaitForMap(func(current *clustermap.Map) bool { return current.FindBucketByName(*f.bucket) != nil })
	bucket := current.FindBucketByName(*f.bucket).ID
	for number := 0; len(keys) < count; number++ {
		if key := fmt.Sprintf("%s%08d", prefix, number); current.GetShardID(bucket, key) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

// createDeletedRanges fills each directory, in a shard of its own, with more deleted keys than the shard passes
// in one round. It returns the live keys that follow them, which are so many that the deleted keys cause no merge.
func (f *fixture) createDeletedRanges(directories ...string) (liveKeys map[string][]string) {
	const deletedCount, liveCount = 200, 1100
	var deletedKeys []string
	liveKeys = map[string][]string{}
	for shard, directory := range directories {
		keys := f.selectKeysOfShard(clustermap.ShardID(shard), directory, deletedCount+liveCount)
		f.putKeys(len(keys), func(index int) string { return keys[index] })
		deletedKeys, liveKeys[directory] = append(deletedKeys, keys[:deletedCount]...), keys[deletedCount:]
	}
	// A release flushes the shards. A flush drops the tombstone of a key that is in no run.
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		require.NoError(f.t, process.Terminate(clustertest.ReadyTimeout))
		f.Restart(process)
		f.WaitForBalance()
	}
	requireBurstServed(f.t, time.Now(), len(deletedKeys), func(index int) string { return getCode(f.deleteObject(deletedKeys[index], "")) })
	return liveKeys
}

// formatSkippedToken returns the continuation token of a page that timed out at deletedKey.
func formatSkippedToken(deletedKey string) *string {
	return new("." + base64.RawURLEncoding.EncodeToString([]byte(deletedKey)))
}

func TestListingsBesideDeletedKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{MetadataServers: 2, Configure: func(settings *config.Config) {
		settings.Cluster.ShardCount = 256 // Each shard then passes 128 deleted keys in a round.
	}}))
	liveKeys := f.createDeletedRanges("keys/", "prefixes/a/", "v1/")

	first := mustSucceed(f.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: new("keys/"), MaxKeys: new(int32(1))}))(t)
	require.Len(t, first.Contents, 1)
	require.Equal(t, liveKeys["keys/"][0], *first.Contents[0].Key)
	input := s3.ListObjectsV2Input{Prefix: new("keys/")}
	require.Equal(t, liveKeys["keys/"], f.listKeys(input))
	input.ContinuationToken = formatSkippedToken("keys/00000000")
	require.Equal(t, liveKeys["keys/"], f.listKeys(input))

	// The token names a key in a common prefix that has not been returned.
	f.requirePut("prefixes/b", nil)
	input = s3.ListObjectsV2Input{Prefix: new("prefixes/"), Delimiter: new("/"), MaxKeys: new(int32(1))}
	input.ContinuationToken = formatSkippedToken("prefixes/a/00000000")
	require.Equal(t, []string{"prefixes/a/", "prefixes/b"}, f.listKeys(input))

	page := mustSucceed(f.reader.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: f.bucket, Prefix: new("v1/")}))(t)
	var keys []string
	for _, entry := range page.Contents {
		keys = append(keys, *entry.Key)
	}
	require.Equal(t, liveKeys["v1/"][:1000], keys)
	require.True(t, *page.IsTruncated)
}

func TestScanSplitsLargeEntriesIntoPages(t *testing.T) {
	t.Parallel()
	const keyCount, maxPageBytes = 480, 4 << 20
	f, disposition := newFixture(t, startCluster(t, nil), disableRetries), strings.Repeat("d", 8000)
	keys := f.selectKeysOfShard(0, strings.Repeat("k", 1000), keyCount)
	requireBurstServed(t, time.Now(), keyCount, func(index int) string {
		return getCode(f.putObject(keys[index], []byte("content"), func(input *s3.PutObjectInput) { input.ContentDisposition = &disposition }))
	})
	var objectCounts []int64
	report := mustSucceed(f.GetAdminClient().CheckPointers(1, func(progress admin.CheckReport) { objectCounts = append(objectCounts, progress.ObjectCount) }))(t)
	require.EqualValues(t, keyCount, report.ObjectCount)
	require.Empty(t, report.Problems)
	firstPageCount := objectCounts[slices.IndexFunc(objectCounts, func(count int64) bool { return count > 0 })]
	require.LessOrEqual(t, int(firstPageCount)*(len(keys[0])+len(disposition)), maxPageBytes)
}

// startRawListing sends a ListObjectsV2 through the writer's gateway.
func (f *fixture) startRawListing() *net.TCPConn {
	target := url.URL{Path: "/" + *f.bucket, RawQuery: "list-type=2"}
	request := mustSucceed(http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.GetEndpoints()[0]+target.String(), nil))(f.t)
	request.SetBasicAuth(f.Config.S3.AccessKey, f.Config.S3.SecretKey)
	connection := mustSucceed(net.Dial("tcp", request.Host))(f.t)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, request.Write(connection))
	return connection.(*net.TCPConn)
}

func (f *fixture) waitForRequestsInFlight(expected int) {
	f.t.Helper()
	f.waitForCode(fmt.Sprint(expected), f.getRequestsInFlight)
}

func (f *fixture) getRequestsInFlight() string {
	_, _, metrics := sendHTTP(f.t, http.MethodGet, "http://"+f.GetProcesses(config.RoleGateway)[0].MonitoringAddress+"/metrics", "")
	_, rest, _ := strings.Cut(metrics, "\ntenure_s3_requests_in_flight ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func TestGatewayAbandonsOnlyHeldRequestsWhoseClientHungUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{MetadataServers: 1}))
	f.requirePut("key", nil)
	answered := f.startRawListing()
	require.NoError(t, answered.CloseWrite())
	require.Equal(t, http.StatusOK, readRawStatus(t, answered))

	owner := f.GetProcesses(config.RoleMetadata)[0]
	owner.Pause()
	defer owner.Resume()
	// The connected client is the oldest, so a timeout would end its request first.
	connected := f.startRawListing()
	f.waitForRequestsInFlight(1)
	halfClosed, closed := f.startRawListing(), f.startRawListing()
	closedWrite := f.startRawPut("other", "HTTP/1.1", "Content-Length: 0\r\n\r\n")
	f.waitForRequestsInFlight(4)
	require.NoError(t, halfClosed.CloseWrite())
	require.NoError(t, closed.Close())
	require.NoError(t, closedWrite.Close())
	require.Equal(t, http.StatusServiceUnavailable, readRawStatus(t, halfClosed))
	f.waitForRequestsInFlight(1)
	owner.Resume()
	require.Equal(t, http.StatusOK, readRawStatus(t, connected))
}
