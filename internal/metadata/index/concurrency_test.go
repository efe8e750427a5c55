package index

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

const concurrentKeyCount = 50

// concurrentWorkload runs every operation in its own goroutine. Write n stores n
// under key n % concurrentKeyCount, so a value shows how old it is.
type concurrentWorkload struct {
	runtime sched.Runtime
	index   *Index
	// The counters of started and finished writes bound what a read may return.
	startedCount, finishedCount atomic.Int64
}

func (w *concurrentWorkload) writeKey() error {
	number := int(w.startedCount.Add(1)) - 1
	w.index.Apply(formatKey(number%concurrentKeyCount), []byte(strconv.Itoa(number)), KindSet)
	w.finishedCount.Add(1)
	return nil
}

func (w *concurrentWorkload) checkLookup() error {
	oldest := w.finishedCount.Load() - concurrentKeyCount
	key := formatKey(int(w.runtime.Random() % concurrentKeyCount))
	value, _, err := w.index.Get(key)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseInt(string(value), 10, 64); err != nil || number < oldest {
		return fmt.Errorf("key %q has value %q, expected at least %d", key, value, oldest)
	}
	return nil
}

func (w *concurrentWorkload) checkScan() error {
	minimum := w.finishedCount.Load()
	snapshot := w.index.NewSnapshot()
	defer snapshot.Close()
	maximum := w.startedCount.Load()
	w.runtime.Sleep(time.Duration(w.runtime.Random() % uint64(2*time.Millisecond)))
	actual, err := scanSnapshot(snapshot, w.runtime.Random()%2 == 0)
	if err != nil {
		return err
	}
	for end := int(minimum); end <= int(maximum); end++ {
		expected := map[string]string{}
		for number := end - concurrentKeyCount; number < end; number++ {
			expected[string(formatKey(number%concurrentKeyCount))] = strconv.Itoa(number)
		}
		if maps.Equal(expected, actual) {
			return nil
		}
	}
	return fmt.Errorf("snapshot %v matches no state from write %d through %d", actual, minimum, maximum)
}

func (w *concurrentWorkload) commitCheckpoint() error {
	name, err := w.index.WriteManifest()
	if err != nil {
		return err
	}
	w.runtime.Sleep(100 * time.Microsecond)
	w.index.MarkCommitted(name)
	reopened, err := w.index.store.Open(0, 2, name)
	if err != nil {
		return err
	}
	_, err = scanSnapshot(reopened.NewSnapshot(), true)
	return err
}

func runConcurrentWorkload(t *testing.T, runtime sched.Runtime, writeCount int64) {
	store := newHookedBackend()
	store.hook = func(string) error {
		runtime.Sleep(time.Duration(runtime.Random() % uint64(100*time.Microsecond)))
		return nil
	}
	x, err := NewStore(runtime, store, getTinyOptions(), slog.New(slog.DiscardHandler)).Open(0, 1, "")
	require.NoError(t, err)
	w := &concurrentWorkload{runtime: runtime, index: x}
	for range concurrentKeyCount {
		require.NoError(t, w.writeKey())
	}
	operations := []func() error{
		w.writeKey, w.checkLookup, w.checkLookup, w.checkScan, w.checkScan, w.commitCheckpoint, x.CollectGarbage,
		func() error { x.Freeze(); return x.Flush(1, nil) },
		func() error { return x.Merge(context.Background(), 0) },
	}
	require.NoError(t, sched.RunParallel(runtime, len(operations), len(operations), func(index int) error {
		for w.finishedCount.Load() < writeCount {
			if err := operations[index](); err != nil {
				return err
			}
			runtime.Sleep(20 * time.Microsecond)
		}
		return nil
	}))
	statistics := x.store.GetStatistics()
	require.Positive(t, statistics.MergeCount)
	require.Positive(t, statistics.DeletedKeyCount)
}

func TestConcurrentOperationsInSimulation(t *testing.T) {
	for seed := range uint64(30) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			runConcurrentWorkload(t, s.StartProcess("owner"), 600)
		}), "seed %d", seed)
	}
}

func TestConcurrentOperationsOnThreads(t *testing.T) {
	runConcurrentWorkload(t, sched.NewSystem(), 1500)
}
