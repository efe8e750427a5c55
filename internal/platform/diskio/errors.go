package diskio

import (
	"errors"
	"syscall"
)

// ErrorClass says what a failed operation on a file implies about the disk.
type ErrorClass uint8

// The classes. After any but ClassFailure, the same operation may be repeated.
const (
	ClassNone       ErrorClass = iota // The operation has succeeded.
	ClassTransient                    // The kernel or the process lacks a resource, such as memory or descriptors.
	ClassOutOfSpace                   // The file system or a quota is full.
	ClassFailure                      // The disk has failed, or the cause is unknown.
)

// ClassifyError returns the class of err, which may be nil.
func ClassifyError(err error) ErrorClass {
	if err == nil {
		return ClassNone
	}
	switch number, _ := errors.AsType[syscall.Errno](err); number {
	case syscall.EINTR, syscall.EAGAIN, syscall.ENOMEM, syscall.ENOBUFS, syscall.EMFILE, syscall.ENFILE,
		syscall.ECANCELED: // io_uring cancels an operation for which it cannot start a thread.
		return ClassTransient
	case syscall.ENOSPC, syscall.EDQUOT:
		return ClassOutOfSpace
	default:
		return ClassFailure
	}
}
