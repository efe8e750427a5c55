package controllerrpc

import "time"

const (
	// HeartbeatInterval separates the heartbeats of a gateway or a storage server. It must be well below the lease duration.
	HeartbeatInterval = 500 * time.Millisecond
)
