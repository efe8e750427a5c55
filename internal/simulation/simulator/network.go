package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// poisonByte overwrites a message after its receiver returns, which exposes a receiver that retains it.
const poisonByte = 0xdb

type network struct {
	listeners    map[string]*Process
	blockedLinks map[link]*blockedLink
	observer     func(Message)
	degradations []*Degradation
}

// AnyCaller as the source of BlockLink stops the requests to the destination, as a firewall does, and not the replies to its own.
const AnyCaller = "*"

type link struct{ source, destination string }

type blockedLink struct {
	// blockCount is the number of BlockLink calls without a matching UnblockLink.
	blockCount int
	// retransmissions deliver messages when the link is unblocked, as TCP would.
	retransmissions []func()
}

// Message describes a request that is about to be sent.
type Message struct {
	Source      *Process
	Destination string
	Method      rpc.MethodID
	Lane        rpc.Lane
	// OpensConnection is set if Source has no connection to Destination on Lane.
	OpensConnection bool
}

// SetRequestObserver registers a function that sees each request, so that a
// fault can be injected at a chosen protocol step. observer must not block.
func (s *Simulator) SetRequestObserver(observer func(Message)) { s.network.observer = observer }

// BlockLink stops the messages from the address source to the address
// destination, in that direction only. Each is either dropped or delivered after
// UnblockLink. Calls nest.
func (s *Simulator) BlockLink(source, destination string) {
	key := link{source, destination}
	if s.network.blockedLinks[key] == nil {
		s.network.blockedLinks[key] = &blockedLink{}
	}
	s.network.blockedLinks[key].blockCount++
}

// UnblockLink undoes one BlockLink call.
func (s *Simulator) UnblockLink(source, destination string) {
	key := link{source, destination}
	blocked := s.network.blockedLinks[key]
	if blocked == nil {
		return
	}
	if blocked.blockCount--; blocked.blockCount > 0 {
		return
	}
	delete(s.network.blockedLinks, key)
	for _, deliver := range blocked.retransmissions {
		s.Schedule(s.drawLatency(), deliver)
	}
}

// IsLinkBlocked reports whether BlockLink stops the messages from source to destination.
func (s *Simulator) IsLinkBlocked(source, destination string) bool {
	return len(s.network.blockedLinks) > 0 && s.network.blockedLinks[link{source, destination}] != nil
}

func (s *Simulator) drawLatency() time.Duration {
	conditions := &s.options.Conditions
	latency := s.DrawDuration(conditions.MinLatency, conditions.MaxLatency)
	if s.DrawChance(conditions.DelayProbability) {
		s.CountFault("message delayed")
		latency += s.DrawSkewedDuration(conditions.MaxDelay)
	}
	return latency
}

// transmit calls deliver when a message of c with messageBytes crosses route, unless it is lost.
func (s *Simulator) transmit(c *callInFlight, route link, messageBytes int, deliver func()) {
	if s.isTooLarge(route, messageBytes) {
		return
	}
	if len(s.network.blockedLinks) > 0 {
		if blocked := s.network.blockedLinks[route]; blocked != nil {
			s.CountFault("message blocked by a partition")
			if s.DrawChance(0.5) {
				blocked.retransmissions = append(blocked.retransmissions, deliver)
			}
			return
		}
	}
	if s.DrawChance(s.options.Conditions.LossProbability) {
		s.CountFault("message lost")
		if s.DrawChance(0.5) {
			s.startTimer(&timer{step: step{process: c.caller, callback: func() { c.fail(rpc.ErrDisconnected) }}}, s.drawLatency())
		}
		return
	}
	var request *callInFlight
	byteCount := 0
	if route.source == c.caller.name {
		request, byteCount = c, messageBytes
	}
	s.Schedule(s.drawLatency()+s.drawMessageDelay(route.source, route.destination, request, byteCount), deliver)
	if byteCount > 0 && c.call.OnProgress != nil {
		c.scheduleProgress(min(s.getTransmissionEnd(route), s.Now()+rpc.MaxTransitTime))
	}
}

// scheduleProgress implements rpc.Call.OnProgress for a request that occupies a slow link until endTime.
func (c *callInFlight) scheduleProgress(endTime time.Duration) {
	s := c.caller.simulator
	if s.Now()+rpc.ProgressInterval >= endTime {
		return
	}
	s.startTimer(&timer{step: step{process: c.caller, callback: func() {
		if c.isFinished {
			return
		}
		if c.call.Timeout != sched.Forever {
			s.timers.remove(&c.timeout)
			s.startTimer(&c.timeout, c.caller.convertToVirtual(c.call.Timeout))
		}
		c.channel.health.RecordFrame()
		c.call.OnProgress()
		c.scheduleProgress(endTime)
	}}}, rpc.ProgressInterval)
}

// callInFlight is one call and its reply. It implements rpc.Responder.
type callInFlight struct {
	caller, callee *Process
	call           rpc.Call
	request        []byte
	// requestVersion and replyVersion are the cluster versions that their senders had activated.
	requestVersion, replyVersion clusterversion.Version
	timeout                      timer
	channel                      *channel
	opensConnection              bool
	// deadline is on the callee's clock. It counts from the request's arrival, since a real
	// connection may not notice a delay in the network, so requests still execute arbitrarily late.
	deadline time.Duration
	// index is the call's index in callee.openRequests.
	index                  int
	isFinished, isAnswered bool
}

// Handle implements rpc.Transport.
func (p *Process) Handle(method rpc.MethodID, handler rpc.Handler) {
	if p.isCrashed {
		return
	}
	if p.handlers[method] != nil {
		panic(fmt.Sprintf("simulator: process %q already has a handler for method %d", p.name, method))
	}
	p.handlers[method] = handler
}

// Send implements rpc.Transport.
func (p *Process) Send(call rpc.Call) { p.getChannel(call.Peer, call.Lane).Send(call) }

// Send implements rpc.Channel.
func (c *channel) Send(call rpc.Call) { c.caller.sendOnChannel(c, call) }

func (p *Process) sendOnChannel(used *channel, call rpc.Call) {
	s, opensConnection := p.simulator, used.openConnection()
	if s.network.observer != nil && !p.isCrashed {
		s.network.observer(Message{Source: p, Destination: call.Peer.Address, Method: call.Method, Lane: call.Lane, OpensConnection: opensConnection})
	}
	c := &callInFlight{
		caller: p, call: call, request: p.encodeMessage(call.Message), requestVersion: p.versions.GetActive(), channel: used, opensConnection: opensConnection,
	}
	c.call.Message = nil
	c.channel.health.RecordStart(call.Method, call.Lane)
	c.timeout.step = step{process: p, callback: func() { c.fail(rpc.ErrTimeout) }}
	if call.Timeout != sched.Forever {
		s.startTimer(&c.timeout, p.convertToVirtual(call.Timeout))
	}
	if p.isCrashed {
		return
	}
	call.Attachment.Retain()
	s.MixTrace(uint64(call.Method)<<32 | uint64(len(c.request)))
	route := link{p.name, call.Peer.Address}
	if route.destination != route.source && s.IsLinkBlocked(AnyCaller, route.destination) {
		route.source = AnyCaller
	}
	messageBytes := len(c.request) + len(call.Attachment.GetBytes())
	s.transmit(c, route, messageBytes, c.deliverRequest)
	used.recordRequest(route, messageBytes)
}

// ProbeHost implements rpc.Transport.
func (p *Process) ProbeHost(peer rpc.Peer, timeout time.Duration, done func(isSilent bool)) {
	s, delay, isSilent := p.simulator, time.Duration(0), p.isHostSilent(peer)
	if isSilent {
		delay = p.convertToVirtual(timeout)
	}
	s.startTimer(&timer{step: step{process: p, callback: func() { done(isSilent) }}}, delay)
}

// isHostSilent reports whether the kernel at peer's address answers no packet of p.
func (p *Process) isHostSilent(peer rpc.Peer) bool {
	s := p.simulator
	callee := s.network.listeners[peer.Address]
	return callee != nil && callee.isPowerLost ||
		s.IsLinkBlocked(p.name, peer.Address) || s.IsLinkBlocked(AnyCaller, peer.Address) || s.IsLinkBlocked(peer.Address, p.name)
}

func (c *callInFlight) deliverRequest() {
	s := c.caller.simulator
	callee := s.network.listeners[c.call.Peer.Address]
	switch {
	case callee != nil && callee.isPowerLost:
	case callee == nil || callee.isCrashed:
		c.sendFailure(rpc.ErrRefused)
	case callee.nodeName != c.call.Peer.Name:
		c.sendFailure(fmt.Errorf("%w: %w", rpc.ErrRefused, rpc.ErrWrongNode))
	default:
		c.callee, c.index = callee, len(callee.openRequests)
		c.deadline = callee.Now() + min(c.call.Timeout, s.options.TimeLimit)
		callee.openRequests = append(callee.openRequests, c)
		s.runStep(step{process: callee, callback: c.callHandler})
	}
}

func (c *callInFlight) callHandler() {
	if c.requestVersion > c.callee.versions.GetActive() {
		c.callee.activateVersion(c.requestVersion, c.callHandler, func(error) { c.Respond(nil, nil, rpc.ErrDisconnected) })
		return
	}
	handler := c.callee.handlers[c.call.Method]
	if c.callee.Now() > c.deadline {
		c.Respond(nil, nil, rpc.ErrTimeout)
		return
	}
	if handler == nil {
		c.Respond(nil, nil, rpc.ErrUnknownMethod)
		return
	}
	handler(c.request, copyAttachment(c.call.Attachment), c)
	poisonMessage(c.request)
}

// GetDeadline implements rpc.Responder.
func (c *callInFlight) GetDeadline() time.Duration { return c.deadline }

// Respond implements rpc.Responder.
func (c *callInFlight) Respond(message msgp.Marshaler, attachment *buffer.Buffer, err error) {
	callee := c.callee
	if callee.isCrashed {
		return
	}
	if c.isAnswered {
		panic(fmt.Sprintf("simulator: process %q responded twice to method %d", callee.name, c.call.Method))
	}
	c.isAnswered, c.replyVersion = true, callee.versions.GetActive()
	last := len(callee.openRequests) - 1
	callee.openRequests[c.index] = callee.openRequests[last]
	callee.openRequests[c.index].index = c.index
	callee.openRequests = callee.openRequests[:last]
	if err != nil {
		c.sendReply(nil, nil, rpc.ConvertError(err))
		return
	}
	attachment.Retain()
	c.sendReply(callee.encodeMessage(message), attachment, nil)
}

func (c *callInFlight) sendReply(reply []byte, attachment *buffer.Buffer, err error) {
	c.caller.simulator.MixTrace(uint64(len(reply)))
	c.transmitToCaller(len(reply)+len(attachment.GetBytes()), func() { c.receiveReply(reply, attachment, err) })
}

func (c *callInFlight) receiveReply(reply []byte, attachment *buffer.Buffer, err error) {
	if c.replyVersion > c.caller.versions.GetActive() {
		c.caller.activateVersion(c.replyVersion, func() { c.receiveReply(reply, attachment, err) }, c.fail)
	} else if c.channel.health.RecordFrame(); c.finish(nil) {
		c.call.Done(reply, copyAttachment(attachment), err)
		poisonMessage(reply)
	}
}

// activateVersion delays a message until the process has activated its version, which may wait for a disk (R45).
func (p *Process) activateVersion(version clusterversion.Version, handleMessage func(), refuseMessage func(error)) {
	p.Go(func() {
		callback := handleMessage
		if err := p.versions.Activate(version); err != nil {
			callback = func() { refuseMessage(fmt.Errorf("%w: %w", rpc.ErrDisconnected, err)) }
		}
		p.simulator.startTimer(&timer{step: step{process: p, callback: callback}}, 0)
	})
}

// sendFailure delivers err from the callee's kernel, which is no sign of life of the callee.
func (c *callInFlight) sendFailure(err error) { c.transmitToCaller(0, func() { c.fail(err) }) }

func (c *callInFlight) transmitToCaller(messageBytes int, callback func()) {
	s := c.caller.simulator
	s.transmit(c, link{c.call.Peer.Address, c.caller.name}, messageBytes, func() { s.runStep(step{process: c.caller, callback: callback}) })
}

func (c *callInFlight) fail(err error) {
	if !c.isFinished && !errors.Is(err, rpc.ErrTimeout) {
		c.channel.closesAt = 0
	}
	if c.finish(err) {
		c.call.Done(nil, nil, err)
	}
}

// finish reports whether the call was pending. err is nil if the callee has replied.
func (c *callInFlight) finish(err error) bool {
	if c.isFinished {
		return false
	}
	c.isFinished = true
	c.caller.simulator.timers.remove(&c.timeout)
	c.channel.health.RecordEnd(c.call.Method, c.call.Lane, err)
	return true
}

// CheckMessage implements rpc.MessageChecker. It fails the run if message has a field that the process's active version does not permit (R45).
func (p *Process) CheckMessage(message msgp.Marshaler) {
	if p.versions.GetActive() < clusterversion.Latest {
		if err := p.versions.CheckFields(message); err != nil {
			p.simulator.Fail(fmt.Errorf("%s sends a message: %w", p.name, err))
		}
	}
}

func (p *Process) encodeMessage(message msgp.Marshaler) []byte {
	if message == nil {
		return nil
	}
	p.CheckMessage(message)
	encoded, err := message.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("simulator: encode %T: %v", message, err))
	}
	return encoded
}

// copyAttachment consumes the transport's reference to sent. It copies at
// delivery, which exposes a sender that modifies a buffer after sending it.
func copyAttachment(sent *buffer.Buffer) *buffer.Buffer {
	defer sent.Release()
	if len(sent.GetBytes()) == 0 {
		return nil
	}
	received := buffer.Allocate(len(sent.Bytes))
	copy(received.Bytes, sent.Bytes)
	return received
}

func poisonMessage(message []byte) {
	for index := range message[:min(len(message), 256)] {
		message[index] = poisonByte
	}
}
