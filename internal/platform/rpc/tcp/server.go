package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

const (
	// responderSlabSize is the number of responders in one allocation.
	responderSlabSize = 64
	// maxRefusalBytes limits the error replies that are queued while the queue is full.
	maxRefusalBytes = 16 << 20
)

// errReplyDropped is not rpc.ErrOverloaded, because the request was executed.
var errReplyDropped = fmt.Errorf("%w: the reply was dropped because the peer's send queue is full", rpc.ErrDisconnected)

// serverConnection receives requests and sends their replies.
type serverConnection struct {
	sendQueue
	// refusalBytes counts the bytes queued since the queue was last below its limit.
	refusalBytes int
	// freeResponders belongs to the reader.
	freeResponders []responder
}

// serveConnection does not wait. All accepted connections belong to the first loop.
func (t *Transport) serveConnection(accepted *net.TCPConn) {
	socket, err := t.adoptSocket(t.loops.GetLoop(), accepted)
	if err != nil {
		t.logWarning("accept failed", accepted.RemoteAddr().String(), err)
		return
	}
	c := &serverConnection{}
	c.initialize(t)
	c.attachSocket(socket)
	t.handshakeCount.Add(1)
	socket.Start(c.readRequests, func() {
		if c.writeFrames() != nil {
			c.shutDown()
		}
	})
}

func (c *serverConnection) readRequests() {
	t := c.transport
	defer c.shutDown()
	defer context.AfterFunc(t.ctx, c.shutDown)()
	connection, err := t.openStream(c.socket, sideServer, t.options.NodeName)
	t.handshakeCount.Add(-1)
	if err != nil {
		return
	}
	if err := c.exchangeFrames(connection, c.dispatchRequest); errors.Is(err, errInvalidFrame) {
		t.logWarning("peer sent an invalid frame", c.socket.RemoteAddr().String(), err)
	}
}

func (c *serverConnection) shutDown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
}

func (c *serverConnection) dispatchRequest(request frame) error {
	defer c.socket.CountRequest()
	if len(c.freeResponders) == 0 {
		c.freeResponders = make([]responder, responderSlabSize)
	}
	reply := &c.freeResponders[0]
	c.freeResponders = c.freeResponders[1:]
	*reply = responder{connection: c, callID: request.callID}

	handler, found := c.transport.handlers.Load(rpc.MethodID(request.tag))
	c.mutex.Lock()
	full := c.queuedBytes >= c.transport.options.MaxQueuedBytes
	c.mutex.Unlock()
	switch {
	case !found:
		reply.Respond(nil, nil, rpc.ErrUnknownMethod)
	case full:
		reply.Respond(nil, nil, rpc.ErrOverloaded)
	default:
		handler.(rpc.Handler)(request.message, request.attachment, reply)
		return nil
	}
	request.attachment.Release()
	return nil
}

type responder struct {
	connection *serverConnection
	callID     uint64
}

// Respond implements rpc.Responder.
func (r *responder) Respond(message msgp.Marshaler, attachment *buffer.Buffer, err error) {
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
		if err = c.enqueueLocked(r.callID, tagSuccess, message, attachment); err == nil {
			return
		}
	}
	err = c.enqueueLocked(r.callID, tagError, (*errorMessage)(rpc.ConvertError(err)), nil)
	c.refusalBytes += c.queuedBytes - initialBytes
	if err != nil || c.refusalBytes > maxRefusalBytes {
		c.closeLocked()
	}
}
