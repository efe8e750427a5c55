package s3_test

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

var (
	absentKeyCount    = flag.Int("absent-keys", 3_000_000, "the adjacent deleted or expired keys in the listing benchmarks")
	liveKeyCount      = flag.Int("live-keys", 3_000_000, "the live keys that follow the deleted or expired ones")
	directoryKeyCount = flag.Int("directory-keys", 4_000_000, "the keys in BenchmarkListCommonPrefixes")
)

// listBenchmark is one bucket of empty objects in a new cluster.
type listBenchmark struct {
	*fixture
	b      *testing.B
	client *s3client.Client
}

func startListBenchmark(b *testing.B) *listBenchmark {
	configure := func(settings *config.Config) { settings.Cluster.ShardCount, settings.Collection.DayLength = 256, "1s" }
	f := newFixture(b, startCluster(b, configure), disableRetries)
	return &listBenchmark{fixture: f, b: b, client: f.NewClient(*f.bucket)}
}

func formatAbsentKey(index int) string { return fmt.Sprintf("absent/%08d", index) }

func formatLiveKey(index int) string { return fmt.Sprintf("live/%08d", index) }

func (l *listBenchmark) sendToKeys(method string, keyCount int, formatKey func(index int) string) {
	require.NoError(l.b, sched.RunParallel(sched.NewSystem(), keyCount, 1024, func(index int) error {
		var response s3client.Response
		err := l.client.Do(l.b.Context(), &s3client.Request{Method: method, Key: formatKey(index), EndpointIndex: index}, &response)
		if err == nil && response.Status >= 300 {
			return response.GetError()
		}
		return err
	}))
}

// measureCall reports the first, the median and the highest latency of sampleCount calls.
func (l *listBenchmark) measureCall(name string, sampleCount int, call func()) {
	var latencies []float64
	for range sampleCount {
		start := time.Now()
		call()
		latencies = append(latencies, time.Since(start).Seconds()*1000)
	}
	l.b.ReportMetric(latencies[0], name+"-first-ms")
	slices.Sort(latencies)
	l.b.ReportMetric(latencies[sampleCount/2], name+"-median-ms")
	l.b.ReportMetric(latencies[sampleCount-1], name+"-max-ms")
}

func (l *listBenchmark) readPage(input s3client.ListInput, delimiter string) *s3client.Response {
	request, response := input.BuildRequest(), new(s3client.Response)
	if delimiter != "" {
		request.Query.Set("delimiter", delimiter)
	}
	require.NoError(l.b, l.client.Do(l.b.Context(), request, response))
	require.Equal(l.b, http.StatusOK, response.Status)
	return response
}

func (l *listBenchmark) putExpirationRule(prefix string) {
	mustSucceed(l.writer.PutBucketLifecycleConfiguration(l.b.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: l.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{newExpirationRule(prefix)}},
	}))(l.b)
}

func (l *listBenchmark) deleteKeys() {
	l.sendToKeys(http.MethodDelete, *absentKeyCount, formatAbsentKey)
}

func (l *listBenchmark) expireKeys() {
	l.putExpirationRule("absent/")
	require.Eventually(l.b, func() bool {
		return getCode(l.readObject(formatAbsentKey(*absentKeyCount-1))) == "NoSuchKey"
	}, 10*time.Minute, 100*time.Millisecond)
	time.Sleep(2 * time.Second) // The concurrent creates may have committed in another order.
}

// measureDeleteBucket retries until the answer is not SlowDown.
func (l *listBenchmark) measureDeleteBucket(expectedCode string) {
	code, attemptCount := "SlowDown", 0
	l.measureCall("delete-bucket", 1, func() {
		for ; code == "SlowDown" && attemptCount < 20; attemptCount++ {
			code = getCode(l.writer.DeleteBucket(l.b.Context(), &s3.DeleteBucketInput{Bucket: l.bucket}))
		}
	})
	require.Equal(l.b, expectedCode, code)
	l.b.ReportMetric(float64(attemptCount), "delete-bucket-attempts")
}

func runRemovalBenchmarks(b *testing.B, liveCount int, measure func(*listBenchmark)) {
	for name, removeKeys := range map[string]func(*listBenchmark){"deleted": (*listBenchmark).deleteKeys, "expired": (*listBenchmark).expireKeys} {
		b.Run(name, func(b *testing.B) {
			l := startListBenchmark(b)
			l.sendToKeys(http.MethodPut, *absentKeyCount, formatAbsentKey)
			l.sendToKeys(http.MethodPut, liveCount, formatLiveKey)
			removeKeys(l)
			measure(l)
		})
	}
}

// BenchmarkListBesideAbsentKeys measures requests immediately after the keys at the start of a bucket were deleted or expired.
func BenchmarkListBesideAbsentKeys(b *testing.B) {
	runRemovalBenchmarks(b, *liveKeyCount, func(l *listBenchmark) {
		for _, limit := range []int{1, 1000} {
			l.measureCall(fmt.Sprint("page-of-", limit), 9, func() { l.readPage(s3client.ListInput{MaximumKeyCount: limit}, "") })
		}
		l.measureCall("rule-change", 1, func() { l.putExpirationRule("absent/0") })
		l.measureDeleteBucket("BucketNotEmpty")
		l.measureCall("first-live-key", 3, func() {
			var page s3client.ListPage
			for len(page.Entries) == 0 {
				page = mustSucceed(s3client.ParseListPage(l.readPage(s3client.ListInput{MaximumKeyCount: 1, ContinuationToken: page.ContinuationToken}, "")))(l.b)
			}
			require.Equal(l.b, formatLiveKey(0), page.Entries[0].Key)
		})
	})
}

// BenchmarkDeleteEmptiedBucket measures DeleteBucket immediately after all keys were deleted or expired.
func BenchmarkDeleteEmptiedBucket(b *testing.B) {
	runRemovalBenchmarks(b, 0, func(l *listBenchmark) { l.measureDeleteBucket("OK") })
}

// BenchmarkListCommonPrefixes compares pages of 1,000 keys and of 1,000 common prefixes, each of which holds 1,000 keys.
func BenchmarkListCommonPrefixes(b *testing.B) {
	l := startListBenchmark(b)
	formatKey := func(index int) string { return fmt.Sprintf("%05d/%03d", index/1000, index%1000) }
	const stride = 1_000_003 // A prime, so that every run of the index spans all directories.
	l.sendToKeys(http.MethodPut, *directoryKeyCount, func(index int) string { return formatKey(index * stride % *directoryKeyCount) })
	for _, delimiter := range []string{"", "/"} {
		pageIndex := 0
		l.measureCall(map[string]string{"": "keys", "/": "prefixes"}[delimiter], 9, func() {
			response := l.readPage(s3client.ListInput{StartAfter: fmt.Sprintf("%05d", pageIndex%3*1000)}, delimiter)
			require.Equal(b, "1000", response.FindElement("KeyCount"))
			pageIndex++
		})
	}
}
