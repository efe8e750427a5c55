package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	checkInterval   = 100 * time.Millisecond
	maxFailureBytes = 1000
	// reportDelay is the time for which owners must fail before the map has the cause. A takeover makes them fail for less (P5).
	reportDelay = 15 * time.Second
)

var (
	// roundBackoff keeps the holds of failing cuts to a small share of the time.
	roundBackoff  = sched.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: time.Minute}
	errSuperseded = errors.New("the backup has changed, or another server coordinates it")
)

// transientError is an error that the failure of a server may cause.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

// coordinator runs the rounds and the pruning while its server is the planner. Any number may run at once (R49).
type coordinator struct {
	*environment
	relayed rpc.Endpoint
	// pruneErr is the result of the last pruning.
	pruneErr atomic.Pointer[error]
	// missingFiles is set from an audit that has found some until a round has replaced them in every shard.
	missingFiles atomic.Pointer[[]archive.FileID]
	// space is nil until checkSpace has a result.
	space atomic.Pointer[spaceEstimate]

	// The remaining fields belong to runRounds. A zero time has passed.
	holdTimeout              time.Duration
	nextPointAt, nextRoundAt time.Duration
	failureCount             int
	failingSince, retryAt    time.Duration
	attemptedRequest         clustermap.Version
	// lastPublished is the last restore point that this process has claimed and stored.
	lastPublished archive.PointID
}

func startCoordinator(shared *environment) {
	c := &coordinator{environment: shared, relayed: shared.Endpoint.WithRelays(clustermap.ListRelays(shared.Watcher))}
	c.holdTimeout = shared.options.MinHoldTimeout
	c.runWhileCoordinating(c.runRounds)
	c.runWhileCoordinating(c.runPruning)
	c.runWhileCoordinating(c.runSpaceChecks)
}

// runWhileCoordinating starts loop, unless it is running, after each map that makes this server the coordinator.
// So the others have no goroutine for it. Maps follow each other within seconds, so one that arrives while loop returns is not missed for long.
func (c *coordinator) runWhileCoordinating(loop func()) {
	var isRunning atomic.Bool
	c.Watcher.Subscribe(func() {
		if c.isCoordinator(c.Watcher.GetMap()) && !isRunning.Swap(true) {
			c.Endpoint.Runtime.Go(func() {
				defer isRunning.Store(false)
				loop()
			})
		}
	})
}

func (c *coordinator) isCoordinator(current *clustermap.Map) bool {
	return c.ctx.Err() == nil && c.IsBackupRunning(current) && findPlannerName(current) == c.Name
}

// isUrgent reports whether the next round must not wait for its time.
func isUrgent(backup *clustermap.Backup) bool {
	return backup.RequestedAt > backup.Progress.PointRound || backup.Progress.PendingShardCount > 0
}

func (c *coordinator) runRounds() {
	runtime := c.Endpoint.Runtime
	c.nextPointAt, c.nextRoundAt, c.retryAt, c.failureCount = 0, 0, 0, 0
	for current := c.Watcher.GetMap(); c.isCoordinator(current); current = c.Watcher.GetMap() {
		backup, now := current.Backup, runtime.Now()
		isDue := now >= c.retryAt && (isUrgent(backup) || now >= c.nextRoundAt || c.failureCount > 0 || c.missingFiles.Load() != nil)
		if !isDue && backup.RequestedAt == c.attemptedRequest {
			runtime.Sleep(checkInterval)
			continue
		}
		c.attemptedRequest = backup.RequestedAt
		if err := c.runRound(); err == nil {
			c.failureCount, c.retryAt = 0, 0
		} else {
			c.recordFailure(backup, err)
		}
	}
}

func (c *coordinator) recordFailure(backup *clustermap.Backup, err error) {
	c.retryAt = c.Endpoint.Runtime.Now() + min(roundBackoff.GetDelay(c.failureCount), max(backup.Settings.Interval, 4*roundBackoff.MinDelay))
	if c.failureCount++; c.failureCount == 1 {
		c.failingSince = c.Endpoint.Runtime.Now()
	}
	current, isTransient := c.Watcher.GetMap(), errors.As(err, new(transientError)) && c.Endpoint.Runtime.Now()-c.failingSince < reportDelay
	if isTransient || errors.Is(err, errSuperseded) || !c.isCoordinator(current) {
		c.Logger.Debug("a round of the backup failed", "error", err)
		return
	}
	c.Logger.Warn("the backup is failing", "archive", backup.Settings.URL, "error", err)
	progress := current.Backup.Progress
	progress.Failure = describeFailure(err)
	_, _ = c.commitProgress(current.Backup, progress)
}

func describeFailure(err error) string {
	if err == nil {
		return ""
	}
	return strings.ToValidUTF8(err.Error()[:min(len(err.Error()), maxFailureBytes)], "")
}

// commitProgress returns backup with next, once the server's map has that.
func (c *coordinator) commitProgress(backup *clustermap.Backup, next clustermap.BackupProgress) (*clustermap.Backup, error) {
	version, isApplied, err := c.SubmitProgress(backup, next)
	// A long round would be lost with one call, and a repetition is harmless.
	for deadline := c.Endpoint.Runtime.Now() + contactTimeout; err != nil && c.Endpoint.Runtime.Now() < deadline && c.isCoordinator(c.Watcher.GetMap()); {
		c.Endpoint.Runtime.Sleep(checkInterval)
		version, isApplied, err = c.SubmitProgress(backup, next)
	}
	if err != nil {
		return nil, transientError{fmt.Errorf("commit the progress of the backup: %w", err)}
	}
	if c.Watcher.WaitForVersion(version, callTimeout); !isApplied {
		return nil, errSuperseded
	}
	updated := *backup
	updated.Progress = next
	return &updated, nil
}

// readBase returns the head that the next round continues, and its file. Both are empty if the archive starts anew.
func (c *coordinator) readBase(target store.Store, current *clustermap.Map) (*archive.Point, archive.FileID, error) {
	id := archive.GetChain(current).Head
	// The history that an accepted loss has given up may have continued the head, and pruned its files.
	if id.Round == 0 || id.Round < current.LossAcceptedAt {
		return &archive.Point{}, archive.FileID{}, nil
	}
	base, _, err := archive.ReadHead(target, id)
	if archive.IsDamage(err) {
		c.Logger.Warn("the archive is damaged; copying every shard again", "error", err)
		return &archive.Point{}, archive.FileID{}, nil
	}
	return base, id, err
}

func (c *coordinator) runRound() error {
	current, err := c.Watcher.Refresh()
	if err != nil || !c.isCoordinator(current) {
		return transientError{cmp.Or(err, errSuperseded)}
	}
	backup, startTime := current.Backup, c.Endpoint.Runtime.Now()
	target, err := c.openArchive(&backup.Settings)
	if (archive.IsDamage(err) || errors.Is(err, errNoHeader)) && c.repairHeader(target.boundedStore, current) == nil {
		err = target.checkHeader()
	}
	if err != nil {
		return err
	}
	base, baseID, err := c.readBase(target, current)
	if err != nil {
		return err
	}
	if base.IsConsistent && base.Round > backup.Progress.PointRound {
		return c.publishPoint(target, current, backup, base)
	} else if baseID.Round == 0 {
		if isPublished, err := c.settleLostHead(target, current); isPublished || err != nil {
			return err
		}
	}
	return c.shipRound(target, current, base, baseID, startTime)
}

// shipRound takes a cut, commits its head as the successor of base, and publishes that if a restore point is due.
func (c *coordinator) shipRound(target store.Store, current *clustermap.Map, base *archive.Point, baseID archive.FileID, startTime time.Duration) error {
	backup := current.Backup
	cut, err := c.takeCut(current, baseID)
	if err != nil {
		return transientError{err}
	}
	head, missingFiles := newHead(current.Version, &backup.Settings, base, cut), c.missingFiles.Load()
	result := c.shipHead(target, backup, cut, head, *cmp.Or(missingFiles, new([]archive.FileID)))
	if result.err != nil && !result.hasShards {
		return result.err
	}
	// Between the points of a long interval, a round only keeps the journals short.
	head.IsConsistent = result.pendingCount == 0 && (startTime >= c.nextPointAt || isUrgent(backup) || result.hasMissingFile)
	head.FollowsGap = backup.Progress.PointTime != 0 && head.Time-backup.Progress.PointTime > backup.Settings.GetMaxAge().Milliseconds()
	if backup, err = c.commitHead(target, backup, head, result); err == nil && head.IsConsistent {
		c.missingFiles.CompareAndSwap(missingFiles, nil)
		if err = c.publishPoint(target, current, backup, head); err == nil {
			c.nextPointAt = startTime + backup.Settings.Interval
		}
	}
	c.nextRoundAt = min(c.nextPointAt, startTime+c.options.MaxRoundInterval)
	return cmp.Or(err, result.err)
}

// commitHead stores head, and makes it the base of the next round (R49).
func (c *coordinator) commitHead(target store.Store, backup *clustermap.Backup, head *archive.Point, result roundResult) (*clustermap.Backup, error) {
	id := archive.FileID{Kind: archive.FileHead, Round: head.Round, Nonce: c.Endpoint.Runtime.Random()}
	if c.usesClaims() {
		head.Policy = archive.GetPolicy(&backup.Settings)
	}
	// The next pruning would report it up to an hour later.
	if err := checkConflict(target); errors.Is(err, errConflict) {
		c.pruneErr.Store(&err)
	}
	if err := archive.WritePoint(target, id.GetName(), c.getClusterVersion(), head); err != nil {
		return nil, err
	}
	progress := backup.Progress
	progress.HeadRound, progress.HeadNonce, progress.PendingShardCount = id.Round, id.Nonce, result.pendingCount
	if progress.PruneFailure = describeFailure(*cmp.Or(c.pruneErr.Load(), new(error))); result.hasLostBody {
		progress.LossTime = head.Time
	}
	if c.space.Load() != nil {
		progress.PostponedPackCount = c.getSpaceEstimate(&backup.Settings).postponedCount
	}
	if result.hasMissingFile {
		progress.DamageTime = head.Time
	}
	if result.err == nil {
		progress.Failure = ""
	}
	return c.commitProgress(backup, progress)
}

// publishPoint stores head as a restore point. backup, which has committed head, replaces that of current.
func (c *coordinator) publishPoint(target store.Store, current *clustermap.Map, backup *clustermap.Backup, head *archive.Point) error {
	committed, isClaimed := *current, c.usesClaims()
	committed.Backup = backup
	if err := c.claimSuccessor(target, archive.GetChain(&committed)); err != nil {
		return err
	}
	if err := archive.WritePoint(target, head.GetID().GetName(), c.getClusterVersion(), head); err != nil {
		return err
	}
	if isClaimed {
		c.lastPublished = head.GetID()
	}
	return c.commitPoint(backup, head.GetID(), head.FollowsGap)
}

func (c *coordinator) commitPoint(backup *clustermap.Backup, id archive.PointID, followsGap bool) error {
	progress := backup.Progress
	progress.Failure = ""
	if progress.PointRound, progress.PointTime = id.Round, id.Time; followsGap {
		progress.GapStart, progress.GapEnd = backup.Progress.PointTime, id.Time
	}
	_, err := c.commitProgress(backup, progress)
	return err
}
