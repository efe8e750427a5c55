package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	monitorInterval = 10 * time.Millisecond
	// monitorLinger keeps the monitor polling after the last upload, so that a lone client need not wake it.
	monitorLinger = time.Second
	// retryInterval is the minimum interval between attempts that have no healthy server to go to.
	retryInterval = 40 * time.Millisecond
	// A hedge adds hedgeCost to a debt that each new upload reduces by 1. So after a
	// burst, hedges are a tenth of the traffic, even if the gateway's own link is what is slow.
	hedgeCost    = 10
	maxHedgeDebt = 256 * hedgeCost
)

// upload stores one run of records on both servers of some volume. It makes an
// attempt at a new address after each error or slow reply, and the first
// attempt that both servers acknowledge wins. peerTable.mutex guards it.
type upload struct {
	class       clustermap.VolumeClass
	records     *buffer.Buffer
	recordCount int64
	// reservation is nil for a batch.
	reservation *reservation
	// done is called once, without peerTable.mutex. It must not block.
	done func(record.Address, error)

	startedAt    time.Duration
	attemptedAt  time.Duration
	attemptCount int
	// latest is the last attempt, unless it has failed.
	latest     *attempt
	lastTarget *target
	lastErr    error
	finished   bool
}

// attempt is one append, sent to two servers.
type attempt struct {
	target    *target
	servers   [2]*peer
	address   record.Address
	sentAt    time.Duration
	pending   [2]bool
	latencies [2]time.Duration
	overdue   bool
	failed    bool
}

// appender runs uploads: it sends their attempts, and repeats those that fail or are slow.
type appender struct {
	endpoint    rpc.Endpoint
	runtime     sched.Runtime
	watcher     clustermap.Watcher
	options     *Options
	peers       *peerTable
	monitorWake sched.Signal

	// peerTable.mutex guards these fields.
	placer         placer
	uploads        []*upload
	hedgeDebt      int
	monitorIdle    bool
	monitorStopped bool
	appendLatency  meanLatency
	statistics     Statistics
}

// isStorageFull reports whether the map leaves no space for this client's writes.
func (a *appender) isStorageFull() bool {
	current := a.watcher.GetMap()
	return current != nil && current.StorageFull && !a.options.MayUseHeadroom
}

// startUpload takes over the caller's reference to u.records, whose payloads must be filled.
func (a *appender) startUpload(u *upload, bodyCount, payloadBytes int) {
	record.ClearPadding(u.records.Bytes, payloadBytes)
	u.recordCount = int64(len(u.records.Bytes) / record.Size)
	a.peers.mutex.Lock()
	if a.monitorStopped {
		a.peers.mutex.Unlock()
		u.done(record.Address{}, fmt.Errorf("%w: the extent client has stopped", object.ErrUnavailable))
		return
	}
	u.startedAt, a.hedgeDebt = a.runtime.Now(), max(0, a.hedgeDebt-1)
	a.uploads = append(a.uploads, u)
	a.statistics.WriteCount += uint64(bodyCount)
	a.statistics.WriteBytes += uint64(payloadBytes)
	a.wakeMonitor()
	send := a.prepareAttempt(u, unresponsive, u.startedAt)
	a.peers.mutex.Unlock()
	send()
}

// prepareAttempt requires a.peers.mutex. It returns a function, to be called without
// the mutex, that sends u to a volume that is at least as healthy as worst, if there is one.
func (a *appender) prepareAttempt(u *upload, worst health, now time.Duration) (send func()) {
	selected, address := a.placer.placeUpload(u, worst, now)
	if selected == nil {
		return a.watcher.RequestRefresh
	}
	started := &attempt{target: selected, servers: selected.servers, address: address, sentAt: now, pending: [2]bool{true, true}}
	isRetry, mapVersion := u.attemptCount > 0, a.placer.routedMap.Version
	u.latest, u.lastTarget, u.attemptedAt = started, selected, now
	u.attemptCount++
	a.statistics.AppendCount++
	a.statistics.AppendBytes += uint64(u.recordCount * record.Size)
	if isRetry {
		a.statistics.AppendRetryCount++
	}
	records := u.records
	records.Retain()
	return func() {
		if isRetry { // Checksums depend on the address, and the transport may still be reading the original.
			records = copyPayloads(records)
		}
		record.PutChecksums(records.Bytes, address)
		request := &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: records}, Address: address, MapVersion: mapVersion, MayUseHeadroom: a.options.MayUseHeadroom}
		for index, server := range started.servers {
			storagerpc.Append.WithLane(selectLane(u.recordCount)).Send(a.endpoint, server.destination, a.options.CallTimeout, request, func(reply *storagerpc.AppendReply, err error) {
				if err == nil && reply.MapVersion > mapVersion && reply.MapVersion > a.watcher.GetMap().Version {
					a.watcher.RequestRefresh()
				}
				a.handleAppendReply(u, started, index, err)
			})
		}
		records.Release()
	}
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

func (a *appender) handleAppendReply(u *upload, answered *attempt, index int, err error) {
	var next func()
	a.peers.mutex.Lock()
	now, server := a.runtime.Now(), answered.servers[index]
	answered.pending[index], answered.latencies[index] = false, now-answered.sentAt
	if err == nil {
		server.acknowledgedAt = now
	}
	if answered.overdue {
		server.overdueCount--
		server.addPenalty(now)
	}
	if err != nil {
		a.recordAppendError(answered.target, server, err)
		answered.failed, u.lastErr = true, err
		if u.latest == answered && !u.finished {
			u.latest = nil
			next = a.prepareAttempt(u, healthy, now)
		}
	} else if !answered.failed && !answered.pending[1-index] {
		a.recordLatencies(u, answered, now)
		if !u.finished { // P1: both servers have synced the records.
			next = a.finishUpload(u, answered.address, nil)
		}
	}
	a.peers.mutex.Unlock()
	if next != nil {
		next()
	}
}

// recordLatencies requires a.peers.mutex. It ignores chunks, whose latency depends on the queue of their own body.
func (a *appender) recordLatencies(u *upload, succeeded *attempt, now time.Duration) {
	if u.reservation != nil {
		return
	}
	a.appendLatency.addSample(min(now-succeeded.sentAt, a.options.MaxHedgeDelay))
	for index, server := range succeeded.servers {
		server.compareWithPartner(succeeded.latencies[index], succeeded.latencies[1-index], now)
	}
}

// recordAppendError requires a.peers.mutex. Afterwards refused accepts no appends or is not healthy, so an immediate retry goes elsewhere.
func (a *appender) recordAppendError(refused *target, server *peer, err error) {
	switch {
	case errors.Is(err, storagerpc.ErrSealed), errors.Is(err, storagerpc.ErrUnknownVolume):
		refused.refusedUntil = a.runtime.Now() + refusalDelay
	case errors.Is(err, storagerpc.ErrDiskFull):
		server.fullUntil = a.runtime.Now() + fullDiskDelay
	case errors.Is(err, rpc.ErrOverloaded):
		server.addPenalty(a.runtime.Now())
	default:
		a.peers.markFailed(server, err)
	}
}

// finishUpload requires a.peers.mutex, and returns a function to be called without it.
func (a *appender) finishUpload(u *upload, address record.Address, err error) func() {
	u.finished = true
	index := slices.Index(a.uploads, u)
	a.uploads = slices.Delete(a.uploads, index, index+1)
	return func() {
		u.records.Release()
		u.done(address, err)
	}
}

// wakeMonitor requires a.peers.mutex.
func (a *appender) wakeMonitor() {
	if a.monitorIdle {
		a.monitorIdle = false
		a.monitorWake.Notify()
	}
}

// runMonitor drives the retries that no reply triggers. One polling goroutine costs less than a timer for each append.
func (a *appender) runMonitor(ctx context.Context) {
	var activeAt time.Duration
	var lastAppendCount uint64
	for {
		var actions []func()
		a.peers.mutex.Lock()
		now := a.runtime.Now()
		for _, u := range slices.Clone(a.uploads) {
			if action := a.checkUpload(u, now); action != nil {
				actions = append(actions, action)
			}
		}
		if len(a.uploads) > 0 || len(a.peers.failedPeers) > 0 || a.statistics.AppendCount != lastAppendCount {
			activeAt, lastAppendCount = now, a.statistics.AppendCount
		}
		a.monitorIdle = now-activeAt > monitorLinger
		idle, stopping := a.monitorIdle, ctx.Err() != nil && len(a.uploads) == 0
		a.monitorStopped = stopping
		a.peers.mutex.Unlock()
		for _, action := range actions {
			action()
		}
		if stopping {
			return
		}
		a.peers.pingFailedPeers()
		if idle {
			a.monitorWake.Wait(monitorLinger)
		} else {
			a.monitorWake.Wait(monitorInterval)
		}
	}
}

// checkUpload requires a.peers.mutex, and returns nil or a function to be called without it.
func (a *appender) checkUpload(u *upload, now time.Duration) func() {
	if now-u.startedAt > a.options.OperationTimeout {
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
		return a.prepareAttempt(u, unresponsive, now)
	}
	minimum := a.options.MinAppendHedgeDelay
	if u.reservation != nil { // A hedged chunk starts a new piece, which enlarges the index entry, so it waits longest.
		minimum = a.options.MaxHedgeDelay
	}
	if waited < a.appendLatency.getHedgeDelay(minimum, a.options.MaxHedgeDelay) {
		return nil
	}
	slow, stalled := u.latest, false
	for index, server := range slow.servers {
		if slow.pending[index] && !slow.overdue {
			server.overdueCount++
		}
		stalled = stalled || slow.pending[index] && now-server.acknowledgedAt >= a.options.MaxHedgeDelay
	}
	slow.overdue = true
	// A chunk that is only queued behind others is not written twice, or overload would waste disk bandwidth.
	if u.reservation != nil && !stalled {
		return nil
	}
	if a.hedgeDebt+hedgeCost > maxHedgeDebt {
		return nil
	}
	// When every server is slow, a hedge only adds load, so it first waits for the longest delay.
	worst := sharedZone
	if waited < a.options.MaxHedgeDelay {
		worst = healthy
	}
	send := a.prepareAttempt(u, worst, now)
	if u.latest != slow {
		a.hedgeDebt += hedgeCost
	}
	return send
}
