// Package rpc defines typed calls between nodes over an exchangeable Transport.
// Package tcp implements the real transport, and the simulator another.
//
// Both use this package's HealthTable, which is a process's only record of its peers' health, and its
// relay. A client sends a request again on evidence from there, and never because a reply is late.
package rpc

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/sched"
)

// MaxPayloadBytes limits the message, and separately the attachment, of one request or reply.
const MaxPayloadBytes = 64 << 20

const (
	// ProgressInterval is the time between two checks of a call's progress. See Call.OnProgress.
	ProgressInterval = 100 * time.Millisecond
	// MaxTransitTime limits the time that progress adds to a call's timeout.
	MaxTransitTime = time.Minute
)

// Lane selects one of a peer's connections, so that large transfers do not delay small calls.
type Lane uint8

// The lanes.
const (
	LaneInteractive Lane = iota // Small, latency-critical messages.
	LaneData                    // Object bodies that a client waits for.
	LaneBackground              // Merges, repair and catch-up.
	LaneBatched                 // Small calls at a high rate, which may wait for one round trip to share a write.
	LaneLiveness                // Small calls on which leases and failure detection depend.
	LaneCommit                  // Log batches of more than one packet, which would delay the calls of LaneLiveness on a slow link.
	LaneCount
)

// IsUrgent reports whether both ends handle the lane's calls before other input, and exempt them from the limits that all connections share.
func (l Lane) IsUrgent() bool { return l == LaneLiveness || l == LaneCommit }

// IsBulk reports whether the lane carries large transfers.
func (l Lane) IsBulk() bool { return l == LaneData || l == LaneBackground }

// MethodID identifies a Method on the wire.
type MethodID uint32

// Peer is the destination of a call. Addresses are reused, so the process at
// Address executes the call only if it is the node with Name (R23).
type Peer struct {
	Name    string
	Address string
}

// AnyNodeName is the Peer.Name with which a process that knows only an address calls any node of its cluster. No node can have it.
const AnyNodeName = "*"

func (p Peer) String() string { return p.Name + " at " + p.Address }

// Call is one untyped request.
type Call struct {
	Peer   Peer
	Method MethodID
	Lane   Lane
	// Timeout travels with the request, and the receiver drops a request that has waited there for that long.
	Timeout time.Duration
	// Message is encoded before Send returns.
	Message msgp.Marshaler
	// Attachment may be nil. The transport takes its own reference.
	Attachment *buffer.Buffer
	// Done runs exactly once, usually on an event loop, and never inside Send. It
	// must not block. It owns attachment; message is valid only until it returns.
	Done func(message []byte, attachment *buffer.Buffer, err error)
	// OnProgress may be nil. It runs for each ProgressInterval that the call spends on a slow link which delivers its bytes, or those
	// before them. Timeout then starts again. It must not block, and may run on any goroutine, even just after Done.
	// The receiver's deadline for such a request with an Attachment includes MaxTransitTime.
	OnProgress func()
}

// Handler receives one request on an event loop, and must not block. It
// owns attachment; message is valid only until it returns.
type Handler func(message []byte, attachment *buffer.Buffer, responder Responder)

// Responder answers one request.
type Responder interface {
	// Respond never blocks, and may be called once from any goroutine. It encodes
	// message before it returns, and takes its own reference to attachment.
	Respond(message msgp.Marshaler, attachment *buffer.Buffer, err error)
	// GetDeadline returns the time on the receiver's Runtime.Now after which the caller no longer waits.
	GetDeadline() time.Duration
}

// Transport carries one process's calls. A request may be lost, delayed without
// bound or reordered. It may execute although its call failed.
type Transport interface {
	// Send starts call, and never blocks.
	Send(call Call)
	// Handle registers the handler of method. It panics if method has one.
	Handle(method MethodID, handler Handler)
	// GetHealth returns the same value for all calls with peer. It never blocks.
	GetHealth(peer Peer) *Health
	// ProbeHost reports whether the kernel at peer's address has left a new connection unanswered for timeout. The kernel of a paused
	// or starved process answers, and so does a refusal. It never blocks, and done follows the rules of Call.Done.
	ProbeHost(peer Peer, timeout time.Duration, done func(isSilent bool))
	// GetClusterVersion returns the process's Tracker. Each request and reply raises the receiver's to the sender's version before it is handled (R45).
	GetClusterVersion() *clusterversion.Tracker
}

// Endpoint is a process's access to other nodes.
type Endpoint struct {
	Runtime   sched.Runtime
	Transport Transport
}

// GetClusterVersion returns the Tracker that says which formats the process may send and store.
func (e Endpoint) GetClusterVersion() *clusterversion.Tracker { return e.Transport.GetClusterVersion() }

// GetHealth returns the Health of peer, which the caller may keep.
func (e Endpoint) GetHealth(peer Peer) *Health { return e.Transport.GetHealth(peer) }
