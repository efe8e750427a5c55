package http1

import (
	"crypto/tls"
	"errors"
	"io"
	"net"

	"tenure/internal/gateway/admission"
	"tenure/internal/platform/eventloop"
)

// Connection serves the HTTP/1.1 requests of one connection in order. It implements eventloop.ClientHandler.
// Errors from its deadline calls are ignored, since they recur in the next transfer.
type Connection struct {
	net.Conn
	socket *eventloop.Connection
	server *Server
	peer   Peer
	// isSurplus is set if the connection is beyond MaxConnections.
	isSurplus bool
	// wasRefused is set if the latest response was a 503.
	wasRefused bool
	// isAbandoned is set if the client has hung up while its input waited.
	isAbandoned bool
	// needsHandshake is set until the TLS handshake.
	needsHandshake bool
	reader         connectionReader
	input          Input
	body           Body
	discard        inputDiscard
	// queue is nil unless the client pipelines.
	queue *requestQueue
	// suspended is set from SuspendRequest until the request continues.
	suspended SuspendedRequest
}

func (s *Server) newConnection(socket *eventloop.Connection) *Connection {
	usesTLS := s.options.TLS != nil
	c := &Connection{Conn: socket, socket: socket, server: s, peer: DescribePeer(socket, usesTLS), needsHandshake: usesTLS}
	c.isSurplus = s.connectionCount.Add(1) > int64(s.options.MaxConnections)
	c.reader, c.input.source = connectionReader{connection: c, source: socket}, &c.reader
	if usesTLS {
		reader := newTLSReader(socket, s.options.TLS)
		c.Conn, c.reader.source = reader.connection, reader
	}
	return c
}

// HandleClose implements eventloop.ClientHandler.
func (c *Connection) HandleClose() { c.server.connectionCount.Add(-1) }

// ServeInput implements eventloop.ClientHandler.
func (c *Connection) ServeInput() (keepsOpen bool) {
	keepsOpen, err := c.serveRequests()
	// A client that has closed only its sending side still reads these responses. If keepsOpen is set, there are none.
	_ = c.FinishEarlierRequests()
	if err != nil && !errors.Is(err, io.EOF) {
		c.server.logger.Debug("client connection failed", "error", err)
	}
	if !keepsOpen {
		_ = c.Close()
	}
	return keepsOpen
}

// serveRequests returns when the connection has no more input, has suspended a request, or must close.
func (c *Connection) serveRequests() (keepsOpen bool, err error) {
	if resumed := c.suspended; resumed != nil {
		c.suspended = nil
		keepsOpen, err = resumed.ContinueRequest()
		c.endRequest()
	} else {
		keepsOpen, err = c.beginInput()
	}
	for hasMore := true; hasMore && keepsOpen && err == nil && c.suspended == nil; {
		hasMore, keepsOpen, err = c.serveNextRequest()
	}
	return keepsOpen && err == nil, err
}

// beginInput precedes the first read after the connection has been idle.
func (c *Connection) beginInput() (keepsOpen bool, err error) {
	c.isAbandoned = c.discard.remainingBytes == 0 && c.socket.IsHungUp() && c.socket.GetInputDelay() >= HalfCloseStartGrace
	// Its client has probably left, so it gets a refusal only if that delays no backlog.
	if c.isAbandoned && (c.needsHandshake || c.socket.GetBacklogDelay() >= HalfCloseStartGrace) {
		return false, nil
	}
	if c.needsHandshake {
		return true, c.completeHandshake()
	}
	return true, nil
}

// serveNextRequest returns hasMore == false once the input that has arrived is consumed.
func (c *Connection) serveNextRequest() (hasMore, keepsOpen bool, err error) {
	if c.discard.remainingBytes > 0 {
		if keepsOpen, err := c.discardInput(); !keepsOpen || c.discard.remainingBytes > 0 {
			return false, keepsOpen, err
		}
	}
	if hasInput, err := c.pollRequest(); !hasInput {
		return false, true, err
	}
	head, err := c.receiveHead()
	if err != nil && !isRefusal(err) {
		// No response follows a timeout. The connection may be idle in a client's pool, which could take it for that of its next request.
		return false, false, err
	} else if head == nil && err == nil {
		return true, true, nil
	}
	keepsOpen, err = c.server.handler.ServeRequest(c, head, err)
	c.endRequest()
	return true, keepsOpen, err
}

func (c *Connection) endRequest() {
	if c.suspended == nil {
		c.input.releaseIfEmpty()
		c.socket.ResetInputDelay()
	}
}

// isRefusal reports whether an error of receiveHead gets a response.
func isRefusal(err error) bool {
	return errors.Is(err, ErrMalformed) || errors.Is(err, ErrHeadTooLarge) || errors.Is(err, admission.ErrExhausted)
}

func (c *Connection) completeHandshake() (err error) {
	s, entry, isRefused := c.server, c.newUnfinishedEntry(admission.KindHandshake), true
	if c.needsHandshake, err = false, admission.ErrExhausted; s.admitHandshake(entry) {
		err = c.Conn.(*tls.Conn).Handshake()
		isRefused = s.handshakes.removeEntry(entry) && err != nil
	}
	if isRefused {
		s.handler.RecordRefusedHandshake()
	}
	return err
}

// pollRequest is pollInput, but returns true only once another request may start, and false without an error only once every request has its response.
func (c *Connection) pollRequest() (hasInput bool, err error) {
	if err := c.writeResponsesWhile(c.isQueueFull); err != nil {
		return false, err
	}
	for {
		if hasInput, err = c.pollInput(); hasInput || err != nil || !c.hasQueuedRequests() {
			return hasInput, err
		}
		if err := c.waitForInputOrResponse(); err != nil {
			return false, err
		}
	}
}

// pollInput reads without waiting, and reports whether c.input has buffered bytes.
func (c *Connection) pollInput() (bool, error) {
	if c.input.reader == nil && !c.peer.UsesTLS && !c.socket.MayHaveInput() {
		return false, nil
	}
	c.socket.SetPolling(true)
	_, err := c.input.AcquireReader().Peek(1)
	if c.socket.SetPolling(false); err == nil {
		return true, nil
	}
	if c.input.releaseIfEmpty(); errors.Is(err, eventloop.ErrNoInput) {
		return false, nil
	}
	return false, err
}

func (c *Connection) receiveHead() ([]byte, error) {
	var entry *unfinishedEntry
	head, err := PeekHead(c.input.reader, func() error {
		if entry != nil {
			return nil
		}
		// This wait holds the read buffer, so it cannot queue for its memory as a handshake does.
		if entry = c.newUnfinishedEntry(admission.KindHead); !c.server.heads.addEntry(entry, 0, c.server.options.HeaderTimeout) {
			entry = nil
			return admission.ErrExhausted
		}
		if !c.wasRefused { // The class of the previous request must not delay the end of this wait, whose memory another may have taken.
			c.socket.SetClass(eventloop.ClassRegular)
		}
		return nil
	})
	if entry != nil && c.server.heads.removeEntry(entry) && err != nil {
		return nil, admission.ErrExhausted
	}
	return head, err
}

// Peer describes the client's end of a connection.
type Peer struct {
	Address string
	// IsLocal is set if the client runs on the gateway's machine.
	IsLocal, UsesTLS bool
}

// DescribePeer returns the client of connection.
func DescribePeer(connection net.Conn, usesTLS bool) Peer {
	remote, _ := connection.RemoteAddr().(*net.TCPAddr)
	return Peer{Address: remote.String(), IsLocal: IsLocalPeer(connection.LocalAddr(), remote), UsesTLS: usesTLS}
}

// IsLocalPeer reports whether the client of a connection with these addresses runs on the gateway's machine.
func IsLocalPeer(localAddress, remoteAddress net.Addr) bool {
	local, _ := localAddress.(*net.TCPAddr)
	remote, _ := remoteAddress.(*net.TCPAddr)
	return local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}
