package bench

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/tools/s3client"
	"tenure/internal/tools/s3client/s3mock"
)

func getTestOptions(workload string) Options {
	options := GetDefaultOptions()
	options.Workload, options.Seed, options.Concurrency, options.KeyCount = workload, 1, 4, 3
	options.Warmup, options.Duration, options.Sizes.MeanBytes = 0, 100*time.Millisecond, 200
	options.DuplicateRatio, options.ManifestRatio, options.Prefill = 0.3, 0.3, 120
	options.PatchedBytes, options.LostReplyRatio = 200, 0.3
	return options
}

// runUntil repeats a run with new seeds until isDone accepts its report. It removes the dependence on the machine's speed.
func runUntil(t *testing.T, options Options, run func(Options) *Report, isDone func(*Report) bool) *Report {
	for range 100 {
		if report := run(options); isDone(report) {
			return report
		}
		options.Seed++
	}
	require.FailNow(t, "no run met the condition")
	return nil
}

func requireRun(t *testing.T, client *s3client.Client, options Options) *Report {
	report, err := Run(t.Context(), client, options)
	require.NoError(t, err)
	return report
}

// reloadReport passes report through its file format.
func reloadReport(t *testing.T, report *Report) *Report {
	document, err := json.Marshal(report)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, document, 0o600))
	loaded, err := ReadReport(path)
	require.NoError(t, err)
	return loaded
}

func TestCorrectStorePassesEveryWorkload(t *testing.T) {
	for workload, operations := range map[string][]string{
		WorkloadPublish:   {operationCreate, operationGet, operationReplace},
		WorkloadCache:     {operationCreate, operationGet, operationHead, operationMiss},
		WorkloadManifests: {operationGet, operationReplace},
		WorkloadPatches:   {operationPatch},
		WorkloadRead:      {operationGet, operationHead, operationMiss},
		WorkloadList:      {operationList, operationListNext},
		WorkloadChurn:     {operationCreate, operationReplace, operationDelete, operationGet, operationMiss},
	} {
		for _, rate := range []float64{0, 2000} {
			t.Run(workload, func(t *testing.T) {
				server, options := s3mock.Start(t), getTestOptions(workload)
				server.SetDefect(s3mock.DefectLostReply)
				options.Rate = rate
				runUntil(t, options, func(options Options) *Report { return requireRun(t, server.NewClient(t), options) }, func(report *Report) bool {
					require.NoError(t, report.GetError(), report.FormatText())
					for _, name := range operations {
						if report.getOperation(name).Succeeded == 0 {
							return false
						}
					}
					return true
				})
			})
		}
	}
}

func TestDefectsAreReportedAsWrongAnswers(t *testing.T) {
	for workload, defects := range map[string][]s3mock.Defect{
		WorkloadPublish:   {s3mock.DefectIgnoredIfAbsent, s3mock.DefectFalseRefusal, s3mock.DefectLostWrite},
		WorkloadManifests: {s3mock.DefectIgnoredIfMatch, s3mock.DefectFalseRefusal, s3mock.DefectLostWrite, s3mock.DefectStaleRead, s3mock.DefectCorruptBody},
		WorkloadPatches:   {s3mock.DefectLostWrite, s3mock.DefectForgottenRequestID, s3mock.DefectStalePatch},
		WorkloadRead:      {s3mock.DefectStaleRead, s3mock.DefectCorruptBody},
		WorkloadList:      {s3mock.DefectIncompleteListing},
		WorkloadChurn:     {s3mock.DefectLostWrite, s3mock.DefectStaleRead, s3mock.DefectCorruptBody},
	} {
		for _, defect := range defects {
			t.Run(workload+"/"+string(defect), func(t *testing.T) {
				options := getTestOptions(workload)
				options.ManifestRatio = 0
				report := runUntil(t, options, func(options Options) *Report {
					server := s3mock.Start(t)
					client, fill := server.NewClient(t), getTestOptions(WorkloadPublish)
					fill.Seed, fill.Prefill, fill.Count, fill.Duration = 0, 0, 100, 0
					options.Existing, options.Prefill = requireRun(t, client, fill).Artifacts, 0
					server.SetDefect(defect)
					return requireRun(t, client, options)
				}, func(report *Report) bool { return report.Violations.Count > 0 })
				require.Error(t, report.GetError())
			})
		}
	}
}

func TestPatchesRunBesideAnotherWorkload(t *testing.T) {
	server, options := s3mock.Start(t), getTestOptions(WorkloadPublish)
	options.PatchRate = 500
	runUntil(t, options, func(options Options) *Report { return requireRun(t, server.NewClient(t), options) }, func(report *Report) bool {
		require.NoError(t, report.GetError(), report.FormatText())
		return report.getOperation(operationPatch).Succeeded > 0 && report.getOperation(operationCreate).Succeeded > 0
	})
}

func TestExclusiveWritersAreNeverRefused(t *testing.T) {
	options := getTestOptions(WorkloadManifests)
	options.ExclusiveWriters = true
	report := runUntil(t, options, func(options Options) *Report { return requireRun(t, s3mock.Start(t).NewClient(t), options) },
		func(report *Report) bool { return report.getOperation(operationReplace).Succeeded > 10 })
	require.NoError(t, report.GetError())
	require.Zero(t, report.Operations[operationReplace].Refused)
	require.LessOrEqual(t, report.Operations[operationGet].Succeeded, uint64(options.KeyCount))
}

func TestChurnBoundsLiveObjects(t *testing.T) {
	server, options := s3mock.Start(t), getTestOptions(WorkloadChurn)
	require.NoError(t, requireRun(t, server.NewClient(t), options).GetError())
	require.LessOrEqual(t, len(server.GetKeys(churnPrefix)), options.KeyCount)
}

func TestOpenLoopAccountsForEveryScheduledOperation(t *testing.T) {
	options := getTestOptions(WorkloadPublish)
	options.Rate, options.MaximumInFlight, options.MaximumSendDelay = 1e6, 1, time.Millisecond
	options.Prefill, options.DuplicateRatio, options.ManifestRatio = 0, 0, 0
	report := requireRun(t, s3mock.Start(t).NewClient(t), options)
	require.NoError(t, report.GetError())
	var succeededCount, scheduledCount float64
	for _, interval := range report.Timeline {
		succeededCount += float64(interval.Succeeded)
		scheduledCount += float64(interval.Scheduled)
	}
	require.Positive(t, report.Summary["unsent"])
	require.Equal(t, scheduledCount, succeededCount+report.Summary["unsent"])
	require.InEpsilon(t, options.Rate*options.Duration.Seconds(), scheduledCount, 0.05)
}

func TestMergedRunsPassCheckUntilAnObjectIsDamaged(t *testing.T) {
	server := s3mock.Start(t)
	client, reports := server.NewClient(t), make([]*Report, 3)
	var group errgroup.Group
	for index := range reports {
		options := getTestOptions(WorkloadPublish)
		options.ClientIndex, options.ClientCount, options.Count, options.Duration = index, len(reports), 400, 0
		group.Go(func() (err error) {
			reports[index], err = Run(t.Context(), client, options)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, report := range reports {
		// The windows must overlap, however the processes were scheduled.
		report.StartTime = reports[0].StartTime
		reports[index] = reloadReport(t, report)
	}
	merged, err := Merge(reports)
	require.NoError(t, err)
	require.NoError(t, merged.GetError())
	require.EqualValues(t, 400, merged.Operations[operationCreate].Succeeded)
	require.Equal(t, 3, merged.Manifests[0].ReportCount)
	_, err = Merge([]*Report{reports[0], reports[0]})
	require.Error(t, err)

	runCheck := func() (total Summary) {
		total = Summary{}
		options := GetDefaultCheckOptions()
		for options.ClientCount = 2; options.ClientIndex < options.ClientCount; options.ClientIndex++ {
			result, err := Check(t.Context(), client, []*Report{reloadReport(t, merged)}, options)
			require.NoError(t, err)
			for name, value := range result.Summary {
				total[name] += value
			}
		}
		return total
	}
	require.Subset(t, runCheck(), Summary{"verified": 520, "acknowledged": 520, "listed_acknowledged": 520, "manifests_verified": 3, "wrong": 0, "failed": 0})

	keys := server.GetKeys(artifactPrefix)
	require.NoError(t, client.Do(t.Context(), &s3client.Request{Method: http.MethodDelete, Key: keys[0]}, &s3client.Response{}))
	require.Subset(t, runCheck(), Summary{"verified": 519, "listed_acknowledged": 519, "wrong": 2})

	merged.Manifests[0].AcknowledgedCounts[0]++
	require.Subset(t, runCheck(), Summary{"manifests_verified": 2, "wrong": 3})
}

func TestMissingServerProcessOmitsCPUTotals(t *testing.T) {
	options := getTestOptions(WorkloadPublish)
	options.Servers = []Process{{Role: "gateway", PID: os.Getpid()}, {Role: "metadata", PID: 1 << 30}}
	report := requireRun(t, s3mock.Start(t).NewClient(t), options)
	require.NoError(t, report.GetError())
	require.Subset(t, report.Summary, Summary{"unmeasured_processes": 1})
	require.Contains(t, report.Summary, "gateway_peak_rss_mib")
	require.NotContains(t, report.Summary, "cpu_us_per_write")
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for name, change := range map[string]func(*Options){
		"workload":         func(o *Options) { o.Workload = "unknown" },
		"no limit":         func(o *Options) { o.Duration = 0 },
		"no objects":       func(o *Options) { o.Workload, o.Prefill = WorkloadRead, 0 },
		"count of reads":   func(o *Options) { o.Workload, o.Count = WorkloadRead, 1 },
		"client index":     func(o *Options) { o.ClientIndex = 1 },
		"ratio":            func(o *Options) { o.MissRatio = 2 },
		"size":             func(o *Options) { o.Sizes.MeanBytes = 64 << 20 },
		"exclusive writer": func(o *Options) { o.ExclusiveWriters = true },
	} {
		options := getTestOptions(WorkloadPublish)
		change(&options)
		require.Error(t, options.validate(), name)
	}
}
