// Package faults_test injects faults into clusters of real processes under load, and checks P1 to P5.
//
// A seed selects the backend, the copy count, the order of the scenarios, the fault targets and the durations. By default,
// six seeds run each scenario once on each backend with two copies, and once with three. With -seed-count, each seed runs all of them. See docs/testing.md.
package faults_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/tools/verify"
)

var (
	firstSeed       = flag.Uint64("first-seed", 0, "the first seed")
	seedCount       = flag.Uint64("seed-count", 0, "the number of clusters that each run every scenario; 0 selects the short form")
	scenarioPattern = flag.String("scenarios", "", "a regular expression that selects scenarios by name")
	outputDirectory = flag.String("output-directory", "", "an absolute path that keeps each seed's timeline, and a failed seed's history, logs and data")
)

// listSeeds returns three pairs of clusters by default. Each pair shares the scenarios, and the last one keeps three copies.
func listSeeds() (seeds []uint64) {
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	if *seedCount == 0 {
		for _, offset := range []uint64{0, 1, 2, 3, 6, 7} {
			seeds = append(seeds, *firstSeed+offset)
		}
	}
	return seeds
}

func selectScenarios(seed uint64) (selected []scenario) {
	pattern, candidates := regexp.MustCompile(*scenarioPattern), registeredScenarios
	if getCopyCount(seed) == clustermap.MaxReplicaCount {
		candidates = slices.Concat(candidates, doubleFaultScenarios)
	}
	for index, candidate := range candidates {
		if pattern.MatchString(candidate.name) && (*seedCount > 0 || uint64(index)%2 == (seed+seed/2)%2) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func TestFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("the suite starts real clusters for several minutes")
	}
	totals := newSummary()
	t.Cleanup(func() { t.Log(totals.formatTable()) })
	for _, seed := range listSeeds() {
		t.Run(fmt.Sprintf("seed-%d-%s", seed, getBackend(seed)), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, selectScenarios(seed), totals, func(settings *config.Config) { settings.Cluster.CopyCount = getCopyCount(seed) })
		})
	}
}

func runSeed(t *testing.T, seed uint64, scenarios []scenario, totals *summary, edits ...func(*config.Config)) *verify.Report {
	directory := ""
	if *outputDirectory != "" {
		directory = filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d", seed))
		require.NoDirExists(t, directory)
		t.Cleanup(func() {
			if !t.Failed() {
				require.NoError(t, os.RemoveAll(directory))
			}
		})
	}
	t.Logf("running %d of %d scenarios", len(scenarios), len(registeredScenarios)+len(doubleFaultScenarios))
	f := startFixture(t, seed, directory, edits...)
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 8, 200
	// The bandwidth limits of the overloads assume options.Rate, to which pipelined chains would add about a quarter.
	if slices.ContainsFunc(scenarios, func(s scenario) bool { return strings.Contains(s.name, "overload") }) {
		options.SkippedFeatures = []string{string(verify.FeaturePipelining)}
	}
	options.CheckCopies = verify.NewCopyCheck(f.GetAdminClient(), clustertest.ReadyTimeout)
	options.ReadStatus = f.GetAdminClient().ReadStatus
	verifier, err := verify.Start(t.Context(), f.NewClient(bucketName), options)
	require.NoError(t, err)
	f.probers = []*prober{f.startProber(0, probePrefix)}
	f.holdLoad()
	f.probers[0].takeResult()

	f.random.Shuffle(len(scenarios), func(left, right int) { scenarios[left], scenarios[right] = scenarios[right], scenarios[left] })
	for _, next := range scenarios {
		if outage := f.runScenario(next, verifier); f.skipReason == nil {
			totals.addOutage(next.name, outage)
		} else {
			t.Run(next.name, func(t *testing.T) { t.Skip(f.skipReason) })
			f.skipReason = nil
		}
	}
	f.probers[0].stopCycles()
	f.requireSampleObjects()
	f.requireAllCopies()
	report := verifier.Finish(t.Context())
	t.Log("\n" + report.FormatText())
	assert.NoError(t, report.GetError())
	current := f.WaitForBalance()
	totals.addReport(report, int(current.NextVolumeID)-1-current.Volumes.CountVolumes())
	if directory != "" {
		writeDocument(t, directory+".html", report.FormatHTML)
		writeDocument(t, filepath.Join(directory, "history.jsonl"), report.FormatHistory)
	}
	return report
}

// runScenario returns the longest request of the prober from the fault until the cluster is healthy again.
func (f *fixture) runScenario(next scenario, verifier *verify.Verifier) time.Duration {
	faultTarget, description, start := next.target.drawProcess(f), next.name, time.Now()
	if f.affectedName = ""; faultTarget != nil {
		description, f.affectedName = description+" ("+faultTarget.Name+")", faultTarget.Name
	}
	f.writeSampleObjects()
	f.t.Logf("%s %s", start.Format("15:04:05.000"), description)
	verifier.RecordEvent(description)
	next.run(f, faultTarget)
	f.requireService()
	f.WaitForBalance()
	f.WaitForHealth()
	f.requireService()
	f.mayExit.Clear()
	result := f.probers[0].takeResult()
	f.t.Logf("    duration=%v longest_request=%v longest_service_wait=%v sdk_retries=%d", time.Since(start).Round(time.Millisecond),
		result.longestRequest.Round(time.Millisecond), f.longestServiceWait.Round(time.Millisecond), result.retryCount)
	f.longestServiceWait = 0
	require.NoError(f.t, result.err, description)
	assert.LessOrEqual(f.t, result.longestRequest, maxOutage, description)
	if next.isPlanned {
		assert.Zero(f.t, result.retryCount, "SDK retries in %s", description)
	}
	return result.longestRequest
}

func writeDocument(t *testing.T, path string, formatDocument func() ([]byte, error)) {
	document, err := formatDocument()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, document, 0o600))
}

// summary accumulates the results of concurrent seeds.
type summary struct {
	mutex   sync.Mutex
	outages map[string][]time.Duration
	counts  map[string]int
}

func newSummary() *summary {
	return &summary{outages: map[string][]time.Duration{}, counts: map[string]int{}}
}

func (s *summary) addOutage(scenarioName string, outage time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outages[scenarioName] = append(s.outages[scenarioName], outage)
	s.counts["faults"]++
}

func (s *summary) addReport(report *verify.Report, collectedVolumeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := report.History.Counts
	s.counts["checked histories"]++
	s.counts["attempts"] += report.History.OperationCount
	s.counts["acknowledged writes"] += counts.AcknowledgedWrites
	s.counts["refused writes"] += counts.RefusedWrites
	s.counts["replayed writes"] += counts.ReplayedWrites
	s.counts["unknown writes"] += counts.UnknownWrites
	s.counts["reads"] += counts.Reads
	s.counts["listings"] += counts.Listings
	s.counts["violations"] += len(report.History.Violations)
	s.counts["collected volumes"] += collectedVolumeCount
}

func (s *summary) formatTable() string {
	var table strings.Builder
	table.WriteString("\n| Fault | Count | Median outage (ms) | Longest outage (ms) |\n|---|---|---|---|\n")
	for _, name := range slices.Sorted(maps.Keys(s.outages)) {
		outages := slices.Sorted(slices.Values(s.outages[name]))
		fmt.Fprintf(&table, "| %s | %d | %d | %d |\n", name, len(outages), outages[len(outages)/2].Milliseconds(), outages[len(outages)-1].Milliseconds())
	}
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(&table, "%s: %d\n", name, s.counts[name])
	}
	return table.String()
}
