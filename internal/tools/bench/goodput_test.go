package bench

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
	"tenure/internal/tools/s3client/s3mock"
)

func TestArrivalsFollowPhases(t *testing.T) {
	phases, err := ParsePhases("20000:2s,0:1s,200000:1s")
	require.NoError(t, err)
	startTime := time.Unix(1000, 0)
	process := newArrivalProcess(phases, &Options{ClientCount: 2, Warmup: time.Second}, startTime)
	var counts [5]float64
	for arrivalTime, exists := process.drawArrival(); exists; arrivalTime, exists = process.drawArrival() {
		counts[arrivalTime.Sub(startTime)/time.Second]++
	}
	require.InDeltaSlice(t, []float64{10_000, 10_000, 10_000, 0, 100_000}, counts[:], 2500)
	require.Zero(t, counts[3])
}

func TestInvalidPhasesAreRejected(t *testing.T) {
	for _, text := range []string{"", "100", "100:1", "x:1s", "100:1s,"} {
		_, err := ParsePhases(text)
		require.Error(t, err, text)
	}
	for _, phase := range []Phase{{Rate: -1, Duration: time.Second}, {Rate: 1}, {Rate: 1, Duration: 1500 * time.Millisecond}} {
		require.Error(t, (&Options{Interval: time.Second, Phases: []Phase{phase}}).applyPhases(), phase)
	}
}

func TestPhasesCountRequestsByScheduledTime(t *testing.T) {
	reports := make([]*Report, 2)
	for clientIndex := range reports {
		report := newReport(GetDefaultOptions())
		report.Options.ClientIndex, report.Options.Phases = clientIndex, []Phase{{Duration: time.Second}, {Duration: time.Second}}
		report.StartTime, report.EndTime = time.Unix(1000, 0), time.Unix(1002, 0)
		for _, request := range []struct {
			offset, latency time.Duration
			outcome         outcome
		}{
			{-1, 10, outcomeSucceeded}, {999, 1000, outcomeSucceeded}, {0, 10, outcomeRefused},
			{1000, 1001, outcomeSucceeded}, {1000, 2001, outcomeSucceeded}, {1000, 700, outcomeThrottled}, {1000, 10, outcomeFailed}, {1000, 10, outcomeUnsent},
		} {
			s := sample{operation: operationCreate, outcome: request.outcome, scheduledTime: report.StartTime.Add(request.offset * time.Millisecond)}
			s.sendTime, s.endTime = s.scheduledTime, s.scheduledTime.Add(request.latency*time.Millisecond)
			report.addSample(&s)
		}
		reports[clientIndex] = reloadReport(t, report)
	}
	merged, err := Merge(reports)
	require.NoError(t, err)
	require.Subset(t, merged.Phases[0], Summary{"goodput_per_s": 4, "write_goodput_per_s": 2, "within_1s_percent": 100, "throttled": 0})
	require.Subset(t, merged.Phases[1], Summary{"scheduled_per_s": 10, "goodput_per_s": 0, "within_2s_percent": 50, "throttled": 2, "failed": 2, "unsent": 2})
	steps, err := merged.SummarizeSteps(time.Second)
	require.NoError(t, err)
	require.Equal(t, merged.Phases, steps)
}

func TestThrottledRequestsHaveUnknownOutcomes(t *testing.T) {
	for _, policy := range []s3client.RetryPolicy{s3client.RetryNever, s3client.RetryErrors} {
		server, options := s3mock.Start(t), getTestOptions(WorkloadPublish)
		server.SetDefect(s3mock.DefectThrottled)
		options.RetryPolicy, options.Count, options.Duration = policy, 200, 0
		report := reloadReport(t, requireRun(t, server.NewClient(t), options))
		require.NoError(t, report.GetError(), report.FormatText())
		require.Positive(t, report.Summary["throttled"])
		require.Positive(t, report.Artifacts[0].Unacknowledged.countNumbers())
		result, err := Check(t.Context(), server.NewClient(t), []*Report{report}, GetDefaultCheckOptions())
		require.NoError(t, err)
		require.NoError(t, result.GetError())
		require.EqualValues(t, report.Artifacts[0].getAcknowledgedCount(), result.Summary["listed_acknowledged"])
	}
}

func TestSDKAnswersAreChecked(t *testing.T) {
	server, options := s3mock.Start(t), getTestOptions(WorkloadCache)
	options.RetryPolicy, options.Count, options.Duration = s3client.RetrySDK, 20, 0
	report := requireRun(t, server.NewClient(t), options)
	require.NoError(t, report.GetError(), report.FormatText())
	require.EqualValues(t, 20, report.Operations[operationCreate].Succeeded)
}

func TestSnapshotCanBeMerged(t *testing.T) {
	recorder, path := &recorder{report: buildOutageReport()}, filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, recorder.writeSnapshot(path))
	startTime := recorder.report.StartTime
	recorder.report.addSample(&sample{operation: operationGet, scheduledTime: startTime, sendTime: startTime, endTime: startTime.Add(5 * time.Second)})
	require.NoError(t, recorder.writeSnapshot(path))
	snapshot, err := ReadReport(path)
	require.NoError(t, err)
	merged, err := Merge([]*Report{snapshot})
	require.NoError(t, err)
	require.True(t, merged.IsPartial)
	require.InEpsilon(t, 5000, merged.SummarizeWindow(0, time.Second)["max_ms"], 0.01)
}

func TestNumberSetReadsEarlierFormat(t *testing.T) {
	var set NumberSet
	require.NoError(t, json.Unmarshal([]byte("[0,9]"), &set))
	require.Equal(t, NumberSet{1, 2}, set)
}
