package metadata

import (
	"slices"

	"tenure/internal/metadata/usage"
)

// correctLiveBytes scans one group whose rows count much expired data, if there is one, and corrects their counts of live bytes.
func (s *shard) correctLiveBytes(pause PauseFunc) error {
	view, overcounted, err := s.findOvercountedGroup()
	if overcounted == nil {
		return err
	}
	defer view.snapshot.Close()
	key := overcounted.Key
	counted, err := countRanges(view, []keyRange{getObjectRange(key.Bucket, key.Prefix)}, pause)
	if err != nil {
		return err
	}
	l := s.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.total.GetGroup(key).CorrectLiveBytes(overcounted.Volumes, counted.GetGroup(key).Volumes)
	l.needsBase = true
	return nil
}

// findOvercountedGroup returns nil, or a copy of a group's rows with the view that they describe. The caller closes that view.
func (s *shard) findOvercountedGroup() (shardView, *usage.Group, error) {
	l := s.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The reports keep the table pruned and current enough for this choice.
	current := s.owner.Watcher.GetMap()
	position := slices.IndexFunc(l.total.Groups, func(group usage.Group) bool { return group.IsOvercounted(current) })
	if position < 0 {
		return shardView{}, nil, nil
	}
	key := l.total.Groups[position].Key
	view, err := s.takeCountedView()
	if err != nil {
		return shardView{}, nil, err
	}
	return view, &usage.Group{Key: key, Volumes: slices.Clone(l.total.GetGroup(key).Volumes)}, nil
}
