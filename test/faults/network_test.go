package faults_test

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/config"
)

// link is a direction between two nodes, by name.
type link struct{ source, destination string }

// network puts a proxy in front of each node. A blocked link delivers nothing
// until it heals, as a TCP connection does through a partition.
type network struct {
	t *testing.T
	// nodeNames maps each node's IP address to its name.
	nodeNames map[string]string

	mutex     sync.Mutex
	healed    *sync.Cond
	blocked   map[link]bool
	listeners map[string]net.Listener
}

func newNetwork(t *testing.T) *network {
	created := &network{t: t, nodeNames: map[string]string{}, blocked: map[link]bool{}, listeners: map[string]net.Listener{}}
	created.healed = sync.NewCond(&created.mutex)
	t.Cleanup(func() {
		created.healLinks()
		for name := range created.listeners {
			created.closeProxy(name)
		}
	})
	return created
}

// insertProxies moves every node to another port, and listens at its advertised address.
func (n *network) insertProxies(settings *config.Config) {
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		host, _, err := net.SplitHostPort(node.Address)
		require.NoError(n.t, err)
		n.nodeNames[host], node.ListenAddress = node.Name, net.JoinHostPort(host, "25999")
	}
	for _, node := range settings.Nodes {
		n.openProxy(node)
	}
}

func (n *network) openProxy(node config.Node) {
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(n.t, err)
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
}

// closeProxy makes the address of a stopped node refuse connections, as it would without a proxy.
func (n *network) closeProxy(name string) {
	_ = n.listeners[name].Close()
	delete(n.listeners, name)
}

func (n *network) forwardConnection(caller net.Conn, node config.Node) {
	callee, err := net.Dial("tcp", node.ListenAddress)
	if err != nil {
		_ = caller.Close()
		return
	}
	callerName := n.nodeNames[caller.RemoteAddr().(*net.TCPAddr).IP.String()]
	go n.copyBytes(caller, callee, link{node.Name, callerName})
	n.copyBytes(callee, caller, link{callerName, node.Name})
}

func (n *network) copyBytes(destination, source net.Conn, direction link) {
	defer destination.Close()
	data := make([]byte, 32<<10)
	for {
		count, readErr := source.Read(data)
		n.mutex.Lock()
		for n.blocked[direction] {
			n.healed.Wait()
		}
		n.mutex.Unlock()
		if _, err := destination.Write(data[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *network) blockLink(source, destination string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blocked[link{source, destination}] = source != destination
}

func (n *network) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	n.healed.Broadcast()
}
