package extent

import (
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// appendAttempt sends the records of an upload to every replica of target, at an address of their own.
type appendAttempt struct {
	attempt
	appender    *appender
	upload      *upload
	target      *target
	request     storagerpc.AppendRequest
	callStorage [clustermap.MaxReplicaCount]call
	// isForwardingOverdue is set by markForwardingOverdue.
	isForwardingOverdue bool
}

// sendAppends must be called without appender.mutex. It releases one reference to the records of the upload.
func (p *appendAttempt) sendAppends() {
	p.data = p.upload.records
	if p != &p.upload.firstAttempt { // Checksums depend on the address, and the transport may still be reading the original.
		p.data = copyPayloads(p.data)
	}
	record.PutChecksums(p.data.Bytes, p.request.Address)
	if p.request.Data = p.data; p.forwarder != nil {
		p.sendToForwarder()
	} else {
		p.sendCalls()
	}
	p.data.Release()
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

func (p *appendAttempt) sendRequest(sent *call, onProgress func()) {
	method := storagerpc.Append.WithLane(selectLane(p.upload.recordCount)).WithProgress(onProgress)
	method.Send(p.appender.endpoint, sent.server.destination, p.callTimeout, &p.request, func(reply *storagerpc.AppendReply, err error) {
		p.handleReply(sent, reply, err)
	})
}

func (p *appendAttempt) handleReply(ended *call, reply *storagerpc.AppendReply, err error) {
	if watcher := p.appender.watcher; err == nil && reply.MapVersion > p.request.MapVersion && reply.MapVersion > watcher.GetMap().Version {
		watcher.RequestRefresh()
	}
	p.handleResult(ended, err == nil && reply.HasPermitWaiters, err)
}

func (p *appendAttempt) handleResult(ended *call, hasPermitWaiters bool, err error) {
	ended.releasePermit(err)
	a, u := p.appender, p.upload
	var next func()
	a.mutex.Lock()
	now := a.runtime.Now()
	isAwaited := u.latest == &p.attempt && p.isNeeded()
	ended.recordResult(hasPermitWaiters, err, now)
	p.updateServer(ended, err, now)
	switch {
	case p.hasSucceeded():
		p.recordLatencies(now)
		if !u.isFinished { // P1: every replica has synced the records.
			u.permitWait = p.getPermitWait()
			next = a.finishUpload(u, p.request.Address, nil)
		}
	case err == nil:
	case isAwaited && errors.Is(err, storagerpc.ErrPermitRefused):
		next = a.finishUpload(u, record.Address{}, flow.ErrRefused)
	case errors.Is(err, storagerpc.ErrNotForwarded) && !isAwaited: // Another error of p says more.
	default:
		if u.lastErr = err; isAwaited {
			next = a.retryIfDue(u, now)
		}
	}
	a.mutex.Unlock()
	if next != nil {
		next()
	}
}

// The methods below require appender.mutex.

// updateServer records what the end of a call shows of its server. After its own error, p.target accepts no appends or is not healthy.
func (p *appendAttempt) updateServer(ended *call, err error, now time.Duration) {
	server := ended.server
	if ended.isOverdue {
		server.removeOverdueAppend(now)
	}
	if p.upload.isBatch() {
		if server.batchCount--; p.findPendingCall() == nil {
			p.target.batchCount--
		}
	} else {
		p.appender.linkProber.pendingBytes -= p.upload.recordCount * record.Size
	}
	switch {
	case err == nil:
		server.isSuspect = false
		if server.acknowledgedAt, server.lastLatency = now, ended.getLatency(); p.upload.isBatch() {
			server.batchLatency, server.batchTime = server.lastLatency, now
		}
	case errors.Is(err, errSuperseded), errors.Is(err, storagerpc.ErrNotForwarded):
	case errors.Is(err, storagerpc.ErrSealed), errors.Is(err, storagerpc.ErrUnknownVolume):
		p.target.refusedUntil = now + avoidanceDuration
	case errors.Is(err, storagerpc.ErrDiskFull):
		server.fullUntil = now + avoidanceDuration
	case errors.Is(err, rpc.ErrOverloaded), errors.Is(err, storagerpc.ErrPermitRefused):
		server.markSlow(now)
	default:
		p.appender.logger.Debug("avoiding a storage server", "server", server.destination.String(), "error", err)
		server.markFailing(now)
	}
}

// recordLatencies follows the success of p. It compares no servers by a chunk, whose latency depends on the queue of its own body.
func (p *appendAttempt) recordLatencies(now time.Duration) {
	minLatency := p.getMinLatency()
	// One slow server must not raise the mean, which says what is normal.
	sample := min(now-p.startedAt, overdueFactor*minLatency)
	if !p.upload.isBatch() {
		p.appender.chunkLatency.addSample(sample)
		return
	}
	if p.appender.latency.addSample(sample); p.forwarder != nil {
		return // See recordForwardedLatencies.
	}
	if p.isForwardingCandidate() {
		p.appender.congestion.recordDirectBatch(minLatency, now)
	}
	for index := range p.calls {
		p.calls[index].server.compareWithFastest(p.calls[index].getLatency(), minLatency, now)
	}
}

// recordDelay records what the pending calls of p show so far: their servers are overdue or saturated, or chunks take longer than their mean.
func (p *appendAttempt) recordDelay(now time.Duration) {
	a, u, age := p.appender, p.upload, now-p.startedAt
	// If all servers are reachable and none has answered, the cause is a queue. Successes alone would not show it if every chunk is repeated first.
	isSlowEverywhere := u.isLarge
	for index := range p.calls {
		isSlowEverywhere = isSlowEverywhere && p.calls[index].isPending() && p.calls[index].server.health.IsReachable()
	}
	if isSlowEverywhere {
		a.chunkLatency.raiseMean(age / 2)
	}
	policy := a.getRetryPolicy(u)
	isOverdue := age >= min(policy.hedgeDelay, policy.stallDuration)
	if p.forwarder != nil {
		if isOverdue {
			p.markForwardingOverdue(now)
		}
		return
	}
	for index := range p.calls {
		pending := &p.calls[index]
		if pending.isPending() && !pending.isOverdue && isOverdue {
			pending.isOverdue = true
			pending.server.addOverdueAppend(p.startedAt, now)
		}
		if pending.phase == phaseSent && u.isLarge && isSaturated(pending.server, now-pending.sentAt) {
			u.permits.recordCongestion(pending.server, now)
		}
	}
}
