// Package errorcode defines sentinel errors that are identified by a code, so
// that they keep their identity when they are sent to another process or stored.
package errorcode

// Error is a sentinel error. errors.Is matches any Error with the same Code.
type Error struct {
	Code    string
	Message string
}

// New returns a sentinel. code must be unique in the program.
func New(code, message string) *Error { return &Error{Code: code, Message: message} }

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error with the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}
