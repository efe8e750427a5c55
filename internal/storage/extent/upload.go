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
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	monitorInterval = 10 * time.Millisecond
	// monitorLinger keeps the monitor polling after the last upload, so that a lone client need not wake it.
	monitorLinger = time.Second
	// retryInterval spaces the attempts that have no healthy server to go to.
	retryInterval = 40 * time.Millisecond
	// A hedge adds hedgeCost to a debt that each new upload reduces by 1. So after a
	// burst, hedges are a tenth of the traffic, even if the gateway's own link is what is slow.
	hedgeCost    = 10
	maxHedgeDebt = 256 * hedgeCost
)

// upload stores one run of records on both servers of some volume. It makes an
// attempt at a new address after each error or slow reply, and the first
// attempt that both servers acknowledge wins. Client.mutex guards it.
type upload struct {
	class       clustermap.VolumeClass
	records     *buffer.Buffer
	recordCount int64
	// reservation is nil for a batch.
	reservation *reservation
	// done is called once, without Client.mutex. It must not block.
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

// startUpload takes over the caller's reference to u.records, whose payloads must be filled.
func (c *Client) startUpload(u *upload, bodyCount, payloadBytes int) {
	record.ClearPadding(u.records.Bytes, payloadBytes)
	u.recordCount = int64(len(u.records.Bytes) / record.Size)
	c.mutex.Lock()
	if c.monitorStopped {
		c.mutex.Unlock()
		u.done(record.Address{}, fmt.Errorf("%w: the extent client has stopped", object.ErrUnavailable))
		return
	}
	u.startedAt, c.hedgeDebt = c.runtime.Now(), max(0, c.hedgeDebt-1)
	c.uploads = append(c.uploads, u)
	c.statistics.WriteCount += uint64(bodyCount)
	c.statistics.WriteBytes += uint64(payloadBytes)
	c.wakeMonitor()
	send := c.prepareAttempt(u, unresponsive, u.startedAt)
	c.mutex.Unlock()
	send()
}

// prepareAttempt requires c.mutex. It returns a function, to be called without
// the mutex, that sends u to a volume that is at least as healthy as worst, if there is one.
func (c *Client) prepareAttempt(u *upload, worst health, now time.Duration) (send func()) {
	selected, address := c.placeUpload(u, worst, now)
	if selected == nil {
		return c.watcher.RequestRefresh
	}
	started := &attempt{target: selected, servers: selected.servers, address: address, sentAt: now, pending: [2]bool{true, true}}
	isRetry, mapVersion := u.attemptCount > 0, c.routedMap.Version
	u.latest, u.lastTarget, u.attemptedAt = started, selected, now
	u.attemptCount++
	c.statistics.AppendCount++
	c.statistics.AppendBytes += uint64(u.recordCount * record.Size)
	if isRetry {
		c.statistics.AppendRetryCount++
	}
	records := u.records
	records.Retain()
	return func() {
		if isRetry { // Checksums depend on the address, and the transport may still be reading the original.
			records = copyPayloads(records)
		}
		record.PutChecksums(records.Bytes, address)
		request := &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: records}, Address: address, MapVersion: mapVersion, MayUseHeadroom: c.options.MayUseHeadroom}
		for index, server := range started.servers {
			storagerpc.Append.WithLane(selectLane(u.recordCount)).Send(c.endpoint, server.destination, c.options.CallTimeout, request, func(reply *storagerpc.AppendReply, err error) {
				if err == nil && reply.MapVersion > mapVersion && reply.MapVersion > c.watcher.GetMap().Version {
					c.watcher.RequestRefresh()
				}
				c.handleAppendReply(u, started, index, err)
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

func (c *Client) handleAppendReply(u *upload, answered *attempt, index int, err error) {
	var next func()
	c.mutex.Lock()
	now, server := c.runtime.Now(), answered.servers[index]
	answered.pending[index], answered.latencies[index] = false, now-answered.sentAt
	if err == nil {
		server.acknowledgedAt = now
	}
	if answered.overdue {
		server.overdueCount--
		server.addPenalty(now)
	}
	if err != nil {
		c.recordAppendError(answered.target, server, err)
		answered.failed, u.lastErr = true, err
		if u.latest == answered && !u.finished {
			u.latest = nil
			next = c.prepareAttempt(u, healthy, now)
		}
	} else if !answered.failed && !answered.pending[1-index] {
		c.recordLatencies(u, answered, now)
		if !u.finished { // P1: both servers have synced the records.
			next = c.finishUpload(u, answered.address, nil)
		}
	}
	c.mutex.Unlock()
	if next != nil {
		next()
	}
}

// recordLatencies requires c.mutex. It ignores chunks, whose latency depends on the queue of their own body.
func (c *Client) recordLatencies(u *upload, succeeded *attempt, now time.Duration) {
	if u.reservation != nil {
		return
	}
	c.appendLatency.addSample(min(now-succeeded.sentAt, c.options.MaxHedgeDelay))
	for index, server := range succeeded.servers {
		server.compareWithPartner(succeeded.latencies[index], succeeded.latencies[1-index], now)
	}
}

// recordAppendError requires c.mutex. Afterwards refused accepts no appends or is not healthy, so an immediate retry goes elsewhere.
func (c *Client) recordAppendError(refused *target, server *peer, err error) {
	switch {
	case errors.Is(err, storagerpc.ErrSealed), errors.Is(err, storagerpc.ErrUnknownVolume):
		refused.refusedUntil = c.runtime.Now() + refusalDelay
	case errors.Is(err, storagerpc.ErrDiskFull):
		server.fullUntil = c.runtime.Now() + fullDiskDelay
	case errors.Is(err, rpc.ErrOverloaded):
		server.addPenalty(c.runtime.Now())
	default:
		c.markFailed(server, err)
	}
}

// finishUpload requires c.mutex, and returns a function to be called without it.
func (c *Client) finishUpload(u *upload, address record.Address, err error) func() {
	u.finished = true
	index := slices.Index(c.uploads, u)
	c.uploads = slices.Delete(c.uploads, index, index+1)
	return func() {
		u.records.Release()
		u.done(address, err)
	}
}

// wakeMonitor requires c.mutex.
func (c *Client) wakeMonitor() {
	if c.monitorIdle {
		c.monitorIdle = false
		c.monitorWake.Notify()
	}
}

// runMonitor drives the retries that no reply triggers. One polling goroutine costs less than a timer for each append.
func (c *Client) runMonitor(ctx context.Context) {
	var activeAt time.Duration
	var lastAppendCount uint64
	for {
		var actions []func()
		c.mutex.Lock()
		now := c.runtime.Now()
		for _, u := range slices.Clone(c.uploads) {
			if action := c.checkUpload(u, now); action != nil {
				actions = append(actions, action)
			}
		}
		if len(c.uploads) > 0 || len(c.failedPeers) > 0 || c.statistics.AppendCount != lastAppendCount {
			activeAt, lastAppendCount = now, c.statistics.AppendCount
		}
		c.monitorIdle = now-activeAt > monitorLinger
		idle, stopping := c.monitorIdle, ctx.Err() != nil && len(c.uploads) == 0
		c.monitorStopped = stopping
		c.mutex.Unlock()
		for _, action := range actions {
			action()
		}
		if stopping {
			return
		}
		c.pingFailedPeers()
		if idle {
			c.monitorWake.Wait(monitorLinger)
		} else {
			c.monitorWake.Wait(monitorInterval)
		}
	}
}

// checkUpload requires c.mutex, and returns nil or a function to be called without it.
func (c *Client) checkUpload(u *upload, now time.Duration) func() {
	if now-u.startedAt > c.options.OperationTimeout {
		reason := "the map has no open volume"
		if u.lastErr != nil {
			reason = u.lastErr.Error()
		}
		return c.finishUpload(u, record.Address{}, fmt.Errorf("%w: no volume stored the body within OperationTimeout=%v: %s", object.ErrUnavailable, c.options.OperationTimeout, reason))
	}
	waited := now - u.attemptedAt
	if u.latest == nil {
		if c.isStorageFull() {
			return c.finishUpload(u, record.Address{}, object.ErrInsufficientStorage)
		}
		if waited < retryInterval && u.attemptCount > 0 {
			return nil
		}
		return c.prepareAttempt(u, unresponsive, now)
	}
	minimum := c.options.MinAppendHedgeDelay
	if u.reservation != nil { // A hedge splits a piece.
		minimum = c.options.MaxHedgeDelay
	}
	if waited < c.appendLatency.getHedgeDelay(minimum, c.options.MaxHedgeDelay) {
		return nil
	}
	slow, stalled := u.latest, false
	for index, server := range slow.servers {
		if slow.pending[index] && !slow.overdue {
			server.overdueCount++
		}
		stalled = stalled || slow.pending[index] && now-server.acknowledgedAt >= c.options.MaxHedgeDelay
	}
	slow.overdue = true
	// A chunk that is only queued behind others is not written twice, or overload would waste disk bandwidth.
	if u.reservation != nil && !stalled {
		return nil
	}
	if c.hedgeDebt+hedgeCost > maxHedgeDebt {
		return nil
	}
	// When every server is slow, a hedge only adds load, so it first waits for the longest delay.
	worst := lastResort
	if waited < c.options.MaxHedgeDelay {
		worst = healthy
	}
	send := c.prepareAttempt(u, worst, now)
	if u.latest != slow {
		c.hedgeDebt += hedgeCost
	}
	return send
}
