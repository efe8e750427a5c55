package extent

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// monitorLinger keeps the monitor running after the last upload, so that a lone client need not start it.
	monitorLinger = time.Second
	// maxOutageWait is how long a write may have waited behind one that timed out, and still get an OperationTimeout of its own.
	maxOutageWait = 2 * time.Second
)

// upload is the transfer that stores one run of records on every replica of some volume: a batch of small bodies, or a chunk of
// a large one. Each attempt has a new address, and the first one that all its servers acknowledge wins. appender.mutex guards it.
type upload struct {
	transfer
	class     clustermap.VolumeClass
	records   *buffer.Buffer
	bodyCount int
	// reservation is nil for a batch.
	reservation *reservation
	// done is called once, without appender.mutex. It must not block.
	done func(record.Address, error)

	// latestAppend is the attempt of transfer.latest. firstAttempt spares most uploads an allocation.
	latestAppend *appendAttempt
	firstAttempt appendAttempt
	lastErr      error
	// permitWait is how long the successful attempt has waited for its transfer permits.
	permitWait time.Duration
}

func (u *upload) isBatch() bool { return u.reservation == nil }

// appender runs uploads: it sends their attempts, and repeats those that fail or are slow.
type appender struct {
	ctx      context.Context
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	options  *Options
	logger   *slog.Logger
	// latency is that of batches, and chunkLatency that of the chunks of large bodies.
	latency, chunkLatency meanLatency
	permits               permitClient
	// timedOutAt is the time at which an upload last timed out, or 0 if one has succeeded since.
	timedOutAt atomic.Int64

	// mutex guards the remaining fields, the uploads, the targets and parts of each peer.
	mutex            sync.Mutex
	placer           placer
	linkProber       linkProber
	congestion       congestionDetector
	uploads          []*upload
	lastStartTime    time.Duration
	lastBatchTime    time.Duration
	isMonitorRunning bool
	statistics       Statistics
}

// isStorageFull reports whether the map leaves no space for this client's writes.
func (a *appender) isStorageFull() bool {
	current := a.watcher.GetMap()
	return current != nil && current.StorageFull && !a.options.MayUseHeadroom
}

// CheckOutage returns object.ErrUnavailable for a write that has waited since waitStart, while another found no volume for all of OperationTimeout.
// Otherwise the writes that queue in an outage would time out one after another.
func (c *Client) CheckOutage(waitStart time.Duration) error { return c.appender.checkOutage(waitStart) }

func (a *appender) checkOutage(waitStart time.Duration) error {
	if timedOutAt := time.Duration(a.timedOutAt.Load()); timedOutAt > waitStart && a.runtime.Now()-waitStart > maxOutageWait {
		return fmt.Errorf("%w: no volume has stored an earlier body within OperationTimeout=%v", object.ErrUnavailable, a.options.OperationTimeout)
	}
	return nil
}

// startUpload takes over the caller's reference to u.records, whose payloads must be filled. It reports whether u waits for transfer permits.
func (a *appender) startUpload(u *upload, payloadBytes int) (usesPermits bool) {
	record.ClearPadding(u.records.Bytes, payloadBytes)
	now := a.runtime.Now()
	u.permits, u.mutex, u.recordCount = &a.permits, &a.mutex, int64(len(u.records.Bytes)/record.Size)
	u.isLarge = !u.isBatch() && isLargeTransfer(u.recordCount)
	u.deadline, u.history.firstAt = newProgressDeadline(now, a.options.OperationTimeout), now
	a.mutex.Lock()
	a.uploads, a.lastStartTime = append(a.uploads, u), now
	if u.isBatch() {
		a.lastBatchTime = now
	}
	a.statistics.WriteCount += uint64(u.bodyCount)
	a.statistics.WriteBytes += uint64(payloadBytes)
	if !a.isMonitorRunning {
		a.isMonitorRunning = true
		a.runtime.GoOnLoop(a.runMonitor)
	}
	started := a.prepareAttempt(u, rankFailing, now)
	usesPermits = u.isLarge && started != nil && started.usesPermits()
	a.mutex.Unlock()
	a.sendAttempt(started)
	return usesPermits
}

// prepareAttempt requires a.mutex. It returns an attempt for sendAttempt, or nil if no volume is at least as healthy as worst.
func (a *appender) prepareAttempt(u *upload, worst rank, now time.Duration) *appendAttempt {
	selected, address := a.placer.placeUpload(u, worst, now)
	if selected == nil {
		return nil
	}
	return a.startAppend(u, selected, address, now)
}

// startAppend requires a.mutex. It returns the next attempt of u, for sendAttempt.
func (a *appender) startAppend(u *upload, selected *target, address record.Address, now time.Duration) *appendAttempt {
	started := &u.firstAttempt
	if u.history.count > 0 {
		started = new(appendAttempt)
		a.statistics.AppendRetryCount++
	}
	u.startAttempt(&started.attempt, started, started.callStorage[:], selected.servers, now)
	u.latestAppend, started.appender, started.upload, started.target = started, a, u, selected
	started.request = storagerpc.AppendRequest{Address: address, MapVersion: a.placer.routedMap.Version, MayUseHeadroom: a.options.MayUseHeadroom}
	started.callTimeout = a.getLatency(u).getCallTimeout(a.options)
	if u.isLarge { // A chunk that has timed out would still take its bandwidth, so a late reply counts.
		started.callTimeout = a.options.OperationTimeout
	}
	if u.isBatch() {
		selected.batchCount++
		for _, server := range selected.servers {
			server.batchCount++
		}
	} else {
		a.linkProber.pendingBytes += u.recordCount * record.Size * int64(len(selected.servers))
	}
	started.selectForwarder(now)
	a.statistics.AppendCount++
	a.statistics.AppendBytes += uint64(u.recordCount * record.Size)
	u.records.Retain()
	return started
}

// sendAttempt must be called without a.mutex. If started is nil, it asks for a newer map, which may have other volumes.
func (a *appender) sendAttempt(started *appendAttempt) {
	if started == nil {
		a.watcher.RequestRefresh()
	} else {
		started.sendAppends()
	}
}

// getLatency returns the mean that says what is normal for u.
func (a *appender) getLatency(u *upload) *meanLatency {
	if !u.isBatch() && a.chunkLatency.getMean() > a.latency.getMean() {
		return &a.chunkLatency
	}
	return &a.latency
}

// getRetryPolicy returns the limits of u. Each leaves half of OperationTimeout to the next attempt.
func (a *appender) getRetryPolicy(u *upload) retryPolicy {
	latency, halfTimeout := a.getLatency(u), a.options.OperationTimeout/2
	policy := retryPolicy{
		hedgeDelay: sched.Forever, stallDuration: min(latency.getOverdueDelay(minStallDuration), halfTimeout),
		lossTimeout: sched.Forever,
	}
	// A chunk gets no hedge, since a repeated one starts a new piece, which enlarges the index entry.
	if u.isBatch() {
		policy.hedgeDelay = latency.getOverdueDelay(minAppendHedgeDelay)
		policy.lagHedgeDelay = max(a.getLagHedgeDelay(), u.getSerialTransferBound())
	}
	if u.isLarge {
		policy.lossTimeout = halfTimeout
	}
	return policy
}

// getSerialTransferBound returns the age up to which the gateway's link can explain a pending call of u, or 0 if no replica has answered.
// The copies cross that link in sequence, each within the fastest replica's latency. One more such latency is the margin for a link that permits bursts.
func (u *upload) getSerialTransferBound() time.Duration {
	if latest := u.latestAppend; latest != nil && latest.getMinLatency() != sched.Forever {
		return time.Duration(len(latest.calls)+1) * latest.getMinLatency()
	}
	return 0
}

// getLagHedgeDelay returns sched.Forever while batches queue on all servers. A replica then often lags, and a hedge would only lengthen the queues.
func (a *appender) getLagHedgeDelay() time.Duration {
	if delay := lagHedgeFactor * a.latency.getMean(); delay < minAppendHedgeDelay {
		return max(delay, minLag)
	}
	return sched.Forever
}

// finishUpload requires a.mutex, and returns a function to be called without it.
func (a *appender) finishUpload(u *upload, address record.Address, err error) func() {
	if u.isFinished = true; err == nil && a.timedOutAt.Load() != 0 {
		a.timedOutAt.Store(0)
	}
	index := slices.Index(a.uploads, u)
	a.uploads = slices.Delete(a.uploads, index, index+1)
	return func() {
		u.records.Release()
		u.done(address, err)
	}
}

// runMonitor drives the retries that no reply triggers. One polling task costs less than a timer for each append.
// It runs on an event loop, so after a pause of this process it sees the replies that arrived meanwhile.
func (a *appender) runMonitor() {
	for timer, delay := a.runtime.NewSignal(), minLag; ; {
		timer.Wait(delay)
		var actions []func()
		a.mutex.Lock()
		now := a.runtime.Now()
		if len(a.uploads) == 0 && (now-a.lastStartTime > monitorLinger || a.ctx.Err() != nil) {
			a.isMonitorRunning = false
			a.mutex.Unlock()
			return
		}
		if delay = retryInterval; now-a.lastBatchTime <= monitorLinger { // A batch that starts during the wait must not miss its hedge.
			delay = min(delay, a.getLagHedgeDelay())
		}
		for _, u := range slices.Clone(a.uploads) {
			if action := a.checkUpload(u, now); action != nil {
				actions = append(actions, action)
			} else {
				delay = min(delay, a.getRetryPolicy(u).getCheckDelay(now-u.history.latestAt))
			}
		}
		a.mutex.Unlock()
		for _, action := range actions {
			action()
		}
	}
}

// checkUpload requires a.mutex, and returns nil or a function to be called without it.
func (a *appender) checkUpload(u *upload, now time.Duration) func() {
	switch {
	case u.deadline.hasExpired(now):
		a.timedOutAt.Store(int64(now))
		reason := "the map has no open volume"
		if u.lastErr != nil {
			reason = u.lastErr.Error()
		} else if u.latest != nil {
			reason = "no call has failed or succeeded"
		}
		err := fmt.Errorf("%w: no volume stored the body within OperationTimeout=%v: %s", object.ErrUnavailable, a.options.OperationTimeout, reason)
		return a.finishUpload(u, record.Address{}, err)
	case u.latest != nil && !u.latest.hasFailed:
		u.latestAppend.recordDelay(now)
	case a.isStorageFull():
		return a.finishUpload(u, record.Address{}, object.ErrInsufficientStorage)
	}
	return a.retryIfDue(u, now)
}

// retryIfDue requires a.mutex. It returns nil, or a function that sends the next attempt of u and is to be called without it.
func (a *appender) retryIfDue(u *upload, now time.Duration) func() {
	decision := u.decideRetry(a.getRetryPolicy(u), (*peer).getLastAppend, now)
	if !u.isBatch() && u.latest != nil {
		a.placer.updateTargets()
		if action := a.steerChunk(u, decision.isDue, now); action != nil {
			return action
		}
	}
	if !decision.isDue {
		return nil
	}
	if decision.isHedge {
		u.latestAppend.avoidLaggingServers(now)
	}
	if decision.isHedge || decision.isFailover {
		a.placer.updateTargets()
		// A failover without a volume still asks for a newer map.
		if hasTarget := a.placer.selectTarget(u.class, decision.worstRank, now) != nil; hasTarget && !u.takeRetryBudget(decision) || !hasTarget && decision.isHedge {
			return nil
		}
	}
	started := a.prepareAttempt(u, decision.worstRank, now)
	return func() { a.sendAttempt(started) }
}

// avoidLaggingServers keeps the hedge and the next batches off the servers that another replica
// of p has overtaken, until their calls would be overdue. It requires appender.mutex.
func (p *appendAttempt) avoidLaggingServers(now time.Duration) {
	if p.getMinLatency() == sched.Forever {
		return
	}
	for index := range p.calls {
		if p.calls[index].isPending() {
			p.calls[index].server.markSlowUntil(now + minAppendHedgeDelay)
		}
	}
}
