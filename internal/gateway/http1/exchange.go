package http1

import (
	"bufio"
	"net/http"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
)

// minSlowResponseTime is below the 40 ms of Linux's delayed ACK, since a request may have arrived some time before its loop saw it.
const minSlowResponseTime = 30 * time.Millisecond

// The methods in this file are for the Handler, in the order in which a request needs them.

// GetPeer returns the client's end of c.
func (c *Connection) GetPeer() *Peer { return &c.peer }

// GetArrivalTime returns the loops' logical time from before the request's head reached this machine. It must precede the first read of the body.
func (c *Connection) GetArrivalTime() int64 { return c.socket.GetArrivalTime() }

// FollowsRefusal reports whether the previous response was a 503.
func (c *Connection) FollowsRefusal() bool { return c.wasRefused }

// ConsumeHead invalidates head, the argument of ServeRequest.
func (c *Connection) ConsumeHead(head []byte) {
	_, _ = c.input.reader.Discard(len(head))
	c.input.releaseIfEmpty()
}

// OpenBody returns the request's body, which is chunked if contentLength is -1. An error of checkTrailer, which gets each line of the trailer, ends it.
func (c *Connection) OpenBody(contentLength int64, checkTrailer func(line []byte) error) *Body {
	c.body.Reset(&c.input, contentLength, checkTrailer)
	return &c.body
}

// AdmitRequest returns object.ErrClientGone, or admission.ErrExhausted for a connection beyond the limit. The connection must then close after the response.
func (c *Connection) AdmitRequest() error {
	if c.socket.SetClass(eventloop.ClassRegular); c.isAbandoned {
		return object.ErrClientGone
	}
	// One connection must close, and a request that has arrived goes before one that has not.
	s := c.server
	if c.isSurplus = c.isSurplus && s.connectionCount.Load() > int64(s.options.MaxConnections) && s.closeUnfinishedConnections(0, 1) == 0; c.isSurplus {
		return admission.ErrExhausted
	}
	return nil
}

// HoldsReadBuffer reports whether c has buffered input, and so ReadBufferBytes of memory.
func (c *Connection) HoldsReadBuffer() bool { return c.input.reader != nil }

// HasPipelinedInput reports whether c has buffered input beyond the request's body.
func (c *Connection) HasPipelinedInput() bool {
	return c.input.reader != nil && int64(c.input.reader.Buffered()) > c.body.remainingBytes
}

// ClassifyResponse selects the queue in which the next input of c waits for a busy loop.
func (c *Connection) ClassifyResponse(status int, client *Client) {
	if c.wasRefused = status == http.StatusServiceUnavailable; c.wasRefused {
		c.socket.SetClass(eventloop.ClassRefused)
	} else if client.isBelowShare.Load() && !client.isBulk {
		c.socket.SetClass(eventloop.ClassBelowShare)
	}
}

// IsDraining reports whether the response must close the connection, after Server.Drain.
func (c *Connection) IsDraining() bool { return c.server.isDraining.Load() }

// BeginResponse returns the buffer of the response, whose writes time out after timeout from now. Unless that is 0, timer extends it while the client reads.
func (c *Connection) BeginResponse(now time.Time, timeout time.Duration, timer *TransferTimer) *bufio.Writer {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(c.Conn)
	if _ = c.SetWriteDeadline(now.Add(timeout)); timeout > 0 {
		timer.beganAt = now
		c.socket.SetWriteTimer(timer)
	}
	return output
}

// WriteHeadAndContent bypasses the empty result of BeginResponse, and so a copy. It requires a connection without TLS.
func (c *Connection) WriteHeadAndContent(head, content []byte) error {
	return c.socket.WriteSegments([][]byte{head, content})
}

// EndResponse flushes and releases output, the result of BeginResponse. An error of output is permanent, so it is reported here.
func (c *Connection) EndResponse(output *bufio.Writer) error {
	err := output.Flush()
	c.socket.SetWriteTimer(nil)
	output.Reset(nil)
	writerPool.Put(output)
	return err
}

// RecordResponseTime follows a response that took elapsed. After a slow one, the kernel would acknowledge
// the next request at once, in a segment of its own. After a fast one it waits for the response by itself.
func (c *Connection) RecordResponseTime(elapsed time.Duration) {
	if elapsed+c.socket.GetInputDelay() >= minSlowResponseTime {
		_ = c.socket.DelayAcknowledgements() // A failure costs only that segment.
	}
}
