package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
)

// clientConnection serves the HTTP/1.1 requests of one connection, one at a time. It implements eventloop.ClientHandler.
// Errors from its deadline calls are ignored, since they recur in the next transfer.
type clientConnection struct {
	net.Conn
	socket *eventloop.Connection
	server *Server
	peer   peer
	// isSurplus is set if the connection is beyond MaxConnections.
	isSurplus bool
	// wasRefused is set if the latest response was a 503.
	wasRefused bool
	// isAbandoned is set if the client has hung up while its input waited.
	isAbandoned bool
	// needsHandshake is set until the TLS handshake.
	needsHandshake bool
	input          connectionInput
	body           framedBody
	discard        inputDiscard
}

func (s *Server) newConnection(socket *eventloop.Connection) *clientConnection {
	usesTLS := s.options.TLS != nil
	c := &clientConnection{Conn: socket, socket: socket, server: s, peer: describePeer(socket, usesTLS), needsHandshake: usesTLS}
	c.isSurplus, c.input.source = s.connectionCount.Add(1) > int64(s.options.MaxConnections), socket
	if usesTLS {
		reader := newTLSReader(socket, s.options.TLS)
		c.Conn, c.input.source = reader.connection, reader
	}
	return c
}

func (c *clientConnection) HandleClose() { c.server.connectionCount.Add(-1) }

func (c *clientConnection) ServeInput() (keepsOpen bool) {
	keepsOpen, err := c.serveRequests()
	if err != nil && !errors.Is(err, io.EOF) {
		c.server.logger.Debug("S3 connection failed", "error", err)
	}
	if !keepsOpen {
		_ = c.Close()
	}
	return keepsOpen
}

// serveRequests returns when the connection has no more input, or must close.
func (c *clientConnection) serveRequests() (keepsOpen bool, err error) {
	c.isAbandoned = c.discard.remainingBytes == 0 && c.socket.IsHungUp() && c.socket.GetInputDelay() >= halfCloseStartGrace
	// Its client has probably left, so it gets a refusal only if that delays no backlog.
	if c.isAbandoned && (c.needsHandshake || c.socket.GetBacklogDelay() >= halfCloseStartGrace) {
		return false, nil
	}
	if c.needsHandshake {
		if err := c.completeHandshake(); err != nil {
			return false, err
		}
	}
	for {
		if c.discard.remainingBytes > 0 {
			if keepsOpen, err := c.discardInput(); !keepsOpen || c.discard.remainingBytes > 0 {
				return keepsOpen, err
			}
		}
		if hasInput, err := c.pollInput(); !hasInput {
			return err == nil, err
		}
		head, err := c.receiveHead()
		if _, isRefusal := errors.AsType[*apiError](err); err != nil && !isRefusal {
			// No response follows a timeout. The connection may be idle in a client's pool, which could take it for that of its next request.
			return false, err
		} else if head == nil && err == nil {
			continue
		}
		if keepsOpen, err := c.serveRequest(head, err); !keepsOpen || err != nil {
			return false, err
		}
		c.input.releaseIfEmpty()
		c.socket.ResetInputDelay()
	}
}

func (c *clientConnection) completeHandshake() (err error) {
	s, entry, isRefused := c.server, c.newUnfinishedEntry(admission.KindHandshake), true
	if c.needsHandshake, err = false, errOverloaded; s.admitHandshake(entry) {
		err = c.Conn.(*tls.Conn).Handshake()
		isRefused = s.handshakes.removeEntry(entry) && err != nil
	}
	if isRefused {
		s.counters.rejectedRequests.Add(1)
		if record := s.options.RecordRefusal; record != nil {
			record("", "")
		}
	}
	return err
}

// pollInput reads without waiting, and reports whether c.input has buffered bytes.
func (c *clientConnection) pollInput() (bool, error) {
	if c.input.reader == nil && !c.peer.usesTLS && !c.socket.MayHaveInput() {
		return false, nil
	}
	c.socket.SetPolling(true)
	_, err := c.input.acquireReader().Peek(1)
	if c.socket.SetPolling(false); err == nil {
		return true, nil
	}
	if c.input.releaseIfEmpty(); errors.Is(err, eventloop.ErrNoInput) {
		return false, nil
	}
	return false, err
}

func (c *clientConnection) receiveHead() ([]byte, error) {
	var entry *unfinishedEntry
	head, err := peekHead(c.input.reader, func() error {
		if entry != nil {
			return nil
		}
		// This wait holds the read buffer, so it cannot queue for its memory as a handshake does.
		if entry = c.newUnfinishedEntry(admission.KindHead); !c.server.heads.addEntry(entry, 0, c.server.options.HeaderTimeout) {
			entry = nil
			return errOverloaded
		}
		if !c.wasRefused { // The class of the previous request must not delay the end of this wait, whose memory another may have taken.
			c.socket.SetClass(eventloop.ClassRegular)
		}
		return nil
	})
	if entry != nil && c.server.heads.removeEntry(entry) && err != nil {
		return nil, errOverloaded
	}
	return head, err
}

// serveRequest answers the request that head begins, or else answers with refusal.
func (c *clientConnection) serveRequest(head []byte, refusal error) (keepsOpen bool, err error) {
	s := c.server
	r := s.acquireRequest(c, &c.peer)
	defer r.release()
	r.client = requestClient{MemoryHolder: (*requestMemory)(r), socket: c.socket, startedAt: r.startedAt}
	r.api.ArrivedAt = clustermap.ClusterTime(c.socket.GetArrivalTime())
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
	if err == nil {
		err = c.admitRequest(r, &frame)
	}
	if err == nil {
		err = r.prepareRequest()
	}
	// A refusal holds memory too, if its client does not read it.
	err = cmp.Or(err, r.admitMemory(c.wasRefused))
	if !frame.isHTTP10 {
		r.progress.connection = c.Conn
	}
	if frame.expectsContinue {
		r.continueConnection = c.Conn
	}
	if err == nil && r.continueConnection != nil && r.contentLength > maxFramedBytes {
		err = errTooLarge
	}
	if err == nil {
		err = r.execute()
	}
	// An error is sent before the rest of the body is discarded, so that a client which reads meanwhile stops its upload.
	r.payload.stopHashing()
	r.stopProgress()
	if r.releaseReceived(); err == nil && !r.progress.hasBegun() && r.sendContinue() == nil {
		r.drainBody()
	}
	if r.continueConnection != nil { // The client may or may not send the body now.
		frame.keepsAlive = false
	}
	if r.finishResponse(err); r.progress.hasBegun() {
		return false, r.finishProgress()
	}
	if c.wasRefused = r.response.status == http.StatusServiceUnavailable; c.wasRefused {
		c.socket.SetClass(eventloop.ClassRefused)
	} else if r.client.isBelowShare.Load() && !r.client.isBulk {
		c.socket.SetClass(eventloop.ClassLight)
	}
	mayHaveUnframedBody := err != nil && !r.hasFraming() && (string(r.method) == http.MethodPut || string(r.method) == http.MethodPost)
	if mayHaveUnframedBody || r.body != nil && (r.contentLength < 0 || r.contentLength > maxDrainBytes || r.isBodyBroken || err == nil) || s.isDraining.Load() {
		frame.keepsAlive = false
	}
	if err = c.sendResponse(r, frame, c.reserveResponseMemory(r, &frame)); err != nil {
		return false, err
	}
	return c.startDiscard(r, frame.keepsAlive), nil
}

// reserveResponseMemory returns how long r may wait for its client to read the response. That is 0 if the budget lacks
// the memory that r would hold meanwhile. Pipelined requests hold the read buffer, so their connection then closes.
func (c *clientConnection) reserveResponseMemory(r *request, frame *framing) time.Duration {
	neededBytes := r.estimateMemory() + writeBufferBytes
	if c.input.reader != nil {
		neededBytes += readBufferBytes
	}
	if neededBytes <= r.api.Memory.GetByteCount() || r.api.Memory.Grow(neededBytes-r.api.Memory.GetByteCount()) == nil {
		return c.server.options.StallTimeout
	}
	if c.input.reader != nil && (r.body == nil || int64(c.input.reader.Buffered()) > c.body.remainingBytes) {
		frame.keepsAlive = false
	}
	return 0
}

// admitRequest makes the decisions that need nothing of the request but its framing.
func (c *clientConnection) admitRequest(r *request, frame *framing) error {
	c.socket.SetClass(eventloop.ClassRegular)
	if c.isAbandoned {
		frame.keepsAlive = false
		return object.ErrClientGone
	}
	// One connection must close, and a request that has arrived goes before one that has not.
	if c.isSurplus = c.isSurplus && c.server.connectionCount.Load() > int64(c.server.options.MaxConnections) && c.server.closeUnfinishedConnections(0, 1) == 0; c.isSurplus {
		frame.keepsAlive = false
		return errOverloaded
	}
	if r.contentLength < 0 || r.contentLength > smallBodyBytes {
		r.client.markBulk()
	}
	if r.holdsReadBuffer = c.input.reader != nil; r.holdsReadBuffer {
		return r.api.Memory.Grow(r.estimateMemory() + readBufferBytes)
	}
	return r.api.Memory.Grow(r.estimateMemory())
}

const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"

// sendContinue sends "100 Continue" if the client waits for it. A handler calls it once it has checked the headers, before it reads the body.
func (r *request) sendContinue() error {
	if r.continueConnection == nil {
		return nil
	}
	_ = r.continueConnection.SetWriteDeadline(time.Now().Add(r.server.options.StallTimeout))
	if _, err := io.WriteString(r.continueConnection, continueResponse); err != nil {
		return errIncompleteBody
	}
	r.continueConnection = nil
	return nil
}

// drainBody discards the rest of the body of a request that has succeeded without it.
func (r *request) drainBody() {
	for remaining := int64(maxFramedBytes); r.body != nil && !r.isBodyBroken && remaining > 0 && !r.server.isStopping.Load(); remaining -= readBufferBytes {
		_, _ = io.CopyN(io.Discard, (*wireReader)(r), readBufferBytes) // The reader sets r.body and r.isBodyBroken.
	}
}

// sendResponse returns an error if the response is incomplete. The client learns of that when the connection closes.
func (c *clientConnection) sendResponse(r *request, frame framing, timeout time.Duration) (err error) {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(c.Conn)
	defer func() {
		output.Reset(nil)
		writerPool.Put(output)
	}()
	now, isHead, length := r.finishedAt, string(r.method) == http.MethodHead, r.response.contentLength
	if r.response.content == nil && !isHead {
		length = int64(len(r.response.document.text))
	}
	if _ = c.SetWriteDeadline(now.Add(timeout)); timeout > 0 {
		r.timer.beganAt = now
		c.socket.SetWriteTimer(&r.timer)
		defer c.socket.SetWriteTimer(nil)
	}
	// An error of output is permanent, so Flush reports it.
	_, _ = output.Write(r.response.appendHead(output.AvailableBuffer(), now, length, frame))
	if r.response.content != nil {
		err = r.sendContent(output)
	} else if !isHead {
		_, _ = output.Write(r.response.document.text)
	}
	return cmp.Or(err, output.Flush())
}

// appendHead keeps the case of header names, which botocore uses as the keys of user metadata.
func (r *response) appendHead(head []byte, now time.Time, contentLength int64, frame framing) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(r.status), 10)
	reason := http.StatusText(r.status)
	if r.status == http.StatusServiceUnavailable { // The response to a HEAD has no body, so SDKs recognize throttling by this phrase.
		reason = "Slow Down"
	}
	head = append(append(append(head, ' '), reason...), "\r\nServer: Tenure\r\nDate: "...)
	head = appendHTTPDate(head, now.Unix())
	for _, header := range r.headers {
		head = append(append(append(head, "\r\n"...), header.name...), ": "...)
		value := header.value
		if hasControlCharacter(value) { // No handler adds such a value. A line break would let it forge a header.
			value = bytes.Join(bytes.Fields(value), []byte(" "))
		}
		head = append(head, value...)
	}
	if contentLength == unknownLength {
		head = append(head, "\r\nTransfer-Encoding: chunked"...)
	} else if r.status != http.StatusNoContent && r.status != http.StatusNotModified {
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), contentLength, 10)
	}
	if !frame.keepsAlive {
		head = append(head, "\r\nConnection: close"...)
	} else if frame.isHTTP10 {
		head = append(head, "\r\nConnection: keep-alive"...)
	}
	return append(head, "\r\n\r\n"...)
}
