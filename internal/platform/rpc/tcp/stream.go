package tcp

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
)

// keepAliveIdleTime lets the kernel close a connection whose peer's machine has vanished.
const keepAliveIdleTime = 2 * time.Minute

// bulkTimeoutFactor extends Options.AcknowledgementTimeout on the lanes of large transfers. The
// kernel also applies it to a closed receive window, which a slow reader opens only in large steps.
const bulkTimeoutFactor = 5

// stream is an authenticated connection.
type stream struct {
	frameSource
	io.Writer
	// writeSegments sends the concatenation of segments with as few system calls as possible. It modifies their elements.
	writeSegments func(segments [][]byte) error
}

// adoptSocket configures socket and moves it to loop. It closes socket in any case.
func (t *Transport) adoptSocket(loop *eventloop.Loop, socket *net.TCPConn) (*eventloop.Connection, error) {
	if err := socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return loop.Adopt(socket)
}

// openStream performs the handshakes. Both ends must pass the same node name.
func (t *Transport) openStream(socket *eventloop.Connection, local side, expected destination) (*stream, error) {
	connection := &stream{socket, socket, socket.WriteSegments}
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil && t.options.TLS != nil {
		var session *tlsSession
		session, err = startTLS(socket, t.options.TLS, local)
		connection = &stream{session, session, session.writeSegments}
	}
	if err == nil {
		expected.offer = t.options.ClusterVersion.GetOffer()
		expected.acceptOffer = func(peer clusterversion.Offer) error { return t.acceptOffer(socket, local, peer) }
		err = classifyAlert(authenticate(connection, t.options.Secret, local, expected))
	}
	if err != nil {
		if errors.Is(err, ErrRejected) {
			t.counters.rejectedHandshakes.Add(1)
			t.logWarning("handshake failed", socket.RemoteAddr().String(), err)
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return connection, socket.SetDeadline(time.Time{})
}

// configureLane runs in the connection's reader, after the handshakes.
func (q *sendQueue) configureLane(lane rpc.Lane) error {
	timeout := q.transport.options.AcknowledgementTimeout
	switch {
	case lane.IsUrgent():
		if err := q.socket.SetUrgent(); err != nil {
			return err
		}
	case lane.IsBulk():
		timeout *= bulkTimeoutFactor
	}
	q.mutex.Lock()
	q.isUrgent = lane.IsUrgent()
	q.mutex.Unlock()
	return q.socket.SetAcknowledgementTimeout(timeout)
}
