package clustermap

import "time"

// Watcher follows the published maps for one process. It never goes back to a lower version.
type Watcher interface {
	// GetMap returns the newest known map without blocking, or nil before the first is known.
	GetMap() *Map
	// Refresh returns a map at least as new as every map that was published before
	// the call. Concurrent calls share backend reads.
	Refresh() (*Map, error)
	// IsRecent reports whether GetMap now includes every map that was published two
	// poll intervals ago. It is false after a pause of the process, and while reads fail.
	IsRecent() bool
	// EstimateClusterTime returns the time of GetMap, which is not nil, plus the time since that was last known to be the newest.
	// No later map is ahead of it by more than one step of the controller plus the time that has passed.
	EstimateClusterTime() ClusterTime
	// RequestRefresh starts a rate-limited refresh in the background. It never blocks.
	RequestRefresh()
	// WaitForVersion returns a map whose version is at least minimum, refreshing
	// as needed. After timeout it returns the newest known map.
	WaitForVersion(minimum Version, timeout time.Duration) *Map
	// Subscribe calls listener, which must not block, after GetMap's result changes.
	Subscribe(listener func())
}
