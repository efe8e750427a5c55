package rpc

import (
	"errors"

	"tenure/internal/platform/errorcode"
)

// Error is a sentinel error that keeps its identity across a call: if a handler
// returns an error that wraps one, errors.Is matches it at the caller.
type Error = errorcode.Error

// NewError returns a sentinel. code must be unique in the program.
func NewError(code, message string) *Error { return errorcode.New(code, message) }

// ConvertError returns the form in which a transport delivers a handler's error.
func ConvertError(err error) *Error {
	converted := &Error{Message: err.Error()}
	if sentinel, ok := errors.AsType[*Error](err); ok {
		converted.Code = sentinel.Code
	}
	return converted
}

// Errors that a Transport reports.
var (
	// ErrTimeout means that no reply arrived within Call.Timeout.
	ErrTimeout = NewError("rpc.timeout", "call timed out")
	// ErrRefused means that the peer's machine answered, and the called node does not listen at the address.
	ErrRefused = NewError("rpc.refused", "connection refused")
	// ErrWrongNode accompanies ErrRefused if another node listens at the address. The request was not executed.
	ErrWrongNode = NewError("rpc.wrong_node", "the address belongs to another node")
	// ErrDisconnected means that the connection could not be established, or broke before the reply.
	ErrDisconnected = NewError("rpc.disconnected", "connection lost")
	// ErrOverloaded means that a bounded queue is full. The request was not executed.
	ErrOverloaded = NewError("rpc.overloaded", "queue is full")
	// ErrUnknownMethod means that the peer has no handler for the method, or none yet.
	ErrUnknownMethod = NewError("rpc.unknown_method", "peer has no handler for the method")
)
