package http1

import (
	"sync/atomic"
	"time"

	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/prefetch"
)

// TCP does not distinguish a client that has left from one that has only closed its sending side. So after a hang-up,
// input that has waited for HalfCloseStartGrace is not executed. Any other request starts, and continues for halfCloseGrace.
const (
	HalfCloseStartGrace = 100 * time.Millisecond
	halfCloseGrace      = 2 * time.Second
)

// Client implements object.Client and object.QueuedClient for one request. Its zero value is never gone.
type Client struct {
	object.MemoryHolder
	socket       *eventloop.Connection
	startedAt    time.Time
	isBulk       bool
	isBelowShare atomic.Bool
	// inputDelay replaces that of the socket, which belongs to a later request, once StartRequest has set isConcurrent.
	isConcurrent bool
	inputDelay   time.Duration
}

// Start binds a zero Client to a request of connection.
func (c *Client) Start(connection *Connection, startedAt time.Time, memory object.MemoryHolder) {
	c.MemoryHolder, c.socket, c.startedAt = memory, connection.socket, startedAt
}

// CloseSocket makes the transfers of the request fail. Any goroutine may call it.
func (c *Client) CloseSocket() {
	if c.socket != nil {
		_ = c.socket.Close()
	}
}

// LoadSocket prefetches the state of the client's socket.
func (c *Client) LoadSocket() { prefetch.LoadValue(c.socket) }

// IsGone implements object.Client.
func (c *Client) IsGone() bool {
	return c.socket != nil && c.socket.IsHungUp() && time.Since(c.startedAt) >= halfCloseGrace
}

// MarkBulk makes the rest of the request yield to small ones while the loop is busy.
func (c *Client) MarkBulk() {
	if c.isBulk = true; c.socket != nil {
		c.socket.SetClass(eventloop.ClassBulk)
	}
}

// GetBacklogDelay implements object.QueuedClient.
func (c *Client) GetBacklogDelay() time.Duration {
	if c.socket == nil {
		return 0
	}
	return c.socket.GetBacklogDelay()
}

// RecordBelowShare implements object.QueuedClient.
func (c *Client) RecordBelowShare() { c.isBelowShare.Store(true) }

// GetInputDelay implements object.Client.
func (c *Client) GetInputDelay() time.Duration {
	if c.socket == nil || c.isConcurrent {
		return c.inputDelay
	}
	return c.socket.GetInputDelay()
}
