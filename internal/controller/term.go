package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/submission"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// minCommitInterval lets transitions accumulate, since every process pays for every map.
const minCommitInterval = 10 * time.Millisecond

// Reasons for the end of a term.
var (
	errResigned   = errors.New("it has resigned")
	errSelfFenced = errors.New("its incarnation was fenced")
)

type transition = submission.Transition

// mapPublisher is the part of a term that its managers use to read and change the map.
type mapPublisher interface {
	getMap() *clustermap.Map
	submitTransition(transition) (*clustermap.Map, error)
	submitUntilEnd(transition)
	hasEnded() bool
}

// term is the state of the controller under one ballot. One goroutine commits
// maps; all others submit transitions to it. Nothing in a term outlives it:
// the next controller resumes unfinished work from the map alone.
type term struct {
	dependencies Dependencies
	runtime      sched.Runtime
	options      *Options
	detector     *detector
	counters     *counters
	writer       *mapstore.Writer
	self         clustermap.IncarnationID
	published    atomic.Pointer[clustermap.Map]
	queue        *submission.Queue
	committed    sched.Condition

	gateways  *gatewayTable
	refusals  refusalTable
	ownership *ownershipManager
	changes   *changeExecutor

	// clusterTimeAt is the local time that the map's ClusterTime accounts for. Only the commit goroutine uses it.
	clusterTimeAt time.Duration
	// plannedAt is the version of the last map that began the term, applied a plan or changed the storage state (R37). Only the commit goroutine uses it.
	plannedAt clustermap.Version
}

func newTerm(dependencies Dependencies, options *Options, detector *detector, counters *counters, writer *mapstore.Writer, self clustermap.IncarnationID) *term {
	endpoint, runtime := dependencies.Endpoint, dependencies.Endpoint.Runtime
	t := &term{
		dependencies: dependencies, runtime: runtime, options: options, detector: detector, counters: counters, writer: writer, self: self,
		clusterTimeAt: runtime.Now(), queue: submission.NewQueue(runtime), gateways: newGatewayTable(runtime, options),
	}
	t.ownership = &ownershipManager{
		maps: t, endpoint: endpoint, runtime: runtime, backend: dependencies.Backend, options: options, logger: dependencies.Logger,
		logWitnesses: dependencies.LogWitnesses, detector: detector, gateways: t.gateways, sealCount: &counters.sealCount, self: self, startedAt: runtime.Now(),
		sealing: map[clustermap.IncarnationID]bool{}, slowSeals: map[string]slowSeal{}, deficitPublishedAt: runtime.Now(),
	}
	t.changes = &changeExecutor{
		maps: t, endpoint: endpoint, runtime: runtime, watcher: dependencies.Watcher, options: options, logger: dependencies.Logger,
		committed: &t.committed, deleting: map[clustermap.BucketID]bool{},
	}
	return t
}

// commitFirstMap commits the map that names this process as the controller. known is the map from before the election, or nil.
func (t *term) commitFirstMap(known *clustermap.Map) error {
	draft := clustermap.NewDraft(t.writer.GetBase())
	if t.writer.GetBase().Version == 0 {
		draft.CreationID = clustermap.CreationID(max(1, t.runtime.Random()))
		draft.DayLength = t.options.DayLength
	}
	draft.Initialize(t.options.ShardCount)
	t.followClusterVersion(draft)
	draft.SetRequestAgeLimit(t.options.RequestAgeLimit)
	if draft.FindMember(t.self) == nil {
		if err := t.ownership.checkAdmission(t.dependencies.Node, t.self); err != nil {
			return err
		}
		draft.AddMember(t.dependencies.Node, t.self)
	}
	if known == nil || known.FindMember(t.self) == nil {
		t.ownership.assignAt = t.ownership.startedAt + t.options.StartupDelay
	}
	draft.Controller, draft.ControllerDeficit = t.self, t.detector.takeSnapshot().Reach.ProvenDeficit
	return t.commitDraft(draft)
}

// getMap returns the last map that this term has published.
func (t *term) getMap() *clustermap.Map { return t.published.Load() }

// runUntilEnd commits maps, and returns the reason why the term ended.
func (t *term) runUntilEnd(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	t.startPeriodicWork(ctx)
	for _, member := range t.getMap().Members {
		if member.Name == t.dependencies.Node.Name && member.Incarnation != t.self {
			t.ownership.startSeal(member, "a new incarnation has the same name")
		}
	}
	var err error
	for err == nil {
		if err = ctx.Err(); err == nil {
			err = t.commitRound()
		}
	}
	t.queue.End(controllerrpc.ErrNotController)
	return err
}

func (t *term) startPeriodicWork(ctx context.Context) {
	sched.RunPeriodically(ctx, t.runtime, t.options.MaintenanceInterval, t.deleteGarbage)
	t.startLogCollection(ctx)
	(&weightManager{maps: t, endpoint: t.dependencies.Endpoint, options: t.options, summary: &t.ownership.loads}).startPolls(ctx)
}

func (t *term) hasEnded() bool { return t.queue.HasEnded() }

// commitRound commits one map if any is needed, and then waits for more work.
func (t *term) commitRound() error {
	if t.detector.getSelf() != t.self {
		return errSelfFenced
	}
	if newest := t.dependencies.Watcher.GetMap(); newest != nil && newest.Version > t.getMap().Version {
		return mapstore.ErrDeposed
	}
	draft := clustermap.NewDraft(t.getMap())
	timeAdvanced := t.advanceClusterTime(draft, t.options.ClusterTimeStep)
	submissions := t.queue.TakeBatch()
	submissions.ApplyTransitions(draft)
	resignation := t.ownership.reconcileOwnership(draft)
	var err error
	// A submission is committed even if it changes nothing, which proves that it read the newest map.
	needed := timeAdvanced || len(submissions) > 0 || draft.IsChanged()
	if needed {
		err = t.commitDraft(draft)
	}
	switch {
	case errors.Is(err, mapstore.ErrUndecodable):
		// Nothing was proposed, so the term continues, and the other submitters succeed in a later round.
		t.dependencies.Logger.Error("discarding the next cluster map", "error", err)
		submissions.Finish(nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err))
	case err != nil:
		submissions.Finish(nil, controllerrpc.ErrNotController)
		return errors.Join(err, resignation)
	default:
		if submissions.Finish(t.getMap(), nil); resignation != nil {
			return resignation
		}
	}
	t.changes.startBucketDeletions()
	t.waitForNextRound(needed)
	return nil
}

func (t *term) waitForNextRound(hasCommitted bool) {
	if hasCommitted {
		t.runtime.Sleep(minCommitInterval)
	}
	timeout := t.options.getTickInterval()
	if remaining := t.ownership.assignAt - t.runtime.Now(); remaining > -minCommitInterval*2 {
		timeout = min(timeout, max(remaining, minCommitInterval))
	}
	t.queue.WaitForWork(timeout)
}

// advanceClusterTime adds the elapsed local time once it amounts to minElapsed. It
// adds at most two steps, so a pause or a jump of the clock expires nothing early (R16).
func (t *term) advanceClusterTime(draft *clustermap.Draft, minElapsed time.Duration) bool {
	now := t.runtime.Now()
	if now-t.clusterTimeAt < minElapsed {
		return false
	}
	draft.ClusterTime, t.clusterTimeAt = draft.ClusterTime.Add(min(now-t.clusterTimeAt, t.options.getMaxTimeAdvance())), now
	draft.ExpireOutcomes(t.changes.getOutcomeCutoff(draft))
	draft.UpdateBucketHistories()
	return true
}

// discountCommitDelay follows the publication of next. Owners have dated writes by the previous map until now, so the step
// in next and the time that was spent publishing it may together add only one maximum advance. The margin of expiry covers that.
func (t *term) discountCommitDelay(next *clustermap.Map) {
	allowance := time.Duration(0) // The first map may publish a step of an earlier term.
	if previous := t.getMap(); previous != nil {
		allowance = t.options.getMaxTimeAdvance() - time.Duration(next.ClusterTime-previous.ClusterTime)*time.Millisecond
	}
	t.clusterTimeAt = max(t.clusterTimeAt, t.runtime.Now()-allowance)
}

func (t *term) commitDraft(draft *clustermap.Draft) error {
	next := new(draft.Map) // A copy, since the draft refers to its base and so to every earlier map.
	// The frames that store the map carry its version (R45).
	if err := t.dependencies.Endpoint.GetClusterVersion().Activate(next.ClusterVersion); err != nil {
		return err
	}
	if err := t.writer.Commit(next); err != nil {
		return err
	}
	if t.getMap() == nil || draft.IsStorageChanged() {
		t.plannedAt = next.Version
	}
	t.discountCommitDelay(next)
	t.published.Store(next)
	t.counters.commitCount.Add(1)
	t.committed.Broadcast()
	t.announceMap(next, draft.ListOnlyAffectedOwners())
	return nil
}

func (t *term) submitTransition(transition func(*clustermap.Draft)) (*clustermap.Map, error) {
	return t.queue.Submit(transition)
}

// submitUntilEnd is for transitions that must not be dropped while the term lasts.
func (t *term) submitUntilEnd(transition func(*clustermap.Draft)) {
	for {
		if _, err := t.submitTransition(transition); !errors.Is(err, object.ErrUnavailable) {
			return
		}
		t.runtime.Sleep(minCommitInterval)
	}
}

func (t *term) handleRequest(request *controllerrpc.Request) (reply *controllerrpc.Reply, err error) {
	switch {
	case request.Member != nil:
		reply, err = t.ownership.handleMemberReport(request.Member)
		t.refusals.recordResult(request.Member.Node, err, t.runtime.Now())
		return reply, err
	case request.Plan != nil:
		return t.handlePlan(request.Plan)
	case request.Backup != nil:
		return t.handleBackupUpdate(request.Backup)
	case request.Gateways != nil:
		t.gateways.recordSummary(t.getMap(), request.Gateways)
		return &controllerrpc.Reply{MapVersion: t.getMap().Version}, nil
	case request.Change != nil:
		if reply, err = t.changes.handleChange(request.Change); err == nil {
			err = t.protectRequestedChange(request.Change.Kind)
		}
		return reply, err
	case request.Placeholder != "":
		return t.changes.handlePlaceholder(request.Placeholder)
	case request.OwnershipStatus:
		status := t.buildStatus()
		return &controllerrpc.Reply{MapVersion: status.MapVersion, Status: status}, nil
	}
	return nil, fmt.Errorf("%w: it holds no known operation", controllerrpc.ErrInvalidRequest)
}

// protectChange tells the witnesses of the published maps, and then reads the backend. That read fails if a rollback
// has removed a publication before the witnesses knew of it, in which case a fresh map lacks the change until the next election (R32).
func (t *term) protectChange() error {
	if witnesses := t.dependencies.LogWitnesses; witnesses != nil {
		witnesses.RecordChange()
		return t.confirmChange()
	}
	return nil
}

// protectRequestedChange is protectChange, and also fails after a failed round (R35). An operator needs drains to replace dead witnesses, so those continue.
func (t *term) protectRequestedChange(kind controllerrpc.ChangeKind) error {
	witnesses := t.dependencies.LogWitnesses
	if witnesses == nil || kind == controllerrpc.DrainServer || kind == controllerrpc.CancelDrain || kind == controllerrpc.DeclareLost {
		return t.protectChange()
	}
	runRound := witnesses.RequireRound
	if kind == controllerrpc.CreateBucket || kind == controllerrpc.DeleteBucket { // P5 covers those.
		runRound = witnesses.ProtectChange
	}
	if err := runRound(); err != nil {
		return fmt.Errorf("%w: confirm the change: %w", object.ErrUnavailable, err)
	}
	return t.confirmChange()
}

func (t *term) confirmChange() error {
	if _, _, err := mapstore.ReadHighestBallot(t.dependencies.Backend); err != nil {
		return fmt.Errorf("%w: confirm the change: %w", object.ErrUnavailable, err)
	}
	return nil
}

func isInvalidRequest(err error) bool { return errors.Is(err, controllerrpc.ErrInvalidRequest) }

// deleteGarbage deletes the sealed logs that no shard of a published map needs (R7), and old maps.
func (t *term) deleteGarbage() {
	current, logger := t.getMap(), t.dependencies.Logger
	var deleted []clustermap.IncarnationID
	for _, incarnation := range current.SealedLogs {
		if current.IsRecoveringFromLoss() {
			break
		}
		if current.NeedsSealedLog(incarnation) {
			continue
		}
		if err := commitlog.RetireLog(t.dependencies.Backend, incarnation); err != nil {
			logger.Warn("cannot delete a sealed log", "incarnation", incarnation, "error", err)
			continue
		}
		deleted = append(deleted, incarnation)
	}
	if len(deleted) > 0 {
		t.submitUntilEnd(func(draft *clustermap.Draft) {
			for _, incarnation := range deleted {
				draft.ForgetSealedLog(incarnation)
			}
		})
	}
	if err := t.writer.Compact(current); err != nil {
		logger.Warn("cannot compact the stored maps", "error", err)
	}
}

// startLogCollection deletes, until ctx ends, the batches that appear in logs that deleteGarbage has retired.
func (t *term) startLogCollection(ctx context.Context) {
	logCollector := commitlog.NewRetiredLogCollector(t.runtime, t.dependencies.Backend)
	sched.RunPeriodically(ctx, t.runtime, t.options.MaintenanceInterval, func() {
		if !t.isServingEveryShard() { // After a rollback, those batches may be all that is left of a flush (R32).
			return
		}
		if err := logCollector.CollectNextPage(); err != nil {
			t.dependencies.Logger.Warn("cannot delete the batches of retired logs", "error", err)
		}
	})
}

// isServingEveryShard reports whether each shard has been opened by a member that still runs.
func (t *term) isServingEveryShard() bool {
	current, snapshot := t.getMap(), t.detector.takeSnapshot()
	return !current.IsRecoveringFromLoss() && !slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool {
		return shard.Source.Kind != clustermap.SourceOpened || !snapshot.GetState(shard.Owner).IsRunning()
	})
}
