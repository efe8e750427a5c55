package rpc

import (
	"fmt"
	"hash/crc32"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
)

// Attachment carries bulk bytes beside a message without encoding or copying
// them. Embed it in a request or reply type with the tag `msg:"-"`. The sender
// keeps its reference to Data, and the receiver owns a new one.
type Attachment struct{ Data *buffer.Buffer }

func (a *Attachment) getAttachment() *Attachment { return a }

type attachmentCarrier interface{ getAttachment() *Attachment }

// Deadline tells a handler that queues work when its caller stops waiting. Embed it in a request type with the tag `msg:"-"`.
type Deadline struct{ expiryTime time.Duration }

// HasExpired reports whether the call had timed out at now, which is a value of the receiver's
// Runtime.Now. It is false for a request that no Transport has delivered.
func (d *Deadline) HasExpired(now time.Duration) bool { return d.expiryTime > 0 && now > d.expiryTime }

// LimitDeadline lets the request expire at expiryTime, unless it does so earlier.
func (d *Deadline) LimitDeadline(expiryTime time.Duration) {
	d.expiryTime = min(d.expiryTime, expiryTime)
}

func (d *Deadline) setDeadline(expiryTime time.Duration) { d.expiryTime = expiryTime }

type deadlineCarrier interface{ setDeadline(time.Duration) }

// Empty is a request or reply with no fields.
type Empty struct{}

// MarshalMsg implements msgp.Marshaler.
func (*Empty) MarshalMsg(data []byte) ([]byte, error) { return data, nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (*Empty) UnmarshalMsg(data []byte) ([]byte, error) { return data, nil }

type codec interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Method is a typed remote procedure. *Request and *Reply must have msgp methods.
type Method[Request, Reply any] struct {
	name       string
	id         MethodID
	lane       Lane
	onProgress func()
}

// NewMethod declares a method. name is part of the wire format.
func NewMethod[Request, Reply any](name string, lane Lane) Method[Request, Reply] {
	_, _ = any(new(Request)).(codec), any(new(Reply)).(codec) // Panics at start-up if a codec is missing.
	return Method[Request, Reply]{name: name, id: ComputeMethodID(name), lane: lane}
}

// ComputeMethodID returns the ID of the method with name.
func ComputeMethodID(name string) MethodID { return MethodID(crc32.ChecksumIEEE([]byte(name))) }

// GetID returns the ID of the method on the wire.
func (m Method[Request, Reply]) GetID() MethodID { return m.id }

// WithLane returns the same method, sent on lane.
func (m Method[Request, Reply]) WithLane(lane Lane) Method[Request, Reply] {
	m.lane = lane
	return m
}

// WithProgress returns the same method, whose calls have onProgress as their Call.OnProgress.
func (m Method[Request, Reply]) WithProgress(onProgress func()) Method[Request, Reply] {
	m.onProgress = onProgress
	return m
}

// Send starts a call without blocking. done follows the rules of Call.Done.
func (m Method[Request, Reply]) Send(endpoint Endpoint, peer Peer, timeout time.Duration, request *Request, done func(*Reply, error)) {
	m.startCall(endpoint, peer, timeout, request, func(message []byte, attachment *buffer.Buffer, err error) {
		done(m.decodeReply(new(Reply), peer, message, attachment, err))
	})
}

func (m Method[Request, Reply]) startCall(endpoint Endpoint, peer Peer, timeout time.Duration, request *Request, done func([]byte, *buffer.Buffer, error)) {
	endpoint.Transport.Send(Call{
		Peer: peer, Method: m.id, Lane: m.lane, Timeout: timeout,
		Message: any(request).(codec), Attachment: getAttachedData(request), Done: done, OnProgress: m.onProgress,
	})
}

func (m Method[Request, Reply]) decodeReply(reply *Reply, peer Peer, message []byte, attachment *buffer.Buffer, err error) (*Reply, error) {
	if err != nil {
		return nil, fmt.Errorf("call %s on %s: %w", m.name, peer, err)
	}
	return decodeMessage(reply, message, attachment)
}

// HandleInline registers a handler that runs on the event loop and must
// not block. It calls respond once, at any time and from any goroutine.
func (m Method[Request, Reply]) HandleInline(endpoint Endpoint, handler func(request *Request, respond func(*Reply, error))) {
	endpoint.Transport.Handle(m.id, func(message []byte, attachment *buffer.Buffer, responder Responder) {
		request, err := decodeMessage(new(Request), message, attachment)
		if err != nil {
			responder.Respond(nil, nil, err)
			return
		}
		if carrier, ok := any(request).(deadlineCarrier); ok {
			carrier.setDeadline(responder.GetDeadline())
		}
		handler(request, func(reply *Reply, err error) {
			if err != nil {
				responder.Respond(nil, nil, err)
				return
			}
			responder.Respond(any(reply).(codec), getAttachedData(reply), nil)
		})
	})
}

// HandleEncoded registers a handler that decodes the request itself, so that it can reuse its storage.
func (m Method[Request, Reply]) HandleEncoded(endpoint Endpoint, handler Handler) {
	endpoint.Transport.Handle(m.id, handler)
}

// Handle registers a handler that runs in its own goroutine and may block. A
// reply's attachment is released after it is sent.
func (m Method[Request, Reply]) Handle(endpoint Endpoint, handler func(request *Request) (*Reply, error)) {
	m.HandleInline(endpoint, func(request *Request, respond func(*Reply, error)) {
		endpoint.Runtime.Go(func() {
			reply, err := handler(request)
			respond(reply, err)
			if err == nil {
				getAttachedData(reply).Release()
			}
		})
	})
}

func getAttachedData(message any) *buffer.Buffer {
	if carrier, ok := message.(attachmentCarrier); ok {
		return carrier.getAttachment().Data
	}
	return nil
}

func decodeMessage[Message any](message *Message, encoded []byte, attachment *buffer.Buffer) (*Message, error) {
	if _, err := any(message).(codec).UnmarshalMsg(encoded); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	if carrier, ok := any(message).(attachmentCarrier); ok {
		carrier.getAttachment().Data = attachment
	}
	return message, nil
}
