package extent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// retryInterval is the minimum interval between attempts that have no healthy server to go to. It is below minAppendHedgeDelay.
	retryInterval = 40 * time.Millisecond
	// monitorLinger keeps the monitor running after the last upload, so that a lone client need not start it.
	monitorLinger = time.Second
	// maxOutageWait is how long a write may have waited behind one that timed out, and still get an OperationTimeout of its own.
	maxOutageWait = 2 * time.Second
	// maxQueuedAttemptCount is the number of attempts whose wait for permits extends OperationTimeout.
	// One server's queue may advance while its partner fails every attempt.
	maxQueuedAttemptCount = 2
)

// upload stores one run of records on every replica of some volume. It makes an
// attempt at a new address after an error, for a server that is silent or stalled, and as a hedge. The first
// attempt that all its servers acknowledge wins. appender.mutex guards it.
type upload struct {
	class       clustermap.VolumeClass
	records     *buffer.Buffer
	recordCount int64
	bodyCount   int
	// reservation is nil for a batch.
	reservation *reservation
	// permit is a chunk's step of its transfer, or nil. isFirst is set for a body's first chunk.
	permit  *flow.Permit
	isFirst bool
	// hasRequestedPermit needs no mutex.
	hasRequestedPermit atomic.Bool
	// hasAdvanced is set once an attempt has spent time on a slow link. A refusal of its repeat would waste that.
	hasAdvanced atomic.Bool
	// done is called once, without appender.mutex. It must not block.
	done func(record.Address, error)

	startedAt time.Duration
	// queuedAt is when a server last reported progress in the queue in which the upload waits for a permit, or 0. Time on a slow link is added.
	queuedAt     time.Duration
	attemptedAt  time.Duration
	attemptCount int
	// latest is the last attempt, unless it has failed.
	latest     *attempt
	lastTarget *target
	lastErr    error
	finished   bool
	// permitWait is how long the successful attempt has waited for its permits.
	permitWait time.Duration
	// transitTime is the sum of the durations that addTransitTime has added to queuedAt.
	transitTime time.Duration
}

// addTransitTime extends the timeout of u by elapsed, which a call has spent on a slow link. All calls of u share rpc.MaxTransitTime.
func (u *upload) addTransitTime(elapsed, now time.Duration) {
	timeoutStart := max(u.startedAt, u.queuedAt)
	added := min(elapsed, now-timeoutStart, rpc.MaxTransitTime-u.transitTime)
	u.queuedAt, u.transitTime = timeoutStart+added, u.transitTime+added
}

// isLargeChunk reports whether u is a chunk, other than the short last one of a body.
func (u *upload) isLargeChunk() bool { return u.reservation != nil && isLargeTransfer(u.recordCount) }

// attempt is one append, sent to every replica of a volume.
type attempt struct {
	target  *target
	servers []*peer
	address record.Address
	sentAt  time.Duration
	pending [clustermap.MaxReplicaCount]bool
	// grantedAt is when each server granted its permit: sched.Forever until then, and 0 if none is needed.
	grantedAt [clustermap.MaxReplicaCount]time.Duration
	// queuedAt is when each server last answered the request for its permit, or 0.
	queuedAt  [clustermap.MaxReplicaCount]time.Duration
	latencies [clustermap.MaxReplicaCount]time.Duration
	// advancedAt is when the append to each server last advanced on a slow link, or 0.
	advancedAt [clustermap.MaxReplicaCount]time.Duration
	// number is 1 for an upload's first attempt.
	number int
	// resendDelay is the time after which a chunk counts as lost, unless its server is as slow with others. It is 0 unless isLargeChunk.
	resendDelay time.Duration
	overdue     bool
	failed      bool
}

// isSlowOnAllServers reports whether all servers are reachable and have not answered, which suggests a queue and no fault.
func (a *attempt) isSlowOnAllServers() bool {
	return !slices.Contains(a.pending[:len(a.servers)], false) && !slices.ContainsFunc(a.servers, func(server *peer) bool { return !server.health.IsReachable() })
}

func (a *attempt) hasPendingCall() bool { return slices.Contains(a.pending[:], true) }

// findFastServer returns a server that has answered within congestedLatency, or nil.
func (a *attempt) findFastServer() *peer {
	for index, server := range a.servers {
		if !a.pending[index] && a.latencies[index] < congestedLatency {
			return server
		}
	}
	return nil
}

// isAdvancing reports whether the append to the server with index is crossing a slow link. TCP's retransmission timeout grows
// with the congestion, so a gap may be as long as the progress before it, up to maxGap.
func (a *attempt) isAdvancing(index int, now, maxGap time.Duration) bool {
	transitTime := a.advancedAt[index] - max(a.sentAt, a.grantedAt[index])
	return a.advancedAt[index] > 0 && now-a.advancedAt[index] < min(max(transitTime, minStallDuration), maxGap)
}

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
	uploads          []*upload
	lastStartTime    time.Duration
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

// startUpload takes over the caller's reference to u.records, whose payloads must be filled.
func (a *appender) startUpload(u *upload, payloadBytes int) {
	record.ClearPadding(u.records.Bytes, payloadBytes)
	u.recordCount, u.startedAt = int64(len(u.records.Bytes)/record.Size), a.runtime.Now()
	a.mutex.Lock()
	a.uploads, a.lastStartTime = append(a.uploads, u), u.startedAt
	a.statistics.WriteCount += uint64(u.bodyCount)
	a.statistics.WriteBytes += uint64(payloadBytes)
	if !a.isMonitorRunning {
		a.isMonitorRunning = true
		a.runtime.GoOnLoop(a.runMonitor)
	}
	send := a.prepareAttempt(u, rankFailing, u.startedAt)
	a.mutex.Unlock()
	send()
}

// prepareAttempt requires a.mutex. It returns a function, to be called without
// the mutex, that sends u to a volume that is at least as healthy as worst, if there is one.
func (a *appender) prepareAttempt(u *upload, worst rank, now time.Duration) (send func()) {
	selected, address := a.placer.placeUpload(u, worst, now)
	if selected == nil {
		return a.watcher.RequestRefresh
	}
	started := &attempt{target: selected, servers: selected.servers, address: address, sentAt: now, number: u.attemptCount + 1}
	isRetry, mapVersion := u.attemptCount > 0, a.placer.routedMap.Version
	u.latest, u.lastTarget, u.attemptedAt = started, selected, now
	u.attemptCount++
	if u.reservation == nil {
		selected.batchCount++
		for _, server := range selected.servers {
			server.batchCount++
		}
	}
	a.statistics.AppendCount++
	a.statistics.AppendBytes += uint64(u.recordCount * record.Size)
	if isRetry {
		a.statistics.AppendRetryCount++
	}
	records, timeout := u.records, a.getLatency(u).getCallTimeout(a.options)
	if u.isLargeChunk() {
		// A chunk that has timed out would still take its bandwidth, so a late reply counts.
		started.resendDelay, timeout = max(timeout, a.options.OperationTimeout/2), a.options.OperationTimeout
	}
	var needsPermit [clustermap.MaxReplicaCount]bool
	for index, server := range started.servers {
		started.pending[index] = true
		if needsPermit[index] = u.isLargeChunk() && a.permits.isRequired(server, u.recordCount, now); needsPermit[index] {
			started.grantedAt[index] = sched.Forever
			u.hasRequestedPermit.Store(true)
		}
	}
	records.Retain()
	return func() {
		if isRetry { // Checksums depend on the address, and the transport may still be reading the original.
			records = copyPayloads(records)
		}
		record.PutChecksums(records.Bytes, address)
		request := &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: records}, Address: address, MapVersion: mapVersion, MayUseHeadroom: a.options.MayUseHeadroom}
		for index := range started.servers {
			if needsPermit[index] {
				a.sendAppendWithPermit(u, started, index, request, timeout)
			} else {
				a.sendAppend(u, started, index, request, timeout, nil)
			}
		}
		records.Release()
	}
}

// sendAppend calls the server of started with index. releasePermit may be nil.
func (a *appender) sendAppend(u *upload, started *attempt, index int, request *storagerpc.AppendRequest, timeout time.Duration, releasePermit func(error)) {
	method := storagerpc.Append.WithLane(selectLane(u.recordCount))
	if u.permit != nil {
		reportProgress := a.permits.newProgressReporter(started.servers[index], u.permit)
		method = method.WithProgress(func() {
			if a.recordAdvance(u, started, index) {
				reportProgress()
			}
		})
	}
	method.Send(a.endpoint, started.servers[index].destination, timeout, request, func(reply *storagerpc.AppendReply, err error) {
		if releasePermit != nil {
			releasePermit(err)
		}
		if err == nil && reply.MapVersion > request.MapVersion && reply.MapVersion > a.watcher.GetMap().Version {
			a.watcher.RequestRefresh()
		}
		a.handleAppendReply(u, started, index, err == nil && reply.HasPermitWaiters, err)
	})
}

// recordAdvance notes the progress of the append to the server with index, and reports whether u still needs advanced. Otherwise
// other servers may have stored the records, and so are not saturated.
func (a *appender) recordAdvance(u *upload, advanced *attempt, index int) bool {
	u.hasAdvanced.Store(true)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.runtime.Now()
	elapsed := now - max(advanced.sentAt, advanced.grantedAt[index], advanced.advancedAt[index])
	if advanced.advancedAt[index] = now; !advanced.failed && advanced.number <= maxQueuedAttemptCount {
		// Only the time in transit is added, since the kernel of a paused server also accepts some bytes.
		u.addTransitTime(elapsed, now)
	}
	return !advanced.failed && !u.finished
}

// sendAppendWithPermit is sendAppend once the server has granted a permit. It sends nothing if u has finished by then.
func (a *appender) sendAppendWithPermit(u *upload, started *attempt, index int, request *storagerpc.AppendRequest, timeout time.Duration) {
	request.Data.Retain()
	waiter := permitWaiter{recordCount: u.recordCount, permit: u.permit, isFirst: u.isFirst && !u.hasAdvanced.Load(), timeout: timeout}
	waiter.keepWaiting = func(isInTransit bool) bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		now := a.runtime.Now()
		switch started.queuedAt[index] = now; {
		case u.attemptCount > maxQueuedAttemptCount:
		case isInTransit:
			u.addTransitTime(now-started.sentAt, now)
		default:
			u.queuedAt = now
		}
		return !u.finished && !started.failed
	}
	waiter.done = func(release func(error), err error) {
		defer request.Data.Release()
		a.mutex.Lock()
		started.grantedAt[index], started.queuedAt[index] = a.runtime.Now(), a.runtime.Now()
		isNeeded := !u.finished && !started.failed
		a.mutex.Unlock()
		if err == nil && isNeeded {
			a.sendAppend(u, started, index, request, timeout, release)
			return
		}
		if err == nil {
			err = errSuperseded
			release(err)
		}
		a.handleAppendReply(u, started, index, false, err)
	}
	a.permits.acquirePermit(started.servers[index], waiter)
}

// copyPayloads releases source.
func copyPayloads(source *buffer.Buffer) *buffer.Buffer {
	defer source.Release()
	copied := buffer.Allocate(len(source.Bytes))
	for offset := 0; offset < len(source.Bytes); offset += record.Size {
		copy(copied.Bytes[offset:], source.Bytes[offset:offset+record.PayloadSize])
	}
	return copied
}

func (a *appender) handleAppendReply(u *upload, answered *attempt, index int, hasPermitWaiters bool, err error) {
	var next func()
	a.mutex.Lock()
	now, server := a.runtime.Now(), answered.servers[index]
	answered.pending[index], answered.latencies[index] = false, now-answered.sentAt
	if err == nil {
		if !u.finished { // Otherwise other servers have stored the records sooner, and so are not saturated.
			a.permits.recordSuccess(server, u.recordCount, answered.latencies[index], max(answered.grantedAt[index]-answered.sentAt, 0), hasPermitWaiters, now)
		}
		if server.acknowledgedAt, server.lastLatency = now, answered.latencies[index]; u.reservation == nil {
			server.batchLatency, server.batchTime = answered.latencies[index], now
		}
	}
	if answered.overdue {
		server.overdueCount.Add(-1)
		server.markSlow(now)
	}
	if u.reservation == nil {
		if server.batchCount--; !answered.hasPendingCall() {
			answered.target.batchCount--
		}
	}
	if err != nil {
		a.recordAppendError(answered.target, server, err, now)
		answered.failed, u.lastErr = true, err
		if errors.Is(err, storagerpc.ErrPermitRefused) && u.latest == answered && !u.finished {
			next = a.finishUpload(u, record.Address{}, flow.ErrRefused)
		} else if u.latest == answered && !u.finished {
			u.latest = nil
			next = a.prepareAttempt(u, rankHealthy, now)
		}
	} else if !answered.failed && !answered.hasPendingCall() {
		a.recordLatencies(u, answered, now)
		if !u.finished { // P1: all servers have synced the records.
			u.permitWait = max(answered.sentAt, slices.Max(answered.grantedAt[:])) - answered.sentAt
			next = a.finishUpload(u, answered.address, nil)
		}
	}
	a.mutex.Unlock()
	if next != nil {
		next()
	}
}

// getLatency returns the mean that says what is normal for u.
func (a *appender) getLatency(u *upload) *meanLatency {
	if u.reservation != nil && a.chunkLatency.getMean() > a.latency.getMean() {
		return &a.chunkLatency
	}
	return &a.latency
}

// recordLatencies requires a.mutex. It compares no servers by a chunk, whose latency depends on the queue of its own body.
func (a *appender) recordLatencies(u *upload, succeeded *attempt, now time.Duration) {
	// One slow server must not raise the mean, which says what is normal.
	minLatency := slices.Min(succeeded.latencies[:len(succeeded.servers)])
	sample := min(now-succeeded.sentAt, overdueFactor*minLatency)
	if u.reservation != nil {
		a.chunkLatency.addSample(sample)
		return
	}
	a.latency.addSample(sample)
	for index, server := range succeeded.servers {
		server.compareWithPartner(succeeded.latencies[index], minLatency, now)
	}
}

// recordAppendError requires a.mutex. Afterwards refused accepts no appends or is not healthy, so an immediate retry goes elsewhere.
func (a *appender) recordAppendError(refused *target, server *peer, err error, now time.Duration) {
	switch {
	case errors.Is(err, errSuperseded):
	case errors.Is(err, storagerpc.ErrSealed), errors.Is(err, storagerpc.ErrUnknownVolume):
		refused.refusedUntil = now + avoidanceDuration
	case errors.Is(err, storagerpc.ErrDiskFull):
		server.fullUntil = now + avoidanceDuration
	case errors.Is(err, rpc.ErrOverloaded), errors.Is(err, storagerpc.ErrPermitRefused):
		server.markSlow(now)
	default:
		a.logger.Debug("avoiding a storage server", "server", server.destination.String(), "error", err)
		server.markFailing(now)
	}
}

// finishUpload requires a.mutex, and returns a function to be called without it.
func (a *appender) finishUpload(u *upload, address record.Address, err error) func() {
	if u.finished = true; err == nil && a.timedOutAt.Load() != 0 {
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
	for timer, delay := a.runtime.NewSignal(), retryInterval; ; {
		timer.Wait(delay)
		var actions []func()
		a.mutex.Lock()
		now := a.runtime.Now()
		if len(a.uploads) == 0 && (now-a.lastStartTime > monitorLinger || a.ctx.Err() != nil) {
			a.isMonitorRunning = false
			a.mutex.Unlock()
			return
		}
		delay = retryInterval
		for _, u := range slices.Clone(a.uploads) {
			if action := a.checkUpload(u, now); action != nil {
				actions = append(actions, action)
			} else if remaining := u.attemptedAt + a.getOverdueDelay(u) - now; remaining > 0 {
				delay = min(delay, remaining)
			}
		}
		a.mutex.Unlock()
		for _, action := range actions {
			action()
		}
	}
}

// getOverdueDelay is longer for a chunk, since a repeated one starts a new piece, which enlarges the index entry.
func (a *appender) getOverdueDelay(u *upload) time.Duration {
	if u.reservation != nil {
		return a.getStallDuration(u)
	}
	return a.latency.getOverdueDelay(minAppendHedgeDelay)
}

// getStallDuration returns the time without an acknowledgement after which u leaves a server. It leaves time for the next attempt.
func (a *appender) getStallDuration(u *upload) time.Duration {
	return min(a.getLatency(u).getOverdueDelay(minStallDuration), a.options.OperationTimeout/2)
}

// checkUpload requires a.mutex, and returns nil or a function to be called without it.
func (a *appender) checkUpload(u *upload, now time.Duration) func() {
	if now-max(u.startedAt, u.queuedAt) > a.options.OperationTimeout {
		a.timedOutAt.Store(int64(now))
		reason := "the map has no open volume"
		if u.lastErr != nil {
			reason = u.lastErr.Error()
		}
		return a.finishUpload(u, record.Address{}, fmt.Errorf("%w: no volume stored the body within OperationTimeout=%v: %s", object.ErrUnavailable, a.options.OperationTimeout, reason))
	}
	waited := now - u.attemptedAt
	if u.latest == nil {
		if a.isStorageFull() {
			return a.finishUpload(u, record.Address{}, object.ErrInsufficientStorage)
		}
		if waited < retryInterval && u.attemptCount > 0 {
			return nil
		}
		return a.prepareAttempt(u, rankFailing, now)
	}
	if u.isLargeChunk() && u.latest.isSlowOnAllServers() {
		// Successes alone would teach nothing if every chunk is repeated before it can succeed.
		a.chunkLatency.raiseMean(waited / 2)
	}
	slow, isOverdue := u.latest, waited >= a.getOverdueDelay(u)
	var slowServer *peer
	isStalled, isLost := false, false
	for index, server := range slow.servers {
		if !slow.pending[index] {
			continue
		}
		if slowServer = server; isOverdue && !slow.overdue {
			server.overdueCount.Add(1)
		}
		busyAt := max(slow.sentAt, slow.grantedAt[index])
		if u.isLargeChunk() && isSaturated(server, now-busyAt) {
			a.permits.recordCongestion(server, now)
		}
		// A repeat would share the slow link, unless the partner shows that other links are fast.
		fastPartner := slow.findFastServer()
		hasFastPartner := fastPartner != nil
		if slow.isAdvancing(index, now, a.options.OperationTimeout/2) && !hasFastPartner {
			continue
		}
		// A server that acknowledges other appends is only busy. So is one that has yet to grant a permit, since it
		// fails that call in a stall, unless its partner shows that other servers have no such queue.
		if busyAt == sched.Forever && hasFastPartner && !a.permits.isRequired(fastPartner, u.recordCount, now) {
			busyAt = slow.sentAt
		}
		isStalled = isStalled || !server.health.IsReachable() || now-max(busyAt, server.acknowledgedAt) >= a.getStallDuration(u)
		isLost = isLost || slow.resendDelay > 0 && now-max(slow.sentAt, slow.queuedAt[index], slow.advancedAt[index]) >= max(slow.resendDelay, 2*server.lastLatency)
	}
	slow.overdue = slow.overdue || isOverdue
	switch {
	case isLost:
		return a.prepareAttempt(u, rankFailing, now)
	case u.attemptCount > 2 && waited < u.attemptedAt-u.startedAt:
		// Three slow volumes suggest that all are slow. Each further one may need new connections, so the waits double.
	case isStalled:
		return a.prepareAttempt(u, rankSharedZone, now)
	case u.attemptCount == 1 && waited >= a.options.OperationTimeout && slices.Max(slow.advancedAt[:]) > 0 &&
		a.placer.selectTarget(u.class, rankHealthy, now) != nil:
		// Only the links of this volume's servers may be slow.
		return a.prepareAttempt(u, rankHealthy, now)
	case isOverdue && u.reservation == nil && a.placer.selectTarget(u.class, rankHealthy, now) != nil && slowServer.health.TryHedge():
		return a.prepareAttempt(u, rankHealthy, now)
	}
	return nil
}
