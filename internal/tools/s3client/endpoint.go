package s3client

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	readBufferSize      = 16 << 10
	maximumResponseSize = 1 << 30
	// uncheckedIdleTime is below the idle timeouts of common servers, so that a request rarely meets a closed connection.
	uncheckedIdleTime = 15 * time.Second
)

// endpoint is a server with its idle connections. Requests are written directly and
// only responses go through fasthttp, whose client costs more CPU (journal/load-generator.md).
type endpoint struct {
	// host is the value of the Host header.
	host string
	// tlsConfig is nil for plain HTTP.
	tlsConfig     *tls.Config
	inFlightCount atomic.Int64
	// fileLimitCount counts the attempts that this process's limit of open files has failed.
	fileLimitCount atomic.Int64
	mutex          sync.Mutex
	idle           []*connection
}

type connection struct {
	socket   net.Conn
	reader   *bufio.Reader
	response fasthttp.Response
	// head holds the request line and the headers.
	head         []byte
	lastUsedTime time.Time
}

func newEndpoint(address string, tlsConfig *tls.Config) (*endpoint, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	parsed, err := url.Parse(address)
	switch {
	case err != nil, parsed.Hostname() == "", strings.Trim(parsed.Path, "/") != "", parsed.Scheme != "http" && parsed.Scheme != "https":
		return nil, fmt.Errorf("endpoint %q must have the form [http://|https://]HOST[:PORT]", address)
	case parsed.Scheme == "http":
		tlsConfig = nil
	case tlsConfig == nil:
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	return &endpoint{host: parsed.Host, tlsConfig: tlsConfig}, nil
}

// acquireConnection returns the most recently used idle connection, or a new one. It keeps old connections that are open:
// a dial costs more than a request, so a burst that had to replace them all would grow by itself (journal/load-generator.md).
func (e *endpoint) acquireConnection(now, deadline time.Time) (*connection, error) {
	for c := e.takeIdleConnection(); c != nil; c = e.takeIdleConnection() {
		if now.Sub(c.lastUsedTime) < uncheckedIdleTime || isOpen(c.socket) {
			return c, nil
		}
		_ = c.socket.Close()
	}
	dialer := &net.Dialer{Deadline: deadline, KeepAlive: -1}
	dial := dialer.Dial
	if e.tlsConfig != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: e.tlsConfig}).Dial
	}
	socket, err := dial("tcp", fasthttp.AddMissingPort(e.host, e.tlsConfig != nil))
	if err != nil {
		e.recordError(err)
		return nil, err
	}
	return &connection{socket: socket, reader: bufio.NewReaderSize(socket, readBufferSize)}, nil
}

func (e *endpoint) recordError(err error) {
	if errors.Is(err, syscall.EMFILE) {
		e.fileLimitCount.Add(1)
	}
}

func (e *endpoint) takeIdleConnection() (c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if last := len(e.idle) - 1; last >= 0 {
		c, e.idle = e.idle[last], e.idle[:last]
	}
	return c
}

// isOpen reports whether the peer of an idle socket has neither closed it nor sent anything.
func isOpen(socket net.Conn) bool {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_, _, err = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		})
	}
	return errors.Is(err, syscall.EAGAIN)
}

func (e *endpoint) releaseConnection(c *connection, now time.Time) {
	c.lastUsedTime = now
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idle = append(e.idle, c)
}

func (e *endpoint) closeIdleConnections() {
	e.mutex.Lock()
	idle := e.idle
	e.idle = nil
	e.mutex.Unlock()
	for _, c := range idle {
		_ = c.socket.Close()
	}
}

// exchangeMessages sends c.head and the body of request with one system call, and reads the response.
func (c *connection) exchangeMessages(request *Request, deadline time.Time, response *Response) (isReusable bool, err error) {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return false, err
	}
	// A server may answer and close before it has read the body, so a write error is not final.
	_, writeError := (&net.Buffers{c.head, request.Body}).WriteTo(c.socket)
	err = c.readResponse(request, response)
	return err == nil && writeError == nil && !c.response.ConnectionClose(), err
}

func (c *connection) readResponse(request *Request, response *Response) error {
	c.response.SkipBody, c.response.KeepBodyBuffer = request.Method == fasthttp.MethodHead, true
	c.response.SwapBody(response.Body[:0])
	err := c.response.ReadLimitBody(c.reader, maximumResponseSize)
	response.Body = c.response.SwapBody(nil)
	if err != nil {
		return err
	}
	response.Status = c.response.StatusCode()
	response.ETag = strings.Trim(string(c.response.Header.Peek(fasthttp.HeaderETag)), `"`)
	response.ContentLength = c.response.Header.ContentLength()
	if request.ResponseHeaderName != "" {
		response.HeaderValue = string(c.response.Header.Peek(request.ResponseHeaderName))
	}
	return nil
}
