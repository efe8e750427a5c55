// Package clustermaptest provides a clustermap.Watcher whose map is set by the test.
package clustermaptest

import (
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// Watcher implements clustermap.Watcher without a backend.
type Watcher struct {
	runtime   sched.Runtime
	current   atomic.Pointer[clustermap.Map]
	changed   sched.Condition
	mutex     sync.Mutex
	listeners []func()
}

// NewWatcher returns a Watcher whose map is initial, which may be nil.
func NewWatcher(runtime sched.Runtime, initial *clustermap.Map) *Watcher {
	watcher := &Watcher{runtime: runtime}
	watcher.current.Store(initial)
	return watcher
}

// SetMap replaces the map and calls the listeners.
func (w *Watcher) SetMap(next *clustermap.Map) {
	w.current.Store(next)
	w.changed.Broadcast()
	w.mutex.Lock()
	listeners := w.listeners
	w.mutex.Unlock()
	for _, listener := range listeners {
		listener()
	}
}

// UpdateMap passes a deep copy of the map, with Version incremented, to edit,
// and sets and returns the result. Calls must not be concurrent.
func (w *Watcher) UpdateMap(edit func(next *clustermap.Map)) *clustermap.Map {
	next := new(clustermap.Map)
	encoded, err := w.GetMap().MarshalMsg(nil)
	if err == nil {
		_, err = next.UnmarshalMsg(encoded)
	}
	if err != nil {
		panic(err)
	}
	next.Version++
	edit(next)
	w.SetMap(next)
	return next
}

// GetMap implements clustermap.Watcher.
func (w *Watcher) GetMap() *clustermap.Map { return w.current.Load() }

// Refresh implements clustermap.Watcher.
func (w *Watcher) Refresh() (*clustermap.Map, error) { return w.GetMap(), nil }

// IsRecent implements clustermap.Watcher.
func (*Watcher) IsRecent() bool { return true }

// EstimateClusterTime implements clustermap.Watcher.
func (w *Watcher) EstimateClusterTime() clustermap.ClusterTime { return w.GetMap().ClusterTime }

// RequestRefresh implements clustermap.Watcher.
func (*Watcher) RequestRefresh() {}

// WaitForVersion implements clustermap.Watcher.
func (w *Watcher) WaitForVersion(minimum clustermap.Version, timeout time.Duration) *clustermap.Map {
	w.changed.WaitUntil(w.runtime, timeout, func() bool {
		current := w.GetMap()
		return current != nil && current.Version >= minimum
	})
	return w.GetMap()
}

// Subscribe implements clustermap.Watcher.
func (w *Watcher) Subscribe(listener func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.listeners = append(w.listeners, listener)
}
