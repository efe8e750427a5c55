package rpc

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
)

// The two methods differ only in that a relay that owes the answer to a probe is not probed for it.
var (
	relayCallID  = ComputeMethodID("rpc.relay_call")
	relayProbeID = ComputeMethodID("rpc.relay_probe")
)

func isProbe(method MethodID) bool {
	return method == probeMethod.id || method == paddedProbeMethod.id || method == relayProbeID
}

// WithRelays returns an Endpoint whose calls survive a cut link. While a peer is not responsive, it is probed through some
// of the processes that tiers return, at first only through the earliest tiers. Once one of them reaches it, the pending calls are
// sent again through that relay (see Health.TryFailover), and so are new ones. So a request may execute more than once, and the first reply wins.
// A peer that is paused or dead answers through no relay, and gets no copy. Each of tiers must not block, and must return a new slice.
func (e Endpoint) WithRelays(tiers ...func() []Peer) Endpoint {
	checker, _ := e.Transport.(MessageChecker)
	return Endpoint{Runtime: e.Runtime, Transport: &relayingTransport{Transport: e.Transport, tiers: tiers, checker: checker}}
}

// WithoutRelays undoes WithRelays.
func (e Endpoint) WithoutRelays() Endpoint {
	if relaying, ok := e.Transport.(*relayingTransport); ok {
		e.Transport = relaying.Transport
	}
	return e
}

// MessageChecker is a Transport that inspects typed messages, as the simulator does. It gets those that WithRelays encodes before Send.
type MessageChecker interface {
	CheckMessage(message msgp.Marshaler)
}

type relayingTransport struct {
	Transport
	tiers relayTiers
	calls sync.Pool
	// checker may be nil.
	checker MessageChecker
}

// GetHealth implements Transport.
func (t *relayingTransport) GetHealth(peer Peer) *Health {
	health := t.Transport.GetHealth(peer)
	if health.relayTiers.Load() != &t.tiers {
		health.relayTiers.Store(&t.tiers)
	}
	return health
}

// Send implements Transport.
func (t *relayingTransport) Send(call Call) {
	if t.checker != nil {
		t.checker.CheckMessage(call.Message)
	}
	c, _ := t.calls.Get().(*routedCall)
	if c == nil {
		c = &routedCall{transport: t}
		c.receiveDirect = func(message []byte, attachment *buffer.Buffer, err error) {
			c.finishCopy(nil, message, attachment, err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	if c.encoded, err = call.Message.MarshalMsg(c.encoded[:0]); err != nil {
		t.Transport.Send(call) // It reports the error.
		return
	}
	c.call, c.health = call, t.GetHealth(call.Peer)
	c.call.Message, c.startTime = &c.encoded, c.health.table.runtime.Now()
	call.Attachment.Retain()
	c.health.Subscribe(&c.subscription, c)
	c.sendCopy(c.health.relay.Load(), call.Timeout)
}

// routedCall is a call of a relayingTransport. It sends one copy of the request on each route that is found to work.
type routedCall struct {
	transport     *relayingTransport
	receiveDirect func(message []byte, attachment *buffer.Buffer, err error)

	mutex sync.Mutex
	// call.Done is nil once the call has finished.
	call         Call
	encoded      encodedMessage
	startTime    time.Duration
	health       *Health
	subscription Subscription
	// latestRelay carries the latest copy. It is nil for the direct route.
	latestRelay     *Peer
	pendingCount    int
	isDirectPending bool
}

// Notify implements Notifier.
func (c *routedCall) Notify() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.call.Done == nil {
		return
	}
	relay, remaining := c.health.relay.Load(), c.call.Timeout-(c.health.table.runtime.Now()-c.startTime)
	isNewRoute := relay != c.latestRelay && (relay != nil || !c.isDirectPending && c.health.IsResponsive())
	switch {
	case !isNewRoute || remaining <= 0:
	case c.health.TryFailover():
		c.sendCopy(relay, remaining)
	default:
		c.health.hasDeferredCopies.Store(true)
		c.health.table.startMonitoring(c.health)
	}
}

// sendCopy requires c.mutex.
func (c *routedCall) sendCopy(relay *Peer, timeout time.Duration) {
	call := c.call
	c.latestRelay, call.Timeout = relay, timeout
	if c.pendingCount++; relay == nil {
		c.isDirectPending, call.Done = true, c.receiveDirect
		c.transport.Transport.Send(call)
		return
	}
	call.Done = func(message []byte, attachment *buffer.Buffer, err error) {
		c.finishCopy(relay, message, attachment, err)
	}
	c.health.sendThrough(*relay, call)
}

// finishCopy ends the call, unless a copy that a later one has replaced was lost.
func (c *routedCall) finishCopy(relay *Peer, message []byte, attachment *buffer.Buffer, err error) {
	c.mutex.Lock()
	done := c.call.Done
	if c.pendingCount--; relay == nil {
		c.isDirectPending = false
	}
	if isLost := errors.Is(err, ErrDisconnected) || errors.Is(err, ErrRefused) || errors.Is(err, ErrTimeout); isLost && relay != c.latestRelay {
		done = nil
	} else if isLost && relay != nil && done != nil {
		c.health.path.failedCount.Add(1) // The relay's own link may carry only small packets.
	}
	if done != nil {
		c.health.Unsubscribe(&c.subscription)
		c.call.Attachment.Release()
		c.call = Call{}
	}
	isReusable := c.pendingCount == 0 && cap(c.encoded) <= maxRetainedMessageBytes
	c.mutex.Unlock()
	if isReusable {
		c.transport.calls.Put(c)
	}
	if done != nil {
		done(message, attachment, err)
	} else {
		attachment.Release()
	}
}

// probeThrough reports relay to the monitor if the peer answers through it.
func (h *Health) probeThrough(relay Peer) {
	isPadded := h.path.isFailing() || h.path.isBypassed.Load()
	probe := h.newProbe(isPadded)
	probe.Done = func(_ []byte, _ *buffer.Buffer, err error) {
		h.refusal.recordResult(err)
		if err == nil && (PeerState(h.state.Load()) != PeerResponsive || h.path.isFailing()) {
			h.answeringRelay.CompareAndSwap(nil, &relay)
		}
		if err == nil && isPadded && PeerState(h.state.Load()) == PeerRelayed {
			h.path.failedCount.Store(0)
		}
	}
	h.refusal.pendingCount.Add(1)
	h.sendThrough(relay, probe)
}

// sendThrough has relay make call. The relay's own connection names call.Peer, so it checks the destination (R23).
func (h *Health) sendThrough(relay Peer, call Call) {
	method := relayCallID
	if isProbe(call.Method) {
		method = relayProbeID
	}
	h.table.sendCall(Call{
		Peer: relay, Method: method, Lane: call.Lane, Timeout: call.Timeout, Message: (*relayRequest)(&call), Attachment: call.Attachment,
		Done: func(message []byte, attachment *buffer.Buffer, err error) {
			if errors.Is(err, ErrRefused) { // Callers take ErrRefused as proof that call.Peer is not running.
				err = fmt.Errorf("%w: through %s: %s", ErrDisconnected, relay, err.Error())
			}
			call.Done(message, attachment, err)
		},
	})
}

// forwardCall is the Handler of relayCallID and relayProbeID.
func (t *HealthTable) forwardCall(message []byte, attachment *buffer.Buffer, responder Responder) {
	defer attachment.Release()
	call, err := decodeRelayRequest(message)
	if err != nil {
		responder.Respond(nil, nil, err)
		return
	}
	if !isProbe(call.Method) {
		t.relayedCount.Add(1)
	}
	call.Timeout, call.Attachment = responder.GetDeadline()-t.runtime.Now(), attachment
	call.Done = func(reply []byte, attachment *buffer.Buffer, err error) {
		if isProbe(call.Method) && errors.Is(err, ErrRefused) {
			err = errRefusedAtRelay
		}
		responder.Respond((*encodedMessage)(&reply), attachment, err)
		attachment.Release()
	}
	t.sendCall(call)
}

// sendCall sends one hop of a relayed call.
func (t *HealthTable) sendCall(call Call) {
	if isProbe(call.Method) {
		t.GetHealth(call.Peer).sendProbe(call)
	} else {
		t.transport.Send(call)
	}
}

// encodedMessage is a message that is already encoded.
type encodedMessage []byte

func (m *encodedMessage) MarshalMsg(data []byte) ([]byte, error) { return append(data, *m...), nil }

// relayRequest encodes the destination, method, lane and message of a Call.
type relayRequest Call

func (r *relayRequest) MarshalMsg(data []byte) ([]byte, error) {
	data = msgp.AppendString(msgp.AppendString(data, r.Peer.Name), r.Peer.Address)
	return r.Message.MarshalMsg(msgp.AppendUint8(msgp.AppendUint32(data, uint32(r.Method)), uint8(r.Lane)))
}

func decodeRelayRequest(message []byte) (Call, error) {
	name, rest, nameErr := msgp.ReadStringBytes(message)
	address, rest, addressErr := msgp.ReadStringBytes(rest)
	method, rest, methodErr := msgp.ReadUint32Bytes(rest)
	lane, rest, laneErr := msgp.ReadUint8Bytes(rest)
	if err := errors.Join(nameErr, addressErr, methodErr, laneErr); err != nil {
		return Call{}, fmt.Errorf("decode a relayed call: %w", err)
	}
	if Lane(lane) >= LaneCount || MethodID(method) == relayCallID || MethodID(method) == relayProbeID {
		return Call{}, fmt.Errorf("a relayed call has an invalid lane=%d or method=%#x", lane, method)
	}
	return Call{Peer: Peer{Name: name, Address: address}, Method: MethodID(method), Lane: Lane(lane), Message: (*encodedMessage)(&rest)}, nil
}
