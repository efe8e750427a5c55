package mapstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// refreshIntervalPerServer paces RequestRefresh. When the controller or an owner fails, every process
// calls that until the next map, and reads from the three backend servers that the election needs.
const refreshIntervalPerServer = time.Millisecond

// refreshPauseFactor paces it too, as a multiple of the duration of the previous read. So slow backend servers get fewer such reads.
const refreshPauseFactor = 4

// refreshTimeout limits a Refresh call.
const refreshTimeout = 5 * time.Second

// Options holds the tunables of a Watcher.
type Options struct {
	// PollInterval is the longest time between two reads of the newest version.
	PollInterval time.Duration
	// MinimumInterval is the shortest time between two reads that no Refresh call waits for.
	MinimumInterval time.Duration
	// StartupInterval replaces PollInterval until the first map is known.
	StartupInterval time.Duration
	// MaxStaleness is the time since the last successful read after which a failed read makes CheckFreshness fail.
	MaxStaleness time.Duration
	// Exit, if set, is called with clustermap.ErrOtherHistory once the backend has a map that contradicts the known one (R32). It does not block.
	Exit func(reason error)
	// CheckFirstMap, if set, must succeed before the Watcher has any map. It may block.
	CheckFirstMap func(loaded *clustermap.Map) error
	// PrepareMap, if set, runs before next replaces known. It may block for a bounded time, and must not wait for a map.
	PrepareMap func(known, next *clustermap.Map)
}

// GetDefaultOptions returns the default Options.
func GetDefaultOptions() Options {
	return Options{
		PollInterval: time.Second, MinimumInterval: 20 * time.Millisecond, StartupInterval: 100 * time.Millisecond,
		MaxStaleness: 5 * time.Second,
	}
}

// Statistics is a snapshot of a Watcher's counters.
type Statistics struct {
	MapVersion      uint64
	ReadCount       uint64
	FailedReadCount uint64
}

// Watcher implements clustermap.Watcher on the backend. One goroutine performs all reads.
type Watcher struct {
	runtime sched.Runtime
	store   backend.Backend
	options Options
	logger  *slog.Logger

	current   atomic.Pointer[clustermap.Map]
	requested atomic.Bool // A background read is requested.
	awaited   atomic.Bool // A caller waits for a version that is known to exist.
	// readAt is the start of the latest successful read.
	readAt   atomic.Int64
	wake     sched.Signal
	progress sched.Condition

	mutex         sync.Mutex
	listeners     []func()
	startedCount  uint64
	finishedCount uint64
	requiredCount uint64 // The number of started reads that Refresh calls need.
	succeededRead uint64 // The number of the latest successful read.
	succeededAt   time.Duration
	failedCount   uint64
	lastError     error
}

// NewWatcher starts following the maps in store until ctx is canceled. It does not block.
func NewWatcher(ctx context.Context, runtime sched.Runtime, store backend.Backend, options Options, logger *slog.Logger) *Watcher {
	watcher := newWatcher(runtime, options, logger)
	watcher.startReads(ctx, store)
	return watcher
}

func newWatcher(runtime sched.Runtime, options Options, logger *slog.Logger) *Watcher {
	return &Watcher{runtime: runtime, options: options, logger: logger, wake: runtime.NewSignal()}
}

func (w *Watcher) startReads(ctx context.Context, store backend.Backend) {
	w.store = store
	w.runtime.Go(func() {
		for ctx.Err() == nil {
			startedAt := w.runtime.Now()
			w.readNewestMap()
			w.waitForNextRead(w.runtime.Now() - startedAt)
		}
	})
}

func (w *Watcher) waitForNextRead(readDuration time.Duration) {
	start := w.runtime.Now()
	for {
		w.mutex.Lock()
		required, failing := w.requiredCount > w.startedCount, w.lastError != nil
		w.mutex.Unlock()
		interval := w.options.PollInterval
		switch {
		case required && !failing:
			return
		case required || w.requested.Load() && !failing:
			interval = w.options.MinimumInterval
		case w.GetMap() == nil:
			interval = w.options.StartupInterval
		case w.requested.Load():
			interval = min(w.options.StartupInterval, interval)
		}
		if current := w.GetMap(); current != nil && !required && !w.awaited.Load() {
			pause := max(time.Duration(len(current.Members)+len(current.StorageServers))*refreshIntervalPerServer, refreshPauseFactor*readDuration)
			interval = max(interval, min(pause, w.options.PollInterval))
		}
		remaining := interval - (w.runtime.Now() - start)
		if remaining <= 0 {
			return
		}
		w.wake.Wait(remaining)
	}
}

func (w *Watcher) readNewestMap() {
	w.requested.Store(false)
	w.awaited.Store(false)
	w.mutex.Lock()
	w.startedCount++
	w.mutex.Unlock()
	known, startedAt := w.GetMap(), w.runtime.Now()
	loaded, err := LoadMap(w.runtime, w.store, known)
	if err == nil && known == nil && w.options.CheckFirstMap != nil {
		if err := w.options.CheckFirstMap(loaded); err != nil {
			w.finishRead(nil, err)
			return
		}
	}
	if errors.Is(err, clustermap.ErrOtherHistory) && w.options.Exit != nil {
		w.options.Exit(fmt.Errorf("%w; start this node again", err))
	}
	if err == nil && known != nil && loaded != known && w.options.PrepareMap != nil {
		w.options.PrepareMap(known, loaded)
	}
	if err == nil {
		w.current.Store(loaded)
		w.readAt.Store(int64(startedAt))
	}
	if err == nil && loaded != known {
		w.mutex.Lock()
		listeners := w.listeners
		w.mutex.Unlock()
		for _, listener := range listeners {
			listener()
		}
	}
	w.finishRead(known, err)
}

func (w *Watcher) finishRead(known *clustermap.Map, err error) {
	w.mutex.Lock()
	firstFailure := err != nil && w.lastError == nil && known != nil
	w.finishedCount, w.lastError = w.startedCount, err
	if err == nil {
		w.succeededRead, w.succeededAt = w.finishedCount, w.runtime.Now()
	} else {
		w.failedCount++
	}
	w.mutex.Unlock()
	w.progress.Broadcast()
	if firstFailure {
		w.logger.Warn("cannot read the cluster map", "error", err)
	}
}

// GetMap implements clustermap.Watcher.
func (w *Watcher) GetMap() *clustermap.Map { return w.current.Load() }

// Refresh implements clustermap.Watcher. It returns ErrNoMap if no map is published.
func (w *Watcher) Refresh() (*clustermap.Map, error) {
	w.mutex.Lock()
	required := w.startedCount + 1
	w.requiredCount = required
	w.mutex.Unlock()
	w.wake.Notify()
	var err error
	finished := w.progress.WaitUntil(w.runtime, refreshTimeout, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err = w.lastError; w.succeededRead >= required {
			err = nil
		}
		return w.finishedCount >= required
	})
	if !finished {
		return nil, fmt.Errorf("refresh the cluster map: no reply from the backend within timeout=%s", refreshTimeout)
	}
	if err != nil {
		return nil, fmt.Errorf("refresh the cluster map: %w", err)
	}
	return w.GetMap(), nil
}

// IsRecent implements clustermap.Watcher.
func (w *Watcher) IsRecent() bool {
	readAt := time.Duration(w.readAt.Load())
	return w.GetMap() != nil && w.runtime.Now() < readAt+2*w.options.PollInterval
}

// EstimateClusterTime implements clustermap.Watcher.
func (w *Watcher) EstimateClusterTime() clustermap.ClusterTime {
	readAt := time.Duration(w.readAt.Load()) // It is stored after its map.
	return w.GetMap().ClusterTime.Add(w.runtime.Now() - readAt)
}

// RequestRefresh implements clustermap.Watcher.
func (w *Watcher) RequestRefresh() {
	if !w.requested.Load() && !w.requested.Swap(true) {
		w.wake.Notify()
	}
}

// WaitForVersion implements clustermap.Watcher.
func (w *Watcher) WaitForVersion(minimum clustermap.Version, timeout time.Duration) *clustermap.Map {
	w.progress.WaitUntil(w.runtime, timeout, func() bool {
		if current := w.GetMap(); current != nil && current.Version >= minimum {
			return true
		}
		if w.RequestRefresh(); !w.awaited.Swap(true) {
			w.wake.Notify()
		}
		return false
	})
	return w.GetMap()
}

// Subscribe implements clustermap.Watcher.
func (w *Watcher) Subscribe(listener func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.listeners = append(w.listeners, listener)
}

// CheckFreshness returns an error if the latest read has failed, and none has succeeded within MaxStaleness.
func (w *Watcher) CheckFreshness() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if age := w.runtime.Now() - w.succeededAt; w.lastError != nil && age > w.options.MaxStaleness {
		return fmt.Errorf("the cluster map has been unreadable for %s: %w", age.Round(time.Second), w.lastError)
	}
	return nil
}

// GetStatistics returns a snapshot of the counters.
func (w *Watcher) GetStatistics() Statistics {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	statistics := Statistics{ReadCount: w.finishedCount, FailedReadCount: w.failedCount}
	if current := w.GetMap(); current != nil {
		statistics.MapVersion = uint64(current.Version)
	}
	return statistics
}
