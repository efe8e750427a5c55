package reports_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/platform/latency"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

// sumSeries adds the series that start with prefix.
func (s samples) sumSeries(prefix string) (sum float64) {
	for series, value := range s {
		if strings.HasPrefix(series, prefix) {
			sum += value
		}
	}
	return sum
}

// requireCallTimings checks the calls of count sequential puts, which have taken elapsed. gateway, metadata and storage precede the puts.
func (f *fixture) requireCallTimings(gateway, metadata, storage samples, count int, elapsed time.Duration) {
	const (
		called, handled       = "tenure_rpc_call_duration_seconds", "tenure_rpc_handling_duration_seconds"
		ownerCall, appendCall = `{lane="batched",method="metadata.execute_batch"}`, `{lane="interactive",method="storage.append"}`
	)
	// A put that has had to wait goes to its owner in a call of metadata.execute.
	const singleCalls = called + `_count{lane="batched",method="metadata.execute"}`
	singleCount := int(f.scrape("gateway")[singleCalls] - gateway[singleCalls])
	f.requireIncrease("gateway", gateway, bounds{
		called + "_count" + ownerCall: expectBetween(count-singleCount, count), called + "_sum" + ownerCall: {1e-6, elapsed.Seconds()},
		called + "_count" + appendCall: expectAtLeast(2 * count),
	})
	getIncrease := func(series string) float64 { return f.scrape("gateway")[series] - gateway[series] }
	f.requireIncrease("metadata", metadata, bounds{
		handled + "_count" + ownerCall: expectExactly(int(getIncrease(called + "_count" + ownerCall))),
		handled + "_sum" + ownerCall:   {1e-6, getIncrease(called + "_sum" + ownerCall)},
	})
	f.requireIncrease("storage", storage, bounds{handled + "_count" + appendCall: expectAtLeast(2 * count)})
}

func TestStagesOfSampledPutsAddUpToTheirDuration(t *testing.T) {
	const (
		count, concurrency = 640, 32
		total, stages      = "tenure_gateway_put_duration_seconds", "tenure_gateway_put_stage_seconds_total"
		toleranceSeconds   = 1e-6
	)
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	start := time.Now()
	require.NoError(t, sched.RunParallel(sched.NewSystem(), count, concurrency, func(index int) error {
		var response s3client.Response
		request := s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("key-", index), IfAbsent: true, Body: buildBody("body")}
		if err := f.client.Do(t.Context(), &request, &response); err != nil || response.Status == http.StatusOK {
			return err
		}
		return response.GetError()
	}))
	elapsedSeconds, values := time.Since(start).Seconds(), f.scrape("gateway")

	// The sample is random, with a mean of 40 puts. Its size is outside this range with a probability below 1e-9.
	require.InDelta(t, 48, values[total+"_count"], 42)
	require.LessOrEqual(t, values[total+"_sum"], concurrency*elapsedSeconds)
	require.InDelta(t, values[total+"_sum"], values.sumSeries(stages), toleranceSeconds)
	var lowerSeconds, lowerCount, storageSeconds, ownerSeconds float64
	for _, bound := range latency.ListBounds() {
		label := strconv.FormatFloat(bound.Seconds(), 'g', -1, 64)
		prefix, bucketCount := fmt.Sprintf(`%s{bound="%s",`, stages, label), values[fmt.Sprintf(`%s_bucket{le="%s"}`, total, label)]-lowerCount
		require.GreaterOrEqual(t, values.sumSeries(prefix)+toleranceSeconds, bucketCount*lowerSeconds, "bound=%s", label)
		require.LessOrEqual(t, values.sumSeries(prefix)-toleranceSeconds, bucketCount*bound.Seconds(), "bound=%s", label)
		lowerSeconds, lowerCount = bound.Seconds(), lowerCount+bucketCount
		storageSeconds, ownerSeconds = storageSeconds+values[prefix+`stage="storage"}`], ownerSeconds+values[prefix+`stage="owner"}`]
	}
	require.Positive(t, storageSeconds)
	require.Positive(t, ownerSeconds)
}
