// Package faults_test injects faults into real processes under load, and checks the clients' record against P1 to P5.
package faults_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/config"
	"tenure/internal/localcluster"
	"tenure/internal/localcluster/clustertest"
	"tenure/internal/verify"
)

var (
	clusterCount = flag.Int("clusters", 2, "the number of clusters; they alternate between the backends")
	faultCount   = flag.Int("faults", 15, "the number of faults in each cluster")
	firstSeed    = flag.Uint64("seed", 1, "selects the order of the faults and their victims")
)

type injector struct {
	*clustertest.Cluster
	t        *testing.T
	random   *rand.Rand
	network  *network
	verifier *verify.Verifier
	// corrupted is the process that may exit by itself.
	corrupted atomic.Pointer[localcluster.Process]
}

// kindSummary counts the faults of one kind, and holds the longest outage of a key that began during one.
type kindSummary struct {
	count         int
	longestOutage time.Duration
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real clusters")
	}
	var mutex sync.Mutex
	summaries := map[string]kindSummary{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(summaries)) {
			t.Logf("%-28s %4d faults, longest outage %v", name, summaries[name].count, summaries[name].longestOutage.Round(time.Millisecond))
		}
	})
	// The clusters take consecutive parts of one sequence, so the default run has every kind.
	var schedule []faultKind
	for random := rand.New(rand.NewPCG(*firstSeed, 0)); len(schedule) < *clusterCount**faultCount; {
		kinds := listFaultKinds()
		random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		schedule = append(schedule, kinds...)
	}
	for index := range *clusterCount {
		backend := []string{config.BackendOrdered, config.BackendWideColumn}[index%2]
		t.Run(fmt.Sprint(backend, "-", index), func(t *testing.T) {
			t.Parallel()
			report := startInjector(t, backend, uint64(index)).injectFaults(schedule[index**faultCount:][:*faultCount])
			mutex.Lock()
			addSummaries(summaries, report)
			mutex.Unlock()
			t.Log(report.FormatText())
			require.NoError(t, report.GetError())
		})
	}
}

func startInjector(t *testing.T, backend string, stream uint64) *injector {
	started := &injector{t: t, random: rand.New(rand.NewPCG(*firstSeed, 1+stream)), network: newNetwork(t)}
	started.Cluster = clustertest.Start(t, localcluster.Options{
		Backend: backend,
		Configure: func(settings *config.Config) {
			started.network.insertProxies(settings)
			settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = "1MiB", "1s", "5s"
		},
		OnExit: func(process *localcluster.Process, err error) {
			if started.corrupted.Load() != process {
				t.Errorf("%s exited unexpectedly: %v\n%s", process.Name, err, process.ReadLogTail(100))
			}
		},
	})
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 6, 150
	options.CheckCopies = verify.NewCopyCheck(started.GetAdminClient(), clustertest.ReadyTimeout)
	var err error
	started.verifier, err = verify.Start(t.Context(), started.NewClient("faults"), options)
	require.NoError(t, err)
	return started
}

func (i *injector) injectFaults(schedule []faultKind) *verify.Report {
	i.waitForRecovery()
	for _, kind := range schedule {
		victim := i.drawOtherProcess(kind.role, nil)
		i.t.Logf("%s %s: %s", time.Now().Format(time.TimeOnly), kind.name, victim.Name)
		i.verifier.RecordEvent(kind.name)
		kind.inject(i, victim)
		i.waitForRecovery()
	}
	return i.verifier.Finish(i.t.Context())
}

// waitForRecovery keeps faults apart: P1 and P5 cover the loss of one disk at a time.
func (i *injector) waitForRecovery() {
	target := i.verifier.GetAnswerCount() + 100
	require.Eventually(i.t, func() bool { return i.verifier.GetAnswerCount() >= target }, clustertest.ReadyTimeout, 10*time.Millisecond)
	i.WaitForHealth()
}

func (i *injector) drawOtherProcess(role config.Role, excluded *localcluster.Process) *localcluster.Process {
	candidates := slices.DeleteFunc(slices.Clone(i.GetProcesses(role)), func(process *localcluster.Process) bool { return process == excluded })
	return candidates[i.random.IntN(len(candidates))]
}

func addSummaries(summaries map[string]kindSummary, report *verify.Report) {
	for _, event := range report.Events {
		summary := summaries[event.Description]
		summary.count++
		summaries[event.Description] = summary
	}
	for _, outage := range report.Outages {
		// An outage can begin with a request that was sent just before its fault, so its midpoint is used.
		midpoint := report.StartTime.Add(outage.Start + outage.Duration/2)
		if next := sort.Search(len(report.Events), func(index int) bool { return report.Events[index].Time.After(midpoint) }); next > 0 {
			summary := summaries[report.Events[next-1].Description]
			summary.longestOutage = max(summary.longestOutage, outage.Duration)
			summaries[report.Events[next-1].Description] = summary
		}
	}
}
