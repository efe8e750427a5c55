package mapstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/sched"
)

const (
	// refreshPauseFactor paces RequestRefresh, as a multiple of the duration of the previous read. So slow backend servers get fewer such reads.
	refreshPauseFactor = 4
	// Until the first map is known, reads are 1/startupPauseDivisor of the time since the start apart.
	startupPauseDivisor = 16
)

// refreshTimeout limits a Refresh call.
const refreshTimeout = 5 * time.Second

// Options holds the tunables of a Watcher.
type Options struct {
	// PollInterval is the longest time between two reads of the newest version.
	PollInterval time.Duration
	// MinimumInterval is the shortest time between two reads of a version that is known to exist.
	MinimumInterval time.Duration
	// SuspicionInterval is the shortest time between two reads for RequestRefresh, or for the first map.
	SuspicionInterval time.Duration
	// MaxStaleness is the time since the last successful read after which a failed read makes CheckFreshness fail.
	MaxStaleness time.Duration
	// Exit, if set, is called with clustermap.ErrOtherHistory once the backend has a map that contradicts the known one (R32). It does not block.
	Exit func(reason error)
	// CheckFirstMap, if set, must succeed before the Watcher has any map. It may block.
	CheckFirstMap func(loaded *clustermap.Map) error
	// ActivateVersion, if set, must succeed for the ClusterVersion of a map from the backend before the Watcher uses that map (R45). It may block.
	ActivateVersion func(clusterversion.Version) error
	// Layouts may be nil. A follower makes too few calls to the backend to notice a new layout, so its source tells it of one.
	Layouts LayoutDirectory
	// BaseMap, if set, is a published map. The first read fetches only what follows it, and the Watchers of one simulation share its memory.
	BaseMap *clustermap.Map
	// PrepareMap, if set, runs before next, from the backend, replaces known. It may block for a bounded time, and must not wait for a map.
	PrepareMap func(known, next *clustermap.Map)
}

// LayoutDirectory is the part of a backend client that knows the layout of the backend.
type LayoutDirectory interface {
	GetLayoutVersion() uint64
	RequestLayoutFromNextServer()
}

// GetDefaultOptions returns the default Options.
func GetDefaultOptions() Options {
	return Options{
		PollInterval: time.Second, MinimumInterval: 20 * time.Millisecond, SuspicionInterval: 100 * time.Millisecond,
		MaxStaleness: 5 * time.Second,
	}
}

// Statistics is a snapshot of a Watcher's counters.
type Statistics struct {
	MapVersion      uint64
	ReadCount       uint64
	FailedReadCount uint64
}

// Watcher implements clustermap.Watcher on the backend. One goroutine performs all reads of that.
type Watcher struct {
	runtime sched.Runtime
	store   backend.Backend
	options Options
	logger  *slog.Logger

	// adoptionMutex orders the changes of current, and the calls of the listeners. It precedes mutex.
	adoptionMutex sync.Mutex
	current       atomic.Pointer[clustermap.Map]
	history       atomic.Pointer[deltaHistory]
	// readAt is a time at which current included every published map.
	readAt atomic.Int64
	// readDemand is for reads of the backend. callerDemand is the same, unless a follower serves it.
	readDemand, callerDemand *refreshDemand
	progress                 sched.Condition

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
	demand := newRefreshDemand(runtime)
	return &Watcher{runtime: runtime, options: options, logger: logger, readDemand: demand, callerDemand: demand}
}

func (w *Watcher) startReads(ctx context.Context, store backend.Backend) {
	w.store = store
	w.runtime.Go(func() {
		for createdAt, previousDuration := w.runtime.Now(), time.Duration(0); ctx.Err() == nil; {
			startedAt := w.runtime.Now()
			w.readNewestMap()
			readDuration := w.runtime.Now() - startedAt
			if w.GetMap() == nil { // A read that has waited for the backend's start shows no load.
				readDuration, previousDuration = min(readDuration, previousDuration), w.selectEmptyReadDuration(readDuration)
			}
			for endedAt := w.runtime.Now(); ctx.Err() == nil; {
				interval := w.getReadInterval(readDuration, endedAt-createdAt)
				if interval <= w.runtime.Now()-endedAt {
					break
				}
				w.readDemand.wake.Wait(min(interval-(w.runtime.Now()-endedAt), refreshTimeout))
			}
		}
	})
}

// selectEmptyReadDuration returns readDuration if the latest read has found no map, and 0 after any other result.
func (w *Watcher) selectEmptyReadDuration(readDuration time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if errors.Is(w.lastError, ErrNoMap) {
		return readDuration
	}
	return 0
}

// getReadInterval returns the pause after a read that took readDuration, and ended age after the Watcher's start.
func (w *Watcher) getReadInterval(readDuration, age time.Duration) time.Duration {
	w.mutex.Lock()
	isRequired, isFailing := w.requiredCount > w.startedCount, w.lastError != nil
	w.mutex.Unlock()
	current, options := w.GetMap(), &w.options
	pause := max(options.SuspicionInterval, refreshPauseFactor*readDuration)
	switch isAwaited := current != nil && w.readDemand.getAwaitedVersion() > current.Version; {
	case isRequired && !isFailing:
		return 0
	case isRequired || isAwaited && !isFailing:
		return options.MinimumInterval
	case current == nil:
		return min(max(pause, age/startupPauseDivisor), options.PollInterval)
	case isAwaited:
		return options.SuspicionInterval
	case w.readDemand.isRequested.Load():
		return min(pause, options.PollInterval)
	case w.callerDemand != w.readDemand:
		return math.MaxInt64
	}
	return options.PollInterval
}

func (w *Watcher) readNewestMap() {
	w.readDemand.takeDemand()
	w.mutex.Lock()
	w.startedCount++
	w.mutex.Unlock()
	known, startedAt := w.GetMap(), w.runtime.Now()
	loaded, deltas, err := loadMapWithDeltas(w.runtime, w.store, cmp.Or(known, w.options.BaseMap))
	if err == nil && w.options.ActivateVersion != nil {
		err = w.options.ActivateVersion(loaded.ClusterVersion)
	}
	if err == nil && known == nil && w.options.CheckFirstMap != nil {
		if err := w.options.CheckFirstMap(loaded); err != nil {
			w.finishRead(nil, err)
			return
		}
	}
	if err == nil && known != nil && loaded != known && w.options.PrepareMap != nil {
		w.options.PrepareMap(known, loaded)
	}
	if err == nil {
		err = w.adoptMap(loaded, deltas, startedAt)
	}
	if errors.Is(err, clustermap.ErrOtherHistory) && w.options.Exit != nil {
		w.options.Exit(fmt.Errorf("%w; start this node again", err))
	}
	w.finishRead(known, err)
}

// adoptMap makes loaded, which a read from startedAt on has returned, the current map, unless a push has overtaken it.
func (w *Watcher) adoptMap(loaded *clustermap.Map, deltas clustermap.Deltas, startedAt time.Duration) error {
	w.adoptionMutex.Lock()
	defer w.adoptionMutex.Unlock()
	current := cmp.Or(w.GetMap(), new(clustermap.Map))
	older, newer := current, loaded
	if loaded.Version <= current.Version {
		older, newer = loaded, current
	}
	if err := newer.CheckIncludes(older.GetPosition()); err != nil {
		return err
	}
	w.storeMap(newer, deltas, startedAt)
	return nil
}

// storeMap makes next, which results from deltas, the current map. It included every published map at readAt. It requires w.adoptionMutex.
func (w *Watcher) storeMap(next *clustermap.Map, deltas clustermap.Deltas, readAt time.Duration) {
	isNew := next != w.GetMap()
	if isNew {
		w.history.Store(w.history.Load().extendHistory(next, deltas))
		w.current.Store(next)
	}
	raiseValue(&w.readAt, int64(readAt))
	if !isNew {
		return
	}
	w.mutex.Lock()
	listeners := w.listeners
	w.mutex.Unlock()
	for _, listener := range listeners {
		listener()
	}
	w.progress.Broadcast()
}

// recordFreshness notes that the current map includes every one that was published at readAt.
func (w *Watcher) recordFreshness(readAt time.Duration) {
	raiseValue(&w.readAt, int64(readAt))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.succeededAt = max(w.succeededAt, readAt)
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
	w.readDemand.wake.Notify()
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
func (w *Watcher) RequestRefresh() { w.callerDemand.requestRefresh() }

// WaitForVersion implements clustermap.Watcher.
func (w *Watcher) WaitForVersion(minimum clustermap.Version, timeout time.Duration) *clustermap.Map {
	w.progress.WaitUntil(w.runtime, timeout, func() bool {
		if current := w.GetMap(); current != nil && current.Version >= minimum {
			return true
		}
		w.callerDemand.awaitVersion(minimum)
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
