package controller

import (
	"time"

	"tenure/internal/controller/liveness"
	"tenure/internal/controller/planner"
)

const (
	// barrierTimeout limits one check of a bucket by all owners.
	barrierTimeout = 4 * time.Second
)

// PlannerOptions is the part of Options for the planner.
type PlannerOptions = planner.Options

// Options holds the tunables of a Controller. Every metadata server should have the same values.
type Options struct {
	// ShardCount is used only when the first map is created. It is 1 to 65,535.
	ShardCount int
	// DayLength is used only when the first map is created, as clustermap.Map.DayLength.
	DayLength time.Duration
	// LeaseDuration is how long a member's log may stop growing before the member is sealed. P5 needs at most 3 s.
	LeaseDuration time.Duration
	// StartupDelay is the least time for which shards stay unassigned after a cold start, so that all servers can join first.
	StartupDelay time.Duration
	// MaxConcurrentMoves limits the shards that are paused at once by rebalance and drain.
	MaxConcurrentMoves int
	// LoadInterval separates two samples of the shards' request rates.
	LoadInterval time.Duration
	// MinHotShardRate is the positive rate of requests per second below which a shard has no extra weight.
	MinHotShardRate float64
	// GrowthRequestRate is the rate of requests per second that a member may gain in each LoadInterval.
	GrowthRequestRate float64
	// ClusterTimeStep is the longest interval between two maps.
	ClusterTimeStep time.Duration
	// OutcomeRetention is the retry window of P4.
	OutcomeRetention time.Duration
	// RequestAgeLimit is published for the owners as clustermap.Map.RequestAgeLimit.
	RequestAgeLimit time.Duration
	// StampMargin is the age above which a request is refused. Outcomes are kept that much longer (R16).
	StampMargin time.Duration
	// MaintenanceInterval separates the rounds that delete sealed logs and old maps.
	MaintenanceInterval time.Duration

	PlannerOptions
}

// GetDefaultOptions returns the default Options.
func GetDefaultOptions() Options {
	return Options{
		ShardCount:          256,
		LeaseDuration:       2 * time.Second,
		StartupDelay:        250 * time.Millisecond,
		MaxConcurrentMoves:  8,
		LoadInterval:        2 * time.Second,
		MinHotShardRate:     500,
		GrowthRequestRate:   1000,
		ClusterTimeStep:     2 * time.Second,
		OutcomeRetention:    time.Hour,
		StampMargin:         5 * time.Minute,
		MaintenanceInterval: 5 * time.Second,
		PlannerOptions:      planner.GetDefaultOptions(),
	}
}

func (o *Options) getTiming() liveness.Timing { return liveness.Timing{Lease: o.LeaseDuration} }

// getTickInterval returns the interval between two observations of a lease.
func (o *Options) getTickInterval() time.Duration { return o.getTiming().GetTick() }

// getMaxTimeAdvance returns the most that one map adds to the cluster time.
func (o *Options) getMaxTimeAdvance() time.Duration { return 2 * o.ClusterTimeStep }

// getCallTimeout returns the timeout of a probe, an announcement or a report.
func (o *Options) getCallTimeout() time.Duration { return o.getTiming().GetCallTimeout() }

// getHeartbeatLifetime returns the time after which a gateway without a heartbeat is forgotten.
func (o *Options) getHeartbeatLifetime() time.Duration { return 2 * o.LeaseDuration }
