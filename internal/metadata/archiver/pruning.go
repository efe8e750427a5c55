package archiver

import (
	"cmp"
	"fmt"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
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
		_, pruneErr := archive.Prune(target, current.ClusterTime.Add(-settings.Keep), runtime.GetWallTime())
		if err = cmp.Or(pruneErr, auditErr); err != nil {
			err = fmt.Errorf("check and prune the archive: %w", err)
			c.Logger.Warn("pruning the archive failed", "error", err)
		}
		c.pruneErr.Store(&err)
		prunedAt, startedAt = runtime.Now(), current.Backup.StartedAt
	}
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
