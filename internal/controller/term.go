package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	maxQueuedTransitions = 8192
	// minCommitInterval lets transitions accumulate, since every process pays for every map.
	minCommitInterval = 10 * time.Millisecond
)

// Reasons for the end of a term.
var (
	errCutOff     = errors.New("it cannot reach most servers")
	errHandedOver = errors.New("it is draining or isolated, and another member can lead")
	errSelfFenced = errors.New("its incarnation was fenced")
)

type submission struct {
	transition func(*clustermap.Draft)
	done       sched.Signal
	published  *clustermap.Map // nil if the term ended first.
}

// term is the state of the controller under one ballot. One goroutine commits
// maps; all others submit transitions to it. Nothing in a term outlives it:
// the next controller resumes unfinished work from the map alone.
type term struct {
	*Controller
	writer    *mapstore.Writer
	self      clustermap.IncarnationID
	startedAt time.Duration
	published atomic.Pointer[clustermap.Map]
	// enforced is a map that every owner is known to have, or nil.
	enforced  atomic.Pointer[clustermap.Map]
	wake      sched.Signal
	committed sched.Condition
	gateways  gatewayTable
	refusals  refusalTable
	storage   *storageManager

	// Only the commit goroutine uses these fields.
	clusterTimeAt time.Duration // The local time that the map's ClusterTime accounts for.
	assignAt      time.Duration
	sealing       map[clustermap.IncarnationID]bool
	deleting      map[clustermap.BucketID]bool
	lastSealedAt  clustermap.Version

	mutex sync.Mutex
	queue []*submission
	ended bool
}

// startTerm commits the first map of a ballot, which names self as the controller.
func startTerm(c *Controller, writer *mapstore.Writer, self clustermap.IncarnationID, known *clustermap.Map) (*term, error) {
	now := c.runtime.Now()
	t := &term{
		Controller: c, writer: writer, self: self, startedAt: now, clusterTimeAt: now, wake: c.runtime.NewSignal(),
		sealing: map[clustermap.IncarnationID]bool{}, deleting: map[clustermap.BucketID]bool{},
	}
	t.storage = newStorageManager(t)
	draft := clustermap.NewDraft(writer.GetBase())
	if writer.GetBase().Version == 0 {
		draft.CreationID = clustermap.CreationID(max(1, c.runtime.Random()))
	}
	draft.Initialize(c.options.ShardCount)
	draft.SetRequestAgeLimit(c.options.RequestAgeLimit)
	if draft.FindMember(self) == nil {
		if err := t.checkAdmission(c.dependencies.Node, self); err != nil {
			return nil, err
		}
		draft.AddMember(c.dependencies.Node, self)
	}
	if known == nil || known.FindMember(self) == nil {
		t.assignAt = now + c.options.StartupDelay
	}
	draft.Controller = self
	return t, t.commitDraft(draft)
}

// getMap returns the last map that this term has published.
func (t *term) getMap() *clustermap.Map { return t.published.Load() }

// runUntilEnd commits maps, and returns the reason why the term ended.
func (t *term) runUntilEnd(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	t.term.Store(t)
	t.detector.wake.Notify()
	t.wakeReporter.Notify()
	t.runtime.Go(func() { t.storage.runRounds(ctx) })
	sched.RunPeriodically(ctx, t.runtime, t.options.MaintenanceInterval, t.deleteGarbage)
	t.startLogSweep(ctx)
	for _, member := range t.getMap().Members {
		if member.Name == t.dependencies.Node.Name && member.Incarnation != t.self {
			t.startSeal(member, "a new incarnation has the same name")
		}
	}
	var err error
	for err == nil {
		if err = ctx.Err(); err == nil {
			err = t.commitRound()
		}
	}
	t.term.Store(nil)
	for _, queued := range t.takeQueue(true) {
		queued.done.Notify()
	}
	return err
}

func (t *term) takeQueue(end bool) []*submission {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queue
	t.queue, t.ended = nil, end
	return queue
}

// commitRound commits one map if any is needed, and then waits for more work.
func (t *term) commitRound() error {
	if t.detector.getSelf() != t.self {
		return errSelfFenced
	}
	if newest := t.dependencies.Watcher.GetMap(); newest != nil && newest.Version > t.getMap().Version {
		return mapstore.ErrDeposed
	}
	draft := clustermap.NewDraft(t.getMap())
	timeAdvanced := t.advanceClusterTime(draft)
	submissions := t.takeQueue(false)
	for _, submitted := range submissions {
		submitted.transition(draft)
	}
	t.reconcileOwnership(draft)
	resignation := t.findReasonToResign(draft)
	if resignation != nil {
		draft.Controller = 0
	}
	var err error
	// A submission is committed even if it changes nothing, which proves that it read the newest map.
	needed := timeAdvanced || len(submissions) > 0 || draft.IsChanged()
	if needed {
		err = t.commitDraft(draft)
	}
	for _, submitted := range submissions {
		if err == nil {
			submitted.published = t.getMap()
		}
		submitted.done.Notify()
	}
	if err != nil || resignation != nil {
		return errors.Join(err, resignation)
	}
	t.startBucketDeletions()
	if needed {
		t.runtime.Sleep(minCommitInterval)
	}
	timeout := t.options.getTickInterval()
	if remaining := t.assignAt - t.runtime.Now(); remaining > -minCommitInterval*2 {
		timeout = min(timeout, max(remaining, minCommitInterval))
	}
	t.wake.Wait(timeout)
	return nil
}

// advanceClusterTime adds the elapsed local time once it amounts to a step. It
// adds at most two steps, so a pause or a jump of the clock expires nothing early (R16).
func (t *term) advanceClusterTime(draft *clustermap.Draft) bool {
	now := t.runtime.Now()
	if now-t.clusterTimeAt < t.options.ClusterTimeStep {
		return false
	}
	draft.ClusterTime, t.clusterTimeAt = draft.ClusterTime.Add(min(now-t.clusterTimeAt, t.options.getMaxTimeAdvance())), now
	draft.ExpireOutcomes(t.getOutcomeCutoff(draft))
	draft.UpdateBucketHistories()
	return true
}

func (t *term) commitDraft(draft *clustermap.Draft) error {
	next := new(draft.Map) // A copy, since the draft refers to its base and so to every earlier map.
	if err := t.writer.Commit(next); err != nil {
		return err
	}
	t.published.Store(next)
	t.counters.commitCount.Add(1)
	t.committed.Broadcast()
	if draft.IsChanged() {
		t.announceMap(next)
		t.storage.wakeRound.Notify()
	}
	return nil
}

// announceMap prompts members and gateways to read published. Storage servers learn of it from status calls.
func (t *term) announceMap(published *clustermap.Map) {
	var peers []rpc.Peer
	for _, member := range published.Members {
		peers = append(peers, member.GetPeer())
	}
	for _, gateway := range t.listGateways() {
		peers = append(peers, gateway.Heartbeat.Node.GetPeer())
	}
	announcement := &controllerrpc.Announcement{MapVersion: published.Version}
	for _, peer := range peers {
		controllerrpc.Announce.Send(t.dependencies.Endpoint, peer, t.options.getCallTimeout(), announcement, func(*rpc.Empty, error) {})
	}
}

func (t *term) submitTransition(transition func(*clustermap.Draft)) (*clustermap.Map, error) {
	submitted := &submission{transition: transition, done: t.runtime.NewSignal()}
	if err := t.enqueueSubmission(submitted); err != nil {
		return nil, err
	}
	submitted.done.Wait(sched.Forever)
	if submitted.published == nil {
		return nil, controllerrpc.ErrNotController
	}
	return submitted.published, nil
}

func (t *term) enqueueSubmission(submitted *submission) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ended {
		return controllerrpc.ErrNotController
	}
	if len(t.queue) >= maxQueuedTransitions {
		return fmt.Errorf("%w: %d transitions wait for the controller", object.ErrUnavailable, len(t.queue))
	}
	t.queue = append(t.queue, submitted)
	t.wake.Notify()
	return nil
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
		reply, err = t.handleMemberReport(request.Member)
		t.refusals.recordResult(request.Member.Node, err, t.runtime.Now())
		return reply, err
	case request.Gateway != nil:
		err = t.handleGatewayHeartbeat(request.Gateway)
		t.refusals.recordResult(request.Gateway.Node, err, t.runtime.Now())
		return &controllerrpc.Reply{MapVersion: t.getMap().Version}, err
	case request.Storage != nil:
		reply, err = t.storage.handleRegistration(request.Storage)
		t.refusals.recordResult(request.Storage.Node, err, t.runtime.Now())
		return reply, err
	case request.Change != nil:
		return t.handleChange(request.Change)
	case request.Status:
		return &controllerrpc.Reply{MapVersion: t.getMap().Version, Status: t.buildStatus()}, nil
	}
	return nil, fmt.Errorf("%w: it holds no known operation", controllerrpc.ErrInvalidRequest)
}

func isInvalidRequest(err error) bool { return errors.Is(err, controllerrpc.ErrInvalidRequest) }

// deleteGarbage deletes the sealed logs that a published map no longer names as a source (R10), and old maps.
func (t *term) deleteGarbage() {
	current, logger := t.getMap(), t.dependencies.Logger
	var deleted []clustermap.IncarnationID
	for _, incarnation := range current.SealedLogs {
		if current.IsLogReferenced(incarnation) {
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

// startLogSweep deletes, until ctx ends, the batches that appear in logs that deleteGarbage has retired.
func (t *term) startLogSweep(ctx context.Context) {
	sweeper := commitlog.NewSweeper(t.runtime, t.dependencies.Backend)
	sched.RunPeriodically(ctx, t.runtime, t.options.MaintenanceInterval, func() {
		if err := sweeper.SweepNextPage(); err != nil {
			t.dependencies.Logger.Warn("cannot sweep the retired logs", "error", err)
		}
	})
}
