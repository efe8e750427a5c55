package s3

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
)

// ServeStandardHTTP serves with net/http instead of fasthttp, for the comparison in
// journal/http-server.md. It has no connection limit, TLS or graceful shutdown.
func (s *Server) ServeStandardHTTP(listener net.Listener) error {
	server := &http.Server{
		Handler: http.HandlerFunc(s.handleStandardRequest), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: s.options.HeaderTimeout, IdleTimeout: s.options.IdleTimeout,
	}
	return server.Serve(listener)
}

func (s *Server) handleStandardRequest(output http.ResponseWriter, input *http.Request) {
	r := s.acquireRequest(http.NewResponseController(output))
	r.arena = append(append(r.arena, input.Method...), input.RequestURI...)
	r.method, r.target = r.arena[:len(input.Method)], r.arena[len(input.Method):]
	if input.ContentLength != 0 {
		r.body, r.contentLength = input.Body, input.ContentLength
	}
	block := bytes.NewBuffer(make([]byte, 0, 1024))
	appendLine := func(name, value string) {
		block.WriteString(name)
		block.WriteByte(':')
		block.WriteString(value)
		block.WriteByte('\n')
	}
	appendLine("host", input.Host)
	for name, values := range input.Header {
		for _, value := range values {
			appendLine(name, value)
		}
	}
	err := r.parseHeaderBlock(block.Bytes())
	if err == nil {
		err = r.execute()
	}
	r.finishResponse(err)
	for _, header := range r.response.headers {
		output.Header().Set(header.name, string(header.value))
	}
	output.Header().Set("Content-Length", strconv.FormatInt(r.response.contentLength+int64(len(r.response.document.text)), 10))
	output.WriteHeader(r.response.status)
	// After a failed write net/http closes the connection, which is all that can be done.
	if r.response.content == nil {
		_, _ = output.Write(r.response.document.text)
		r.release()
		return
	}
	_, _ = (*contentStream)(r).WriteTo(output)
	_ = (*contentStream)(r).Close()
}
