package s3

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/http1"
)

// ServeRequest implements http1.Handler.
func (s *Server) ServeRequest(c *http1.Connection, head []byte, refusal error) (keepsOpen bool, err error) {
	r := s.acquireRequest(c, c.GetPeer())
	r.client.Start(c, r.startedAt, (*requestMemory)(r))
	r.api.ArrivedAt = clustermap.ClusterTime(c.GetArrivalTime())
	var frame framing
	if err = refusal; err == nil {
		frame, err = r.admitRequest(c, head)
	}
	if err == nil {
		err = r.prepareRequest()
	}
	// A refusal holds memory too, if its client does not read it.
	err = cmp.Or(err, r.admitMemory(c.FollowsRefusal()))
	if err == nil && c.IsPipelining() && r.isSmallReplace(frame) && !c.IsDraining() {
		if err = r.startConcurrently(c); err == nil {
			return true, nil
		}
	}
	if err := c.FinishEarlierRequests(); err != nil {
		r.release()
		return false, err
	}
	r.connection, r.frame, r.maySuspend = c, frame, true
	return r.finishAlone(r.startOperation(err))
}

// finishAlone takes the result of the handler, and suspends r or sends its response.
func (r *request) finishAlone(result error) (keepsOpen bool, err error) {
	c, frame := r.connection, r.frame
	if result == errSuspended { //nolint:errorlint // Nothing wraps it.
		return c.SuspendRequest(r), nil
	}
	defer r.release()
	err = r.endOperation(result)
	if r.finishResponse(err); r.progress.hasBegun() {
		return false, r.finishProgress()
	}
	if r.body == nil && r.isSmallReplace(frame) {
		c.DetectPipelining()
	}
	c.ClassifyResponse(r.response.status, &r.client)
	frame.keepsAlive = frame.keepsAlive && r.allowsNextRequest(err) && !c.IsDraining()
	timeout := r.reserveResponseMemory(c, &frame)
	if err = r.sendResponse(c, frame, timeout); err != nil {
		return false, err
	}
	c.RecordResponseTime(r.finishedAt.Sub(r.startedAt))
	return c.FinishRequest(&r.timer, frame.keepsAlive), nil
}

// RecordRefusedHandshake implements http1.Handler.
func (s *Server) RecordRefusedHandshake() {
	s.counters.RejectedRequests.Add(1)
	if record := s.options.RecordRefusal; record != nil {
		record("", "")
	}
}

// admitRequest parses head, and makes the decisions that need nothing of the request but its framing.
func (r *request) admitRequest(c *http1.Connection, head []byte) (frame framing, err error) {
	frame, err = r.parseHead(head)
	if c.ConsumeHead(head); err != nil {
		return frame, err
	}
	if r.contentLength != 0 {
		r.body = c.OpenBody(r.contentLength, checkTrailer)
	}
	if err := c.AdmitRequest(); err != nil {
		frame.keepsAlive = false
		return frame, err
	}
	if r.contentLength < 0 || r.contentLength > smallBodyBytes {
		r.client.MarkBulk()
	}
	if r.holdsReadBuffer = c.HoldsReadBuffer(); r.holdsReadBuffer {
		return frame, r.api.Memory.Grow(r.estimateMemory() + http1.ReadBufferBytes)
	}
	return frame, r.api.Memory.Grow(r.estimateMemory())
}

// startOperation executes r unless refusal is set.
func (r *request) startOperation(refusal error) error {
	if !r.frame.isHTTP10 {
		r.progress.connection = r.connection.Conn
	}
	if r.frame.expectsContinue {
		r.continueConnection = r.connection.Conn
	}
	switch {
	case refusal != nil:
		return refusal
	case r.continueConnection != nil && r.contentLength > http1.MaxBodyBytes:
		return errTooLarge
	}
	return r.execute()
}

// endOperation returns err, the result of the operation, once nothing reads the body any more.
func (r *request) endOperation(err error) error {
	// An error is sent before the rest of the body is discarded, so that a client which reads meanwhile stops its upload.
	r.payload.stopHashing()
	r.stopProgress()
	if r.releaseReceived(); err == nil && !r.progress.hasBegun() && r.sendContinue() == nil {
		r.drainBody()
	}
	return err
}

// allowsNextRequest reports whether the start of the next request can be found, after r has ended with err.
func (r *request) allowsNextRequest(err error) bool {
	switch {
	case r.continueConnection != nil: // The client may or may not send the body now.
		return false
	case err != nil && !r.hasFraming() && (string(r.method) == http.MethodPut || string(r.method) == http.MethodPost): // It may have a body all the same.
		return false
	}
	return r.body == nil || r.contentLength >= 0 && r.contentLength <= http1.MaxDrainBytes && !r.isBodyBroken && err != nil
}

// reserveResponseMemory returns how long r may wait for its client to read the response. That is 0 if the budget lacks
// the memory that r would hold meanwhile. Pipelined requests hold the read buffer, so their connection then closes.
func (r *request) reserveResponseMemory(c *http1.Connection, frame *framing) time.Duration {
	neededBytes := r.estimateMemory() + http1.WriteBufferBytes
	if c.HoldsReadBuffer() {
		neededBytes += http1.ReadBufferBytes
	}
	if neededBytes <= r.api.Memory.GetByteCount() || r.api.Memory.Grow(neededBytes-r.api.Memory.GetByteCount()) == nil {
		return r.server.options.StallTimeout
	}
	if c.HoldsReadBuffer() && (r.body == nil || c.HasPipelinedInput()) {
		frame.keepsAlive = false
	}
	return 0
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
	for remaining := int64(http1.MaxBodyBytes); r.body != nil && !r.isBodyBroken && remaining > 0 && !r.server.IsStopping(); remaining -= http1.ReadBufferBytes {
		_, _ = io.CopyN(io.Discard, (*wireReader)(r), http1.ReadBufferBytes) // The reader sets r.body and r.isBodyBroken.
	}
}

// sendResponse returns an error if the response is incomplete. The client learns of that when the connection closes.
func (r *request) sendResponse(c *http1.Connection, frame framing, timeout time.Duration) (err error) {
	now, isHead, length := r.finishedAt, string(r.method) == http.MethodHead, r.response.contentLength
	if r.response.content == nil && !isHead {
		length = int64(len(r.response.document.text))
	}
	output := c.BeginResponse(now, timeout, &r.timer)
	if head := r.response.appendHead(output.AvailableBuffer(), now, length, frame); r.response.content != nil {
		err = r.sendContent(output, head)
	} else if _, _ = output.Write(head); !isHead {
		_, _ = output.Write(r.response.document.text)
	}
	return cmp.Or(err, c.EndResponse(output))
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
		if http1.HasControlCharacter(value) { // No handler adds such a value. A line break would let it forge a header.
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
