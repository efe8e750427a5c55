package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	maxCallTimeout = 365 * 24 * time.Hour
	// A scan for expired calls is followed by a pause of at least minScanInterval
	// plus scanIntervalPerCall for each pending call, which bounds its CPU share.
	minScanInterval     = time.Millisecond
	scanIntervalPerCall = time.Microsecond
	dialBurstCount      = 64
	maxDialAttemptCount = 3
)

// errClockJump closes a connection, so that the next one measures the offset between the clocks again.
var errClockJump = errors.New("the peer dropped a request before its deadline, so a clock has jumped")

// peer is the sequence of connections from one loop to one node on one lane. It implements rpc.Channel.
type peer struct {
	transport *Transport
	loop      *eventloop.Loop
	target    rpc.Peer
	lane      rpc.Lane
	health    *rpc.Health
	current   atomic.Pointer[clientConnection]
}

// queueCall queues call on the current connection, and starts one if there is none.
// A call waits out the redial delay instead of receiving an earlier error, so
// rpc.ErrRefused always describes a dial that failed after the call started.
func (p *peer) queueCall(call *rpc.Call) error {
	for p.transport.ctx.Err() == nil {
		connection := p.current.Load()
		var redialTime time.Duration
		if connection != nil {
			if open, err := connection.startCall(call); open {
				return err
			}
			redialTime = connection.redialTime
		}
		next := newClientConnection(p)
		if p.current.CompareAndSwap(connection, next) {
			open, err := next.startCall(call)
			go next.connect(p.loop, redialTime)
			if open {
				return err
			}
		}
	}
	return errClosed
}

// clientConnection sends requests and receives their replies. Its one timer
// expires calls and closes the connection when it is idle.
type clientConnection struct {
	sendQueue
	peer *peer

	pending      pendingCalls
	pacer        pacer
	clock        clockSender
	lastCallTime time.Duration
	timer        *time.Timer
	timerTime    time.Duration
	// redialTime is constant once the queue is closed.
	redialTime time.Duration
	// isDetectorRunning is set while detectBlackHole runs.
	isDetectorRunning bool
	// isTrackerRunning is set while trackProgress runs.
	isTrackerRunning bool
	replyCount       uint64
	// isDialQueued is set while the dial waits for Transport.dialLimiter.
	isDialQueued atomic.Bool
	// monitorSample is the state at the latest TakeSample.
	monitorSample progressSample
}

func newClientConnection(target *peer) *clientConnection {
	return &clientConnection{sendQueue: sendQueue{transport: target.transport}, peer: target, clock: clockSender{lane: target.lane}}
}

// startCall queues call. It returns open == false if the connection is closed.
func (c *clientConnection) startCall(call *rpc.Call) (open bool, err error) {
	now, options := c.transport.getTime(), &c.transport.options
	deadline := now + min(call.Timeout, maxCallTimeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return false, nil
	}
	c.lastCallTime = now
	if wakeTime := min(deadline, now+options.IdleTimeout); c.timer == nil {
		c.timer, c.timerTime = time.AfterFunc(wakeTime-now, c.expireCalls), wakeTime
	} else if wakeTime < c.timerTime {
		c.timerTime = wakeTime
		c.timer.Reset(wakeTime - now)
	}
	if c.isFullLocked(c.peer.lane.IsUrgent()) {
		return true, rpc.ErrOverloaded
	}
	started := pendingCall{id: c.pending.getNextID(), startTime: now, deadline: deadline, sentDeadline: deadline, method: call.Method, done: call.Done}
	if call.OnProgress != nil {
		started.progress = &callProgress{report: call.OnProgress, timeout: deadline - now, maxDeadline: deadline + rpc.MaxTransitTime}
		if call.Attachment != nil {
			started.sentDeadline = started.progress.maxDeadline
		}
	}
	if err := c.enqueueLocked(frameHeader{callID: started.id, tag: uint32(call.Method), time: started.sentDeadline}, call.Message, call.Attachment); err != nil {
		return true, err
	}
	c.pending.add(started)
	if started.progress != nil && !c.isTrackerRunning {
		c.isTrackerRunning = true
		go c.trackProgress()
	}
	c.peer.health.RecordStart(call.Method, call.Lane)
	if call.Lane.IsBulk() && !c.isDetectorRunning {
		c.isDetectorRunning = true
		go c.detectBlackHole()
	}
	return true, nil
}

func (c *clientConnection) expireCalls() {
	c.mutex.Lock()
	now, idleTimeout := c.transport.getTime(), c.transport.options.IdleTimeout
	expired, wakeTime := c.pending.removeExpired(now, now+idleTimeout)
	if c.pending.getCount() == 0 {
		wakeTime = c.lastCallTime + idleTimeout
	}
	if wakeTime <= now {
		c.shutDownLocked(0)
	} else if !c.closed {
		c.timerTime = max(wakeTime, now+minScanInterval+time.Duration(len(c.pending.slots))*scanIntervalPerCall)
		c.timer.Reset(c.timerTime - now)
	}
	c.mutex.Unlock()
	c.transport.counters.timedOutCalls.Add(uint64(len(expired)))
	for _, call := range expired {
		c.failCall(call, rpc.ErrTimeout)
	}
}

func (c *clientConnection) failCall(call pendingCall, err error) {
	c.peer.health.RecordEnd(call.method, c.peer.lane, err)
	call.done(nil, nil, err)
}

// connect dials at dialTime, and then starts the connection's tasks on loop.
func (c *clientConnection) connect(loop *eventloop.Loop, dialTime time.Duration) {
	transport := c.transport
	stopWatching := context.AfterFunc(transport.ctx, func() { c.fail(net.ErrClosed) })
	time.Sleep(dialTime - transport.getTime())
	dialed, err := c.dialPeer()
	var socket *eventloop.Connection
	if err == nil {
		socket, err = transport.adoptSocket(loop, dialed.(*net.TCPConn))
	}
	if err != nil {
		stopWatching()
		c.fail(err)
		return
	}
	c.startSocket(socket, c, func() { stopWatching() })
}

func (c *clientConnection) openStream() (*stream, error) {
	opened, err := c.transport.openStream(c.socket, sideClient, c.transport.options.getDialedDestination(c.peer.target))
	if err != nil {
		return nil, err
	}
	return opened, c.configureLane(c.peer.lane)
}

func (*clientConnection) allocateAttachment(size int) *buffer.Buffer { return buffer.Allocate(size) }

// dialPeer tolerates a first packet that takes seconds, as it does when many machines first contact each other at once.
func (c *clientConnection) dialPeer() (net.Conn, error) {
	transport := c.transport
	for attempt, timeout := 1, transport.options.DialTimeout; ; attempt, timeout = attempt+1, 2*timeout {
		if !c.peer.lane.IsUrgent() {
			c.isDialQueued.Store(true)
			_ = transport.dialLimiter.Wait(transport.ctx) // If ctx is canceled, the dial fails.
			c.isDialQueued.Store(false)
		}
		dialed, err := transport.dialOnce(c.peer.target.Address, timeout)
		c.mutex.Lock()
		isNeeded := c.pending.getCount() > 0
		c.mutex.Unlock()
		if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() || !isNeeded || attempt == maxDialAttemptCount {
			return dialed, err
		}
	}
}

func (t *Transport) dialOnce(address string, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1}
	if t.options.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: t.options.SourceIP}
	}
	t.counters.dials.Add(1)
	return t.dialAddress(&dialer, address)
}

func (c *clientConnection) prepareWrite() (prefix []byte, holdTime time.Duration) {
	now := c.transport.getTime()
	if holdTime = c.pacer.getHoldTime(now); holdTime > 0 && c.peer.lane == rpc.LaneBatched && c.batch.memoryBytes < maxHeldBytes {
		return nil, holdTime
	}
	c.pacer.recordWrite(now, c.pending.lastID, c.batch.frameCount)
	return c.clock.encodeFrame(now), 0
}

// handleFrame completes a call.
func (c *clientConnection) handleFrame(reply frame) error {
	if reply.tag > tagExpired {
		return fmt.Errorf("%w: reply tag=%d", errInvalidFrame, reply.tag)
	}
	c.peer.health.RecordFrame()
	c.mutex.Lock()
	if c.pacer.recordReply(reply.callID, c.transport.getTime) && c.batch.frameCount > 0 {
		c.requestWriteLocked()
	}
	c.replyCount++
	var call pendingCall
	if found := c.pending.find(reply.callID); found != nil && reply.tag != tagExpired {
		call = c.pending.remove(found)
	} else if found != nil && found.sentDeadline > c.transport.getTime() {
		c.mutex.Unlock()
		return errClockJump
	} else if found != nil {
		found.progress = nil
	}
	c.mutex.Unlock()
	if call.id == 0 {
		reply.attachment.Release()
		return nil
	}
	c.peer.health.RecordEnd(call.method, c.peer.lane, nil)
	if histograms := c.transport.timings.findHistograms(call.method, c.peer.lane); histograms != nil {
		histograms.sent.Record(c.transport.getTime() - call.startTime)
	}
	if reply.tag == tagError {
		call.done(nil, nil, decodeError(reply.message))
	} else {
		call.done(reply.message, reply.attachment, nil)
	}
	return nil
}

// fail closes the connection, and completes every pending call with an error that describes cause.
func (c *clientConnection) fail(cause error) {
	sentinel, redialDelay := rpc.ErrDisconnected, minRedialDelay
	if errors.Is(cause, syscall.ECONNREFUSED) {
		sentinel = rpc.ErrRefused
	} else if errors.Is(cause, rpc.ErrWrongNode) {
		sentinel, redialDelay = rpc.ErrRefused, rejectedRedialDelay
	} else if errors.Is(cause, ErrRejected) {
		redialDelay = rejectedRedialDelay
	}
	c.mutex.Lock()
	pending, _ := c.pending.removeExpired(sched.Forever, 0)
	c.shutDownLocked(c.transport.getTime() + redialDelay)
	c.mutex.Unlock()
	c.transport.counters.disconnectedCalls.Add(uint64(len(pending)))
	err := fmt.Errorf("%w: %w", sentinel, cause)
	for _, call := range pending {
		c.failCall(call, err)
	}
}

func (c *clientConnection) shutDownLocked(redialTime time.Duration) {
	if c.closed {
		return
	}
	c.redialTime = redialTime
	c.closeLocked()
	c.timer.Stop()
}
