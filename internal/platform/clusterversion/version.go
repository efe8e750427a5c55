// Package clusterversion lets two releases run in one cluster (R45).
//
// A cluster version covers the frames, every message and everything that is stored. A release supports a range of
// versions. It reads all of them, and sends and stores the formats of the active one. docs/formats.md has the steps for changing a format.
package clusterversion

import (
	"errors"
	"fmt"
	"os"
	"sync"
)

// Version is a cluster version. 0 means that a process has not learned the active version.
type Version uint16

const (
	// First is the first version that has a range. Lower numbers are the protocol versions of releases that accept only their own.
	First Version = 11
	// Oldest is the lowest version at which a stored directory opens. The previous release may still have it active.
	Oldest Version = First
	// Previous is the Latest of the previous release.
	Previous Version = Latest - 1
	// Latest is the version of a new cluster, and of one whose upgrade to this release is finalized.
	Latest Version = 13
)

// Range is the versions from Min to Max.
type Range struct{ Min, Max Version }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("version %d", r.Min)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// Contains reports whether version is in r.
func (r Range) Contains(version Version) bool { return r.Min <= version && version <= r.Max }

// rangeVariable is empty in a release. Tests set it with the linker's -X to the name of an environment variable that holds "MIN-MAX".
var rangeVariable string

// GetSupported returns the versions that this binary supports.
var GetSupported = sync.OnceValue(func() Range {
	supported := Range{Oldest, Latest}
	if text := os.Getenv(rangeVariable); text != "" {
		if _, err := fmt.Sscanf(text, "%d-%d", &supported.Min, &supported.Max); err != nil {
			panic(fmt.Sprintf("clusterversion: parse %s=%q: %v", rangeVariable, text, err))
		}
	}
	return supported
})

// ErrNotActive means that an operation needs a version that the cluster has not activated.
var ErrNotActive = errors.New("the operation needs a later cluster version")

// MismatchError means that two processes have no usable version in common.
type MismatchError struct {
	// Peer has only Max if that is below First, and is zero if the mismatch is not from a handshake.
	Local, Peer Range
	// Active is the highest active version that one of them knows, or 0.
	Active Version
}

// IsLocalOlder reports whether this process has the older release.
func (e *MismatchError) IsLocalOlder() bool {
	return e.Local.Max < max(e.Active, e.Peer.Min) || e.Local.Max < e.Peer.Max
}

func (e *MismatchError) Error() string {
	switch {
	case e.Peer.Max != 0 && e.Peer.Max < First:
		return fmt.Sprintf("the peer runs a release with protocol version %d, which cannot run beside this one; "+
			"stop every node, and start them all with this release", e.Peer.Max)
	case e.Active != 0 && !e.Local.Contains(e.Active):
		return describeUnsupported("this release", e.Local, e.Active)
	case e.Active != 0:
		return describeUnsupported("the peer's release", e.Peer, e.Active)
	}
	return fmt.Sprintf("this release supports cluster %s, and the peer's %s; upgrade by one release at a time", e.Local, e.Peer)
}

func describeUnsupported(subject string, supported Range, active Version) string {
	if active > supported.Max {
		return fmt.Sprintf("%s is too old: it supports cluster %s, and version %d is active; install a release that supports version %d",
			subject, supported, active, active)
	}
	return fmt.Sprintf("%s is too new: it supports cluster %s, and version %d is active; first upgrade every node to a release that supports "+
		"versions %d and %d, and run 'tenure upgrade finalize'", subject, supported, active, active, active+1)
}
