package index

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// prefetchRetention is how long prefetched summaries are kept for a takeover that does not happen.
const prefetchRetention = 10 * time.Second

// Prefetch loads the summaries of a manifest that another process still owns. It writes nothing. The next Open of
// shard reuses them, also while they load, for the runs that its own manifest has too: a name has only one value (R1).
func (s *Store) Prefetch(shard clustermap.ShardID, manifest string) error {
	x, err := s.Open(shard, 0, manifest)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.prefetched[shard] = x
	s.mutex.Unlock()
	s.runtime.Go(func() {
		s.runtime.Sleep(prefetchRetention)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.prefetched[shard] == x {
			delete(s.prefetched, shard)
		}
	})
	return x.Preload()
}

// adoptPrefetched gives runs the segments of the prefetched runs with the same names, and ends that prefetch.
func (s *Store) adoptPrefetched(shard clustermap.ShardID, runs []*run) {
	s.mutex.Lock()
	prefetched := s.prefetched[shard]
	delete(s.prefetched, shard)
	s.mutex.Unlock()
	if prefetched == nil {
		return
	}
	prefetched.Close()
	for _, loaded := range prefetched.getState().runs {
		for _, opened := range runs {
			if opened.Name == loaded.Name {
				opened.segments = loaded.segments
			}
		}
	}
}
