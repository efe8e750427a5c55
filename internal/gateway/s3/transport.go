package s3

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"tenure/internal/platform/eventloop"
)

const (
	// An unread body within these limits is discarded before the response. Closing
	// the connection instead would reset it, and the client could miss the response.
	maxDrainBytes = 32 << 20
	drainTimeout  = 2 * time.Second
	// lingerTimeout limits the wait for a client to close its side after the last response.
	lingerTimeout = 500 * time.Millisecond
)

// clientConnection serves the HTTP/1.1 requests of one connection, one at a time.
// Errors from its deadline calls are ignored, since they recur in the next transfer.
type clientConnection struct {
	net.Conn
	socket *eventloop.Connection
	server *Server
	peer   peer
	// isActive is set while the connection has a request, so that Shutdown does not close it.
	isActive atomic.Bool
	input    connectionInput
	body     framedBody
}

// serveRequests returns when the connection must close.
func (c *clientConnection) serveRequests() error {
	// This also bounds the TLS handshake.
	_ = c.SetDeadline(time.Now().Add(c.server.options.HeaderTimeout))
	for isFirst := true; ; isFirst = false {
		head, err := c.receiveHead(isFirst)
		if _, isRefusal := errors.AsType[*apiError](err); err != nil && !isRefusal {
			// No response follows a timeout. The connection may be idle in a client's pool, which could take it for that of its next request.
			return err
		}
		c.isActive.Store(true)
		if keepsAlive, err := c.serveRequest(head, err, isFirst); err != nil {
			return err
		} else if !keepsAlive {
			c.closeGracefully()
			return nil
		}
		c.input.releaseIfEmpty()
		c.socket.ResetInputDelay()
		_ = c.SetReadDeadline(time.Now().Add(c.server.options.IdleTimeout))
		c.isActive.Store(false)
	}
}

// closeGracefully ends the output, and discards input until the client closes (RFC 9112, section 9.6). Closing
// a socket with unread input would reset it, and discard the part of the response that the kernel has not sent yet.
func (c *clientConnection) closeGracefully() {
	if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
		_ = encrypted.CloseWrite()
	}
	if c.socket.CloseWrite() != nil {
		return
	}
	deadline := time.Now().Add(lingerTimeout)
	_ = c.socket.SetReadDeadline(deadline)
	// A read checks the deadline only if it must wait.
	for err := error(nil); err == nil && time.Now().Before(deadline); {
		_, err = io.CopyN(io.Discard, c.socket, readBufferBytes)
	}
}

func (c *clientConnection) receiveHead(hasHeaderDeadline bool) ([]byte, error) {
	if c.input.reader == nil {
		if err := c.input.source.WaitForInput(); err != nil {
			return nil, err
		}
	}
	return peekHead(c.input.acquireReader(), func() {
		if !hasHeaderDeadline {
			hasHeaderDeadline = true
			c.isActive.Store(true)
			_ = c.SetReadDeadline(time.Now().Add(c.server.options.HeaderTimeout))
		}
	})
}

// serveRequest answers the request that head begins, or else answers with refusal.
func (c *clientConnection) serveRequest(head []byte, refusal error, isFirst bool) (keepsAlive bool, err error) {
	s := c.server
	r := s.acquireRequest(c, &c.peer)
	defer r.release()
	r.client = requestClient{c.socket, r.startedAt}
	var frame framing
	if err = refusal; err == nil {
		frame, err = r.parseHead(head)
		_, _ = c.input.reader.Discard(len(head))
		c.input.releaseIfEmpty()
	}
	if err == nil && r.contentLength != 0 {
		c.body.reset(&c.input, r.contentLength)
		r.body = &c.body
	}
	if err == nil && isFirst && s.connectionCount.Load() > int64(s.options.MaxConnections) {
		frame.keepsAlive, err = false, errOverloaded
	}
	if err == nil {
		err = r.prepare()
	}
	if frame.expectsContinue {
		if err = c.inviteBody(r, err); err != nil { // The client may or may not send the body now.
			frame.keepsAlive, r.body = false, nil
		}
	}
	if err == nil {
		err = r.execute()
	}
	r.finishResponse(err)
	mayHaveUnframedBody := err != nil && !r.hasFraming() && (string(r.method) == http.MethodPut || string(r.method) == http.MethodPost)
	if mayHaveUnframedBody || r.body != nil && !r.drainBody() || s.stopping.Load() {
		frame.keepsAlive = false
	}
	return frame.keepsAlive, c.sendResponse(r, frame)
}

// inviteBody sends "100 Continue", unless the request can be refused without its body.
func (c *clientConnection) inviteBody(r *request, refusal error) error {
	if refusal != nil {
		return refusal
	}
	if r.contentLength > maxFramedBytes {
		return errTooLarge
	}
	_ = c.SetWriteDeadline(r.startedAt.Add(c.server.options.StallTimeout))
	if _, err := io.WriteString(c.Conn, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
		return errIncompleteBody
	}
	return nil
}

// drainBody reports whether it reached the end of the body, so that the connection can be reused.
func (r *request) drainBody() bool {
	r.releaseMemory()
	if r.contentLength > maxDrainBytes || errors.Is(r.payload.err, errRequestTimeout) ||
		r.timer.connection.SetReadDeadline(time.Now().Add(drainTimeout)) != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, r.body, maxDrainBytes+1)
	return errors.Is(err, io.EOF)
}

// sendResponse returns an error if the response is incomplete. The client learns of that when the connection closes.
func (c *clientConnection) sendResponse(r *request, frame framing) (err error) {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(c.Conn)
	defer func() {
		output.Reset(nil)
		writerPool.Put(output)
	}()
	now, isHead, length := time.Now(), string(r.method) == http.MethodHead, r.response.contentLength
	if r.response.content == nil && !isHead {
		length = int64(len(r.response.document.text))
	}
	_ = c.SetWriteDeadline(now.Add(c.server.options.StallTimeout))
	// An error of output is permanent, so Flush reports it.
	_, _ = output.Write(r.response.appendHead(output.AvailableBuffer(), c.server.dates.formatDate(now), length, frame))
	if r.response.content != nil {
		err = r.sendContent(output)
	} else if !isHead {
		_, _ = output.Write(r.response.document.text)
	}
	return errors.Join(err, output.Flush())
}

// appendHead keeps the case of header names, which botocore uses as the keys of user metadata.
func (r *response) appendHead(head, date []byte, contentLength int64, frame framing) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(r.status), 10)
	head = append(append(append(head, ' '), http.StatusText(r.status)...), "\r\nServer: Tenure\r\nDate: "...)
	head = append(head, date...)
	for _, header := range r.headers {
		head = append(append(append(head, "\r\n"...), header.name...), ": "...)
		value := header.value
		if hasControlCharacter(value) { // No handler adds such a value. A line break would let it forge a header.
			value = bytes.Join(bytes.Fields(value), []byte(" "))
		}
		head = append(head, value...)
	}
	if r.status != http.StatusNoContent && r.status != http.StatusNotModified {
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), contentLength, 10)
	}
	if !frame.keepsAlive {
		head = append(head, "\r\nConnection: close"...)
	} else if frame.isHTTP10 {
		head = append(head, "\r\nConnection: keep-alive"...)
	}
	return append(head, "\r\n\r\n"...)
}

// dateCache formats the Date header once each second.
type dateCache struct{ latest atomic.Pointer[formattedDate] }

type formattedDate struct {
	unixSeconds int64
	text        []byte
}

func (d *dateCache) formatDate(now time.Time) []byte {
	latest := d.latest.Load()
	if latest == nil || latest.unixSeconds != now.Unix() {
		latest = &formattedDate{unixSeconds: now.Unix(), text: now.UTC().AppendFormat(nil, http.TimeFormat)}
		d.latest.Store(latest)
	}
	return latest.text
}
