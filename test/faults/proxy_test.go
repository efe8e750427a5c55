package faults_test

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

const (
	blockedPollInterval = 5 * time.Millisecond
	proxyBufferBytes    = 64 << 10
	packetsPerSecond    = 200
)

// link is one direction between two named nodes.
type link struct{ from, to string }

// network forwards each node's advertised address to its listen address, and identifies the caller
// by its source address. A blocked link holds bytes and closes until it is unblocked, as TCP does.
type network struct {
	ctx       context.Context
	namesByIP map[string]string

	mutex     sync.Mutex
	listeners map[string]net.Listener
	blocked   map[link]bool
	delays    map[string]time.Duration
	limits    map[link]*bandwidthLimit
}

// bandwidthLimit is shared by the connections of several links.
type bandwidthLimit struct {
	bytesPerSecond int
	// idleTime is when the links will have sent all that they have accepted.
	idleTime time.Time
}

func newNetwork(ctx context.Context, nodes []config.Node) *network {
	n := &network{
		ctx: ctx, namesByIP: map[string]string{},
		listeners: map[string]net.Listener{}, blocked: map[link]bool{}, delays: map[string]time.Duration{}, limits: map[link]*bandwidthLimit{},
	}
	for _, node := range nodes {
		ip, _, _ := net.SplitHostPort(node.Address)
		n.namesByIP[ip] = node.Name
	}
	return n
}

// openListener accepts connections for node until closeListener.
func (n *network) openListener(node config.Node) error {
	listener, err := net.Listen("tcp", node.Address)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[node.Name] = listener
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(caller, node)
		}
	}()
	return nil
}

// closeListener makes the node's address refuse connections, as that of an exited process does.
func (n *network) closeListener(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if listener := n.listeners[name]; listener != nil {
		// A child that another seed has forked holds the descriptor until its exec, so Close alone would not free the address.
		if socket, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
		}
		_ = listener.Close()
		delete(n.listeners, name)
	}
}

func (n *network) forwardConnection(caller net.Conn, node config.Node) {
	defer caller.Close()
	callerName := n.namesByIP[caller.RemoteAddr().(*net.TCPAddr).IP.String()]
	n.waitForLink(link{callerName, node.Name})
	callee, err := net.Dial("tcp", node.ListenAddress)
	if err != nil {
		return
	}
	go n.forwardBytes(callee, caller, link{callerName, node.Name})
	n.forwardBytes(caller, callee, link{node.Name, callerName})
}

func (n *network) forwardBytes(destination, source net.Conn, direction link) {
	defer destination.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		count, readErr := source.Read(buffer)
		n.waitForLink(direction)
		if err := n.writeBytes(destination, buffer[:count], direction); err != nil || readErr != nil {
			return
		}
	}
}

// writeBytes sends packets over a limited link, so that its connections take turns.
func (n *network) writeBytes(destination net.Conn, remaining []byte, direction link) (err error) {
	for len(remaining) > 0 && err == nil {
		count, delay := len(remaining), time.Duration(0)
		n.mutex.Lock()
		if limit := n.limits[direction]; limit != nil {
			count = min(count, limit.bytesPerSecond/packetsPerSecond)
			delay = max(0, time.Until(limit.idleTime)) + time.Duration(count)*time.Second/time.Duration(limit.bytesPerSecond)
			limit.idleTime = time.Now().Add(delay)
		}
		n.mutex.Unlock()
		time.Sleep(delay)
		_, err = destination.Write(remaining[:count])
		remaining = remaining[count:]
	}
	return err
}

// limitBandwidth limits the sum of what the nodes in senders send to the nodes in receivers.
func (n *network) limitBandwidth(senders, receivers []string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	limit := &bandwidthLimit{bytesPerSecond: bytesPerSecond}
	for _, from := range senders {
		for _, to := range receivers {
			n.limits[link{from, to}] = limit
		}
	}
}

// waitForLink returns when direction is not blocked and its sender's delay has passed.
func (n *network) waitForLink(direction link) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		isBlocked, delay := n.blocked[direction], n.delays[direction.from]
		n.mutex.Unlock()
		if !isBlocked {
			time.Sleep(delay)
			return
		}
		time.Sleep(blockedPollInterval)
	}
}

// blockLinks holds all that a node in senders sends to a node in receivers.
func (n *network) blockLinks(senders, receivers []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.blocked[link{from, to}] = from != to
		}
	}
}

// cutLinks blocks both directions.
func (n *network) cutLinks(left, right []string) {
	n.blockLinks(left, right)
	n.blockLinks(right, left)
}

// setDelay delays each buffer that the node sends on a connection.
func (n *network) setDelay(name string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays[name] = delay
}

func (n *network) restoreLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	clear(n.delays)
	clear(n.limits)
}

func TestListenerReopensWhileItsDescriptorHasADuplicate(t *testing.T) {
	node := config.Node{Name: "node", Address: clustertest.ReserveSubnet(t) + ".1:29000"}
	n := newNetwork(t.Context(), nil)
	require.NoError(t, n.openListener(node))
	duplicate, err := n.listeners[node.Name].(*net.TCPListener).File()
	require.NoError(t, err)
	defer duplicate.Close()
	n.closeListener(node.Name)
	require.NoError(t, n.openListener(node))
	n.closeListener(node.Name)
}
