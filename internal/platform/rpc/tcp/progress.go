package tcp

import (
	"time"

	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
)

// callProgress is the state of a call with rpc.Call.OnProgress.
type callProgress struct {
	report               func()
	timeout, maxDeadline time.Duration
	// requestEnd is an upper bound of the connection's acknowledged bytes at which the whole request has arrived.
	requestEnd uint64
	// isPolled is set from the first poll after the call's start.
	isPolled bool
}

// progressSample is the state of a connection at one poll.
type progressSample struct {
	eventloop.TransferState
	replyCount uint64
}

// isReceivingSince reports whether bytes have arrived since previous, and have completed no reply.
func (s *progressSample) isReceivingSince(previous progressSample) bool {
	return s.ReceivedBytes > previous.ReceivedBytes && s.replyCount == previous.replyCount
}

// trackProgress implements rpc.Call.OnProgress. It returns when no pending call has that set.
func (c *clientConnection) trackProgress() {
	var sample progressSample
	for isActive := true; isActive; {
		time.Sleep(rpc.ProgressInterval)
		var reports []func()
		if reports, isActive = c.pollProgress(&sample); len(reports) > 0 {
			c.peer.health.RecordFrame() // Probes wait in the same slow link, and a relay would carry each call a second time.
		}
		for _, report := range reports {
			report()
		}
	}
}

// pollProgress replaces sample, extends the deadlines of the calls that have advanced since, and returns their callbacks.
func (c *clientConnection) pollProgress(sample *progressSample) (reports []func(), isActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, now := *sample, c.transport.getTime()
	// The reader closes the queue before it returns, so the descriptor is valid. An error counts as no progress.
	hasSample := false
	if !c.closed && c.destination != nil {
		if state, err := c.socket.GetTransferState(); err == nil {
			*sample, hasSample = progressSample{state, c.replyCount}, true
		}
	}
	// Only a reply that takes a whole interval shows a slow link. Faster ones are no reason for another call's delay.
	isReceiving := sample.isReceivingSince(previous)
	isSending := sample.AcknowledgedBytes > previous.AcknowledgedBytes
	queueEnd := sample.AcknowledgedBytes + sample.UnacknowledgedBytes + uint64(c.queuedBytes)
	for index := range c.pending.slots {
		call := &c.pending.slots[index]
		progress := call.progress
		if progress == nil {
			continue
		}
		if isActive = true; !progress.isPolled {
			progress.requestEnd, progress.isPolled = queueEnd, hasSample
			continue
		}
		// queuedBytes includes the part of a write that the kernel already has, so a later bound may be lower.
		progress.requestEnd = min(progress.requestEnd, queueEnd)
		if isReceiving || isSending && sample.AcknowledgedBytes < progress.requestEnd {
			call.deadline, reports = min(now+progress.timeout, progress.maxDeadline), append(reports, progress.report)
		}
	}
	c.isTrackerRunning = isActive
	return reports, isActive
}
