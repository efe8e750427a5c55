package controllerrpc

import "time"

const (
	// MaxFanOut is the size of the largest group whose members the controller calls all at once, without an urgent reason.
	MaxFanOut = 48

	// HeartbeatInterval separates the heartbeats of a gateway or a storage server. It must be well below the lease duration.
	HeartbeatInterval = 500 * time.Millisecond
)
