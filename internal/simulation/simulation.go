// Package simulation runs a whole cluster of the production components in the
// deterministic simulator. A seed selects a Scenario, the faults and every
// interleaving. A run checks safety throughout, and liveness after the faults end.
// docs/testing.md describes how to run and debug it.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// Result describes one run.
type Result struct {
	// Err is nil if the run found no violation.
	Err error
	// TraceHash is equal in exact replays.
	TraceHash uint64
	// Counts holds the faults injected and the protocol paths reached, by kind.
	Counts      map[string]int64
	VirtualTime time.Duration
	StepCount   uint64
	History     *history.Report
}

// Run simulates scenario. If logOutput is not nil, it receives every process's
// log, the faults, the maps and the clients' attempts, stamped with virtual time.
func Run(scenario Scenario, logOutput io.Writer) Result {
	var s *simulator.Simulator
	var clients *workload
	err := simulator.Run(scenario.Seed, simulator.GetDefaultOptions(), func(started *simulator.Simulator) {
		s = started
		c := startCluster(s, scenario, newLogger(s, logOutput))
		err := c.waitForFormation()
		if err == nil {
			clients = startWorkload(c)
			if scenario.Mode == ModeSingle {
				clients.startAvailabilityProbes()
			}
			c.Go(c.runRecoverabilityChecks)
			if scenario.MovesBackendSlots {
				c.Go(c.runBackendMoves)
			}
			newInjector(c).runFaults()
			err = cmp.Or(clients.checkRecovery(), c.checkNoLossIsReported())
		}
		if err == nil && scenario.UpgradesCluster {
			err = c.completeUpgrade()
		}
		if err != nil {
			s.Fail(err)
		}
	})
	result := Result{Err: err, TraceHash: s.GetTraceHash(), Counts: s.GetFaultCounts(), VirtualTime: s.Now(), StepCount: s.GetStepCount()}
	if clients != nil {
		options := history.GetDefaultOptions()
		// TestSeeds requires enough traffic over all of its seeds, since one run may be unavailable throughout.
		options.Concurrency, options.Minimum = 1, history.Counts{}
		if scenario.Mode != ModeSingle {
			options.MaxOutage = 0
		}
		result.History = history.Check(clients.recorder.GetOperations(), options)
		if err == nil {
			result.Err = result.History.GetError()
		}
	}
	if result.Err != nil {
		result.Err = fmt.Errorf("%v: %w", &scenario, result.Err)
	}
	return result
}

func newLogger(s *simulator.Simulator, output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", s.Now().Seconds()))
			}
			return attribute
		},
	}))
}

// Summary accumulates results. Its zero value is ready to use.
type Summary struct {
	RunCount    int
	Errors      []error
	VirtualTime time.Duration
	StepCount   uint64
	// Counts holds the totals by kind, and SeedCounts the number of runs in which each kind occurred.
	Counts, SeedCounts map[string]int64
	// LongestSingleFaultOutage is over the runs in ModeSingle, and occurred in LongestOutageSeed.
	LongestSingleFaultOutage time.Duration
	LongestOutageSeed        uint64
}

// AddResult adds the result of scenario.
func (s *Summary) AddResult(scenario Scenario, result Result) {
	if s.RunCount++; s.Counts == nil {
		s.Counts, s.SeedCounts = map[string]int64{}, map[string]int64{}
	}
	if result.Err != nil {
		s.Errors = append(s.Errors, result.Err)
	}
	s.VirtualTime, s.StepCount = s.VirtualTime+result.VirtualTime, s.StepCount+result.StepCount
	addCount := func(kind string, count int64) {
		s.Counts[kind] += count
		s.SeedCounts[kind] += min(count, 1)
	}
	for kind, count := range result.Counts {
		addCount(kind, count)
	}
	if result.History == nil {
		return
	}
	counts := result.History.Counts
	addCount("requests: acknowledged writes", int64(counts.AcknowledgedWrites))
	addCount("requests: refused writes", int64(counts.RefusedWrites))
	addCount("requests: unknown writes", int64(counts.UnknownWrites))
	addCount("requests: replayed writes", int64(counts.ReplayedWrites))
	addCount("requests: reads", int64(counts.Reads))
	addCount("requests: listings", int64(counts.Listings))
	if outage := result.History.LongestOutage.Duration; scenario.Mode == ModeSingle && outage > s.LongestSingleFaultOutage {
		s.LongestSingleFaultOutage, s.LongestOutageSeed = outage, scenario.Seed
	}
}

// GetError returns the errors of all failed runs, or nil.
func (s *Summary) GetError() error { return errors.Join(s.Errors...) }

// String returns the totals and a table of the counts.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds, %d failed; %v of virtual time in %d steps; longest outage for a single fault %v (seed %d)\n%-48s %12s %8s\n",
		s.RunCount, len(s.Errors), s.VirtualTime.Round(time.Second), s.StepCount,
		s.LongestSingleFaultOutage.Round(time.Millisecond), s.LongestOutageSeed, "kind", "count", "seeds")
	for _, kind := range slices.Sorted(maps.Keys(s.Counts)) {
		fmt.Fprintf(&text, "%-48s %12d %8d\n", kind, s.Counts[kind], s.SeedCounts[kind])
	}
	return text.String()
}
