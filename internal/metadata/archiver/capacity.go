package archiver

import (
	"time"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
)

// probeFactor is the ratio of a probe to the free space that the copies need, so that further deletions rarely need another one.
const probeFactor = 2

// spaceEstimate is what the coordinator knows about the space for copies of live bodies in the archive with archiveID.
type spaceEstimate struct {
	archiveID uint64
	// capacityBytes is the result of the probe that has ended at probedAt, a Runtime.Now. Both are 0 before the first.
	capacityBytes int64
	probedAt      time.Duration
	// retryDelay is the least time from probedAt to the next probe. It doubles with each that a failed put ends, and is 0 after any other.
	retryDelay time.Duration
	// postponedCount is as in archive.SparsePacks.
	postponedCount int
}

func (c *coordinator) getSpaceEstimate(settings *clustermap.BackupSettings) spaceEstimate {
	if estimate := c.space.Load(); estimate != nil && estimate.archiveID == settings.ArchiveID {
		return *estimate
	}
	return spaceEstimate{archiveID: settings.ArchiveID}
}

// runSpaceChecks has its own goroutine, since a probe takes as long as the copies, and must delay no round or pruning.
func (c *coordinator) runSpaceChecks() {
	runtime := c.Endpoint.Runtime
	c.space.Store(nil)
	var checkedAt time.Duration
	for current := c.Watcher.GetMap(); c.isCoordinator(current); current = c.Watcher.GetMap() {
		// The files of a crashed probe may stop the rounds, so failures also start a check.
		interval := getPruneInterval(current.Backup.Settings.Keep)
		if current.Backup.Progress.Failure != "" {
			interval = min(interval, roundBackoff.MaxDelay)
		}
		if c.usesClaims() && (checkedAt == 0 || runtime.Now()-checkedAt >= interval) {
			if err := c.checkSpace(current); err != nil {
				c.Logger.Debug("checking the free space of the archive failed", "error", err)
			}
			checkedAt = runtime.Now()
		}
		runtime.Sleep(checkInterval)
	}
}

// checkSpace updates c.space. It probes an archive that reports no free space, if the copies that are due need more than a probe has found.
// A probe's result lasts for Keep, since the quota may change.
func (c *coordinator) checkSpace(current *clustermap.Map) error {
	runtime, settings := c.Endpoint.Runtime, &current.Backup.Settings
	target, err := c.openArchive(settings)
	if err != nil {
		return err
	}
	if err := archive.DeleteFillers(target); err != nil {
		return err
	}
	head, _, err := c.readBase(target, current)
	if err != nil {
		return err
	}
	estimate := c.getSpaceEstimate(settings)
	if runtime.Now()-estimate.probedAt >= settings.Keep {
		estimate.capacityBytes = 0
	}
	packs, err := archive.FindSparsePacks(target, head.Shards, estimate.capacityBytes)
	if err != nil {
		return err
	}
	if packs.ProbeBytes > 0 && runtime.Now()-estimate.probedAt >= min(estimate.retryDelay, settings.Keep) {
		isCanceled := func() bool {
			latest := c.Watcher.GetMap()
			return !c.isCoordinator(latest) || latest.Backup.Settings.ArchiveID != settings.ArchiveID
		}
		capacityBytes, isLimited, err := archive.ProbeCapacity(target, probeFactor*packs.ProbeBytes, runtime.Random(), isCanceled)
		if err != nil {
			return err
		}
		if estimate.retryDelay = min(2*max(estimate.retryDelay, getPruneInterval(settings.Keep)), settings.Keep); !isLimited {
			estimate.retryDelay = 0
		}
		// The owners use the capacity also if pruning has deleted a run of head meanwhile.
		estimate.capacityBytes, estimate.probedAt = capacityBytes, runtime.Now()
		c.space.Store(new(estimate))
		if packs, err = archive.FindSparsePacks(target, head.Shards, estimate.capacityBytes); err != nil {
			return err
		}
	}
	estimate.postponedCount = packs.PostponedCount
	c.space.Store(&estimate)
	return nil
}
