package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// The archive is pruned and audited pruneCount times within Keep, and at least once in maxPruneInterval.
	pruneCount       = 8
	maxPruneInterval = time.Hour
	// maxMissingFileCount limits the files that one round replaces. The next audit finds the others.
	maxMissingFileCount = 100_000
)

func getPruneInterval(keep time.Duration) time.Duration {
	return min(keep/pruneCount, maxPruneInterval)
}

// runPruning continues while rounds fail, since it may free the space that they need.
func (c *coordinator) runPruning() {
	runtime := c.Endpoint.Runtime
	c.pruneErr.Store(nil)
	var prunedAt time.Duration
	for startedAt := int64(-1); ; runtime.Sleep(checkInterval) {
		current := c.Watcher.GetMap()
		if !c.isCoordinator(current) {
			return
		}
		settings := &current.Backup.Settings
		if startedAt == current.Backup.StartedAt && runtime.Now()-prunedAt < getPruneInterval(settings.Keep) {
			continue
		}
		target, err := c.openArchive(settings)
		if err != nil { // The rounds report it.
			runtime.Sleep(pollDuration)
			continue
		}
		auditErr := c.auditHead(target, current)
		pruneErr := c.pruneArchive(target, current)
		if errors.Is(pruneErr, errSuperseded) {
			pruneErr = nil
		}
		if err = cmp.Or(pruneErr, auditErr); err != nil {
			err = fmt.Errorf("check and prune the archive: %w", err)
			c.Logger.Warn("pruning the archive failed", "error", err)
		}
		c.pruneErr.Store(&err)
		prunedAt, startedAt = runtime.Now(), current.Backup.StartedAt
	}
}

// pruneArchive deletes what has expired under planned, unless the archive has a second writer (R63).
func (c *coordinator) pruneArchive(target store.Store, planned *clustermap.Map) error {
	ids, err := archive.ListPoints(target)
	if err != nil {
		return err
	}
	current, err := c.confirmPruning(target, planned)
	if err != nil {
		return err
	}
	chain := archive.GetChain(current)
	if slices.ContainsFunc(ids, chain.Excludes) {
		return c.recordConflict(target, chain)
	}
	keepFrom := planned.ClusterTime.Add(-planned.Backup.Settings.Keep)
	_, err = archive.Prune(pruningStore{target, c, planned}, chain, keepFrom, c.Endpoint.Runtime.GetWallTime())
	return err
}

// confirmPruning returns the newest map, if that and the archive still permit a pruning under planned (R64).
func (c *coordinator) confirmPruning(target store.Store, planned *clustermap.Map) (*clustermap.Map, error) {
	if _, err := c.openArchive(&planned.Backup.Settings); err != nil {
		return nil, err
	}
	if err := checkConflict(target); err != nil {
		return nil, err
	}
	current, err := c.Watcher.Refresh()
	if err == nil && (!c.isCoordinator(current) || current.Backup.ChosenAt != planned.Backup.ChosenAt ||
		current.Backup.Settings.Keep > planned.Backup.Settings.Keep) {
		err = errSuperseded
	}
	return current, err
}

// pruningStore confirms the pruning before each deletion.
type pruningStore struct {
	store.Store
	coordinator *coordinator
	planned     *clustermap.Map
}

func (p pruningStore) Delete(names ...string) error {
	p.coordinator.deletionLock.Acquire(1, sched.Forever)
	defer p.coordinator.deletionLock.Release(1)
	if _, err := p.coordinator.confirmPruning(p.Store, p.planned); err != nil {
		return err
	}
	return p.Store.Delete(names...)
}

func (e *environment) handleDeletionWait(*rpc.Empty) (*rpc.Empty, error) {
	if !e.deletionLock.Acquire(1, archiveCallTimeout) {
		return nil, fmt.Errorf("%w within %s", errStoreTimeout, archiveCallTimeout)
	}
	e.deletionLock.Release(1)
	return &rpc.Empty{}, nil
}

// WaitForDeletions returns once no metadata server deletes files under the settings of an earlier map than that of watcher (R64).
func WaitForDeletions(endpoint rpc.Endpoint, watcher clustermap.Watcher) error {
	current := watcher.GetMap()
	if current.ClusterVersion < archive.ClaimVersion {
		return nil
	}
	return sched.RunParallel(endpoint.Runtime, len(current.Members), len(current.Members), func(index int) error {
		member := &current.Members[index]
		isMember := func() bool { watcher.RequestRefresh(); return watcher.GetMap().FindMember(member.Incarnation) != nil }
		_, err := waitForDeletions.CallWhile(endpoint, member.GetPeer(), archiveCallTimeout+callTimeout, &rpc.Empty{}, pollDuration, isMember)
		if err != nil {
			err = fmt.Errorf("metadata server %s may still finish one deletion of expired files: %w", member.Name, err)
		}
		return err
	})
}

// auditHead makes the next round replace the files of the head that the archive has lost. Otherwise every later restore point would need them.
func (c *coordinator) auditHead(target store.Store, current *clustermap.Map) error {
	head, _, err := c.readBase(target, current)
	if err != nil {
		return err
	}
	missing, err := archive.ListMissingFiles(target, head)
	if len(missing) == 0 {
		return err
	}
	// An absent mount lists no file.
	if _, err := c.openArchive(&current.Backup.Settings); err != nil {
		return err
	}
	c.Logger.Warn("the archive has lost files; shipping their content again", "file_count", len(missing), "first_file", missing[0].GetName())
	c.missingFiles.Store(new(missing[:min(len(missing), maxMissingFileCount)]))
	return nil
}
