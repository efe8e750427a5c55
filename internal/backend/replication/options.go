package replication

import "time"

// shutdownPollInterval bounds the time that an idle goroutine takes to observe cancellation.
const shutdownPollInterval = time.Second

const (
	// fetchTimeout limits a call to a peer that transfers values.
	fetchTimeout = 5 * time.Second
	// heartbeatInterval is the period between heartbeats to a peer.
	heartbeatInterval = 250 * time.Millisecond
	// maxMovingSlots limits the slots that move at a time.
	maxMovingSlots = 16
)

// Options tunes a Server.
type Options struct {
	// MaxFetchBytes is the size at which a reply to a peer's fetch is cut. The event loop copies it.
	MaxFetchBytes int
	// FetchBytesPerSecond limits the index values that the server copies from all peers together.
	// Control and log values are not limited: they are small, and every write needs their quorums.
	FetchBytesPerSecond int64
	// PeerTimeout limits a call to a peer that transfers no values.
	PeerTimeout time.Duration
	// RetryInterval is the period between attempts to catch up.
	RetryInterval time.Duration
	// AntiEntropyInterval is the period between merges from a peer, once caught up.
	AntiEntropyInterval time.Duration
	// TombstoneRetention is the minimum time for which a tombstone suppresses late puts.
	TombstoneRetention time.Duration
	// ExclusionDelay is how long a peer must fail to answer before it is excluded. A refused connection
	// needs no delay. An excluded server needs both peers to count again, so a short pause should not exclude it.
	ExclusionDelay time.Duration
	// RepairDelay is how long an excluded peer must be silent before its slots move to other servers.
	RepairDelay time.Duration
	// DiskProbeInterval is the period between test writes, and StallTimeout the duration at which one is reported.
	DiskProbeInterval time.Duration
	StallTimeout      time.Duration
	// ScrubPeriod is the time in which the server reads and verifies all of its values.
	ScrubPeriod time.Duration
}

// GetDefaultOptions returns the production Options.
func GetDefaultOptions() Options {
	return Options{
		MaxFetchBytes:       1 << 20,
		FetchBytesPerSecond: 64 << 20,
		PeerTimeout:         time.Second,
		RetryInterval:       50 * time.Millisecond,
		AntiEntropyInterval: 5 * time.Second,
		TombstoneRetention:  10 * time.Second,
		ExclusionDelay:      4 * time.Second,
		RepairDelay:         10 * time.Minute,
		DiskProbeInterval:   time.Second,
		StallTimeout:        3 * time.Second,
		ScrubPeriod:         24 * time.Hour,
	}
}
