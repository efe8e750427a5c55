package rpc

import "fmt"

// VersionError is the failure of a call to a running node that has another protocol version.
type VersionError struct{ Peer, Local int }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the peer has protocol version %d, expected %d", e.Peer, e.Local)
}
