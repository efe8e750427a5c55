// Package localstore defines one backend server's disk, and simulates it in memory.
package localstore

import (
	"errors"

	"tenure/internal/backend"
	"tenure/internal/platform/buffer"
)

// Errors that a Store reports, besides backendrpc.ErrDiskFull and backendrpc.ErrCorrupt.
var (
	ErrNotFound = errors.New("local store has no such key")
	ErrClosed   = errors.New("local store is closed")
)

// Mutation stores Value under Key, or removes Key.
type Mutation struct {
	Key    []byte
	Value  []byte
	Remove bool
}

// Usage describes disk space.
type Usage struct {
	UsedBytes      int64
	AvailableBytes int64
	// ValueBytes is the size of the values of ClassIndex, and SpareBytes how much more can be stored until Level rises.
	ValueBytes, SpareBytes int64
	// Level is only advice. Every class can store values until CheckSpace fails.
	Level backend.SpaceLevel
	// BackgroundError describes a recent failure of the Store's own maintenance.
	BackgroundError string
}

// Reader is the part of a Store that the disk of a stopped server offers.
type Reader interface {
	// ScanKeys calls visit for every key, in no particular order.
	ScanKeys(class backend.Class, visit func(key string) error) error
	// Read returns the value of key, or ErrNotFound. The caller owns the Buffer. It blocks its thread.
	Read(class backend.Class, key []byte) (*buffer.Buffer, error)
	// GetCommitCount returns the number of synced commits of class since the disk was empty. It never blocks.
	GetCommitCount(class backend.Class) uint64
}

// Store holds one key space per class. A call on one class never waits for
// another class. It is safe for concurrent use, and retains no argument.
type Store interface {
	Reader
	// ReadCached is Read if that succeeds without waiting for the disk, and otherwise returns nil.
	ReadCached(class backend.Class, key []byte) *buffer.Buffer
	// ReadCachedRange is ReadCached for the selected range of a value that has checksum. It verifies what it returns.
	ReadCachedRange(class backend.Class, key []byte, checksum uint64, selected backend.GetOptions) *buffer.Buffer
	// ReadUncached is Read from the device, even if the page cache has the value.
	ReadUncached(class backend.Class, key []byte) (*buffer.Buffer, error)
	// ScrubMetadata reads from the device what the next start needs to list the keys. It rewrites
	// what is damaged, and reports that in Usage.BackgroundError. It blocks its thread.
	ScrubMetadata()
	// Commit applies mutations in order and atomically, and returns after they are synced.
	// It blocks only through the sched.Runtime, so a task of an event loop may call it.
	Commit(class backend.Class, mutations []Mutation) error
	// CheckSpace returns backendrpc.ErrDiskFull if class may store no more values. It never blocks.
	CheckSpace(class backend.Class) error
	// GetUsage returns a recent measurement. It never blocks.
	GetUsage() Usage
}
