package s3

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	writeBufferBytes = 32 << 10
	// An unread body within these limits is discarded before the response. Closing
	// the connection instead would reset it, and the client could miss the response.
	maxDrainBytes = 32 << 20
	drainTimeout  = 2 * time.Second
)

func (s *Server) newTransport() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:       s.handleRequest,
		ExpectHandler: s.handleExpectation,
		ErrorHandler:  s.handleProtocolError,
		ConnState:     recordConnectionState,
		Logger:        slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		// Headers and a small body arrive in one read, and leave in one write.
		ReadBufferSize:  maxHeaderBytes,
		WriteBufferSize: writeBufferBytes,
		// With streaming, this size only limits how much of a body is copied to an intermediate buffer.
		MaxRequestBodySize:           1,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultContentType:         true,
		SecureErrorLogMessage:        true,
		LazyRequestTime:              true,
		Name:                         "Tenure",
		ReadTimeout:                  s.options.HeaderTimeout,
		WriteTimeout:                 s.options.StallTimeout,
		IdleTimeout:                  s.options.IdleTimeout,
	}
}

func (s *Server) acquireRequestFor(connection net.Conn) *request {
	return s.acquireRequest(connection, &connection.(*trackedConnection).peer)
}

// readRequest returns a request that the caller must release, even with an error.
func (s *Server) readRequest(call *fasthttp.RequestCtx) (*request, error) {
	r, header := s.acquireRequestFor(call.Conn()), &call.Request.Header
	r.method, r.target = header.Method(), header.RequestURI()
	// A length of -2 means that the request has no framing header, and so no body.
	if length := header.ContentLength(); length > 0 || length == -1 {
		r.body, r.contentLength = call.RequestBodyStream(), int64(length)
	}
	if call.ConnRequestNum() == 1 && s.connectionCount.Load() > int64(s.options.MaxConnections) {
		call.SetConnectionClose()
		return r, errOverloaded
	}
	return r, r.parseHeaderBlock(header.RawHeaders())
}

func (s *Server) handleRequest(call *fasthttp.RequestCtx) {
	r, err := s.readRequest(call)
	if err == nil {
		err = r.execute()
	}
	r.finishResponse(err)
	mayHaveUnframedBody := err != nil && !r.hasFraming() && (call.IsPut() || call.IsPost())
	if mayHaveUnframedBody || r.body != nil && !r.drainBody() || s.stopping.Load() {
		call.SetConnectionClose()
	}
	r.sendResponse(call)
}

// handleExpectation refuses an invalid request before the client sends its body.
func (s *Server) handleExpectation(call *fasthttp.RequestCtx) int {
	r, err := s.readRequest(call)
	if err == nil {
		err = r.prepare()
	}
	if err == nil && r.contentLength > maxFramedBytes {
		err = errTooLarge
	}
	if err == nil {
		r.release()
		// The previous response's deadline may have passed. A failure here recurs in the write.
		_ = call.Conn().SetDeadline(time.Now().Add(s.options.StallTimeout))
		return fasthttp.StatusContinue
	}
	r.finishResponse(err)
	r.sendResponse(call)
	return call.Response.StatusCode()
}

func (s *Server) handleProtocolError(call *fasthttp.RequestCtx, err error) {
	failure := newError(400, "BadRequest", "The request is not valid HTTP/1.1.")
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		failure = newError(400, "RequestHeaderSectionTooLarge", "The request line and headers exceed %d bytes.", maxHeaderBytes)
	} else if cause, ok := errors.AsType[net.Error](err); ok && cause.Timeout() {
		// The connection may be idle in a client's pool, which could take a response for that of its next request.
		_ = call.Conn().Close()
		return
	}
	_ = call.Conn().SetWriteDeadline(time.Now().Add(drainTimeout)) // A failure here recurs in the write.
	r := s.acquireRequestFor(call.Conn())
	r.finishResponse(failure)
	r.sendResponse(call)
}

// drainBody reports whether it reached the end of the body, so that the connection can be reused.
func (r *request) drainBody() bool {
	r.memory.release()
	if r.contentLength > maxDrainBytes || errors.Is(r.payload.err, errRequestTimeout) ||
		r.pacer.connection.SetReadDeadline(time.Now().Add(drainTimeout)) != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, r.body, maxDrainBytes+1)
	return errors.Is(err, io.EOF)
}

// sendResponse hands the response to the HTTP server, and releases r once it is no longer needed.
func (r *request) sendResponse(call *fasthttp.RequestCtx) {
	output := &call.Response
	// botocore keeps the case of user metadata's names. A request's names stay normalized, or fasthttp would miss "expect".
	output.Header.DisableNormalizing()
	output.SetStatusCode(r.response.status)
	for _, header := range r.response.headers {
		output.Header.AddBytesV(header.name, header.value)
	}
	if r.response.content != nil {
		output.SetBodyStream((*contentStream)(r), int(r.response.contentLength))
		return
	}
	if call.IsHead() {
		output.Header.SetContentLength(int(r.response.contentLength))
	} else {
		output.SetBody(r.response.document.text)
	}
	r.release()
}
