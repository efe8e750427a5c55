package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

const (
	// responderSlabSize is the number of responders in one allocation.
	responderSlabSize = 64
	// maxRefusalBytes limits the error replies that are queued while the queue is full.
	maxRefusalBytes = 16 << 20
	// maxRequestPageCount keeps a backlog of requests from taking the huge pages that the writes in progress need.
	maxRequestPageCount = buffer.MaxHugePageCount / 4
)

// errReplyDropped is not rpc.ErrOverloaded, because the request was executed.
var errReplyDropped = fmt.Errorf("%w: the reply was dropped because the peer's send queue is full", rpc.ErrDisconnected)

var errExpired = errors.New("the request's deadline has passed")

// serverConnection receives requests and sends their replies.
type serverConnection struct {
	sendQueue
	// refusalBytes counts the bytes queued since the queue was last below its limit.
	refusalBytes int
	// freeResponders, clock and lane belong to the reader.
	freeResponders []responder
	clock          remoteClock
	lane           rpc.Lane
	// olderPeer belongs to the reader, and is nil unless Transport.olderPeers has the connection.
	olderPeer *olderPeer
}

// serveConnection does not wait. It gives accepted to the serving loop that has the fewest connections.
func (t *Transport) serveConnection(accepted *net.TCPConn) {
	loopIndex := 0
	for index := range min(t.options.ServingLoopCount, len(t.acceptedCounts)) {
		if t.acceptedCounts[index].Load() < t.acceptedCounts[loopIndex].Load() {
			loopIndex = index
		}
	}
	socket, err := t.adoptSocket(t.loops.GetLoopAt(loopIndex), accepted)
	if err != nil {
		t.logWarning("accept failed", accepted.RemoteAddr().String(), err)
		return
	}
	c := &serverConnection{sendQueue: sendQueue{transport: t}}
	t.acceptedCounts[loopIndex].Add(1)
	t.handshakeCount.Add(1)
	stopWatching := context.AfterFunc(t.ctx, func() { c.fail(net.ErrClosed) })
	c.startSocket(socket, c, func() {
		stopWatching()
		t.acceptedCounts[loopIndex].Add(-1)
	})
}

func (c *serverConnection) openStream() (*stream, error) {
	defer c.transport.handshakeCount.Add(-1)
	opened, err := c.transport.openStream(c.socket, sideServer, c.transport.options.getOwnDestination())
	if older, isOlder := c.transport.olderPeers.Load(c.socket); isOlder {
		c.olderPeer = older.(*olderPeer)
	}
	return opened, err
}

func (c *serverConnection) allocateAttachment(size int) *buffer.Buffer {
	if c.transport.options.ReceivesIntoHugePages {
		if contiguous := buffer.AllocateContiguous(size, maxRequestPageCount); contiguous != nil {
			return contiguous
		}
	}
	return buffer.Allocate(size)
}

func (*serverConnection) prepareWrite() (prefix []byte, holdTime time.Duration) { return nil, 0 }

func (c *serverConnection) fail(cause error) {
	if errors.Is(cause, errInvalidFrame) {
		c.transport.logWarning("peer sent an invalid frame", c.socket.RemoteAddr().String(), cause)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
}

// handleFrame passes a request to its handler.
func (c *serverConnection) handleFrame(request frame) error {
	now := c.transport.getTime()
	if c.olderPeer != nil {
		c.olderPeer.activeAt.Store(int64(now))
	}
	if request.tag == tagClock {
		isFirst := !c.clock.isKnown
		if c.clock.recordFrame(request.time, now); isFirst {
			c.lane = rpc.Lane(request.callID)
			return c.configureLane(c.lane)
		}
		return nil
	}
	defer c.socket.CountRequest()
	if len(c.freeResponders) == 0 {
		c.freeResponders = make([]responder, responderSlabSize)
	}
	reply := &c.freeResponders[0]
	c.freeResponders = c.freeResponders[1:]
	*reply = responder{connection: c, callID: request.callID, deadline: c.clock.convertDeadline(request.time, now)}
	reply.arrivalTime, reply.histograms = now, c.transport.timings.findHistograms(rpc.MethodID(request.tag), c.lane)

	handler, found := (*c.transport.handlers.Load())[rpc.MethodID(request.tag)]
	c.mutex.Lock()
	full := c.isFullLocked(c.isUrgent)
	c.mutex.Unlock()
	switch {
	case now > reply.deadline:
		c.transport.counters.expiredRequests.Add(1)
		reply.Respond(nil, nil, errExpired)
	case !found:
		reply.Respond(nil, nil, rpc.ErrUnknownMethod)
	case full:
		reply.Respond(nil, nil, rpc.ErrOverloaded)
	default:
		handler(request.message, request.attachment, reply)
		return nil
	}
	request.attachment.Release()
	return nil
}

type responder struct {
	connection *serverConnection
	callID     uint64
	deadline   time.Duration
	// histograms is nil unless the method is timed.
	histograms  *callHistograms
	arrivalTime time.Duration
}

// GetDeadline implements rpc.Responder.
func (r *responder) GetDeadline() time.Duration { return r.deadline }

// Respond implements rpc.Responder.
func (r *responder) Respond(message msgp.Marshaler, attachment *buffer.Buffer, err error) {
	if r.histograms != nil {
		r.histograms.handled.Record(r.connection.transport.getTime() - r.arrivalTime)
	}
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return
	}
	initialBytes := c.queuedBytes
	if initialBytes < c.transport.options.MaxQueuedBytes {
		c.refusalBytes = 0
	} else if err == nil {
		err = errReplyDropped
	}
	if err == nil {
		if err = c.enqueueLocked(frameHeader{callID: r.callID, tag: tagSuccess}, message, attachment); err == nil {
			return
		}
	}
	if errors.Is(err, errExpired) {
		err = c.enqueueLocked(frameHeader{callID: r.callID, tag: tagExpired}, nil, nil)
	} else {
		err = c.enqueueLocked(frameHeader{callID: r.callID, tag: tagError}, (*errorMessage)(rpc.ConvertError(err)), nil)
	}
	c.refusalBytes += c.queuedBytes - initialBytes
	if err != nil || c.refusalBytes > maxRefusalBytes {
		c.closeLocked()
	}
}
