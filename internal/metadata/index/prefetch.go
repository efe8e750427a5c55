package index

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// prefetchRetention is how long prefetched summaries are kept for a takeover that does not happen.
const prefetchRetention = 10 * time.Second

// prefetchedIndex is an Index that was opened from record, which is the immutable content of manifest.
type prefetchedIndex struct {
	index    *Index
	manifest string
	record   *manifestRecord
}

// Prefetch loads the summaries of a manifest that another process still owns. It writes nothing. The next Open of
// shard reuses that manifest, and the summaries of the runs that its own has too, also while they load: a name has only one value (R1).
func (s *Store) Prefetch(shard clustermap.ShardID, manifest string) error {
	x, record, err := s.openManifest(shard, 0, manifest)
	if err != nil {
		return err
	}
	prefetched := &prefetchedIndex{index: x, manifest: manifest, record: record}
	s.mutex.Lock()
	s.prefetched[shard] = prefetched
	s.mutex.Unlock()
	s.runtime.Go(func() {
		s.runtime.Sleep(prefetchRetention)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.prefetched[shard] == prefetched {
			delete(s.prefetched, shard)
		}
	})
	return x.Preload()
}

// loadManifest returns the record of the manifest with the given name, which it reads unless a prefetch of shard has.
func (x *Index) loadManifest(shard clustermap.ShardID, name string) (*manifestRecord, error) {
	x.store.mutex.Lock()
	prefetched := x.store.prefetched[shard]
	x.store.mutex.Unlock()
	if prefetched != nil && prefetched.manifest == name {
		return prefetched.record, nil
	}
	return x.readManifest(name)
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
	prefetched.index.Close()
	for _, loaded := range prefetched.index.getState().runs {
		for _, opened := range runs {
			if opened.Name == loaded.Name {
				opened.segments = loaded.segments
			}
		}
	}
}
