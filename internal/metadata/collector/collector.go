// Package collector reclaims the space of overwritten, deleted, expired and
// uncommitted data. It runs on every metadata server, and has two parts.
//
// The sweeper scans the server's shards. It counts the live bytes in each volume,
// moves live pieces out of condemned volumes, applies lifecycle rules, and reports
// the counts to the server that runs the controller.
//
// The planner, on that server, condemns mostly dead volumes, and removes a
// condemned volume from the map once R19 allows it. Storage servers then delete it.
//
// Neither part stores anything: after a crash or a handoff, a new scan recomputes the counts.
package collector

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Options holds the tunables of collection.
type Options struct {
	// Interval is the time between rounds of the sweeper, of the planner, and of a gateway's upload reports.
	Interval time.Duration
	// CallTimeout limits one report or request for volume sizes.
	CallTimeout time.Duration
	// ScanDutyPercent limits the share of the time that the sweeper spends scanning.
	ScanDutyPercent int
	// RelocationBytesPerSecond limits each server's copying. A piece counts as at least 8 KiB.
	RelocationBytesPerSecond int64
	// RelocationDutyPercent limits the share of the time that the sweeper spends copying.
	// Copies take longer on a loaded cluster, so relocation yields to clients.
	RelocationDutyPercent int
	// ExpirationsPerSecond limits each server's deletes.
	ExpirationsPerSecond int64
	// DayLength is the cluster time that lifecycle rules count as one day. Only tests change it.
	DayLength time.Duration

	// GracePeriod is the cluster time from a volume's last write or upload report to
	// the earliest count that can condemn it, during which pending pointers commit.
	// It must be several times Interval. No promise depends on it.
	GracePeriod time.Duration
	// MaxLivePercent is the share of live bytes below which a volume is collected.
	MaxLivePercent int64
	// MinOpenGarbageBytes is the least garbage for which an idle open volume is sealed.
	MinOpenGarbageBytes int64
	// RelocationBacklogBytes limits the live bytes in condemned volumes, for each
	// metadata server. The limit is never below a twentieth of all stored bytes.
	RelocationBacklogBytes int64
}

// GetDefaultOptions returns the options for production use.
func GetDefaultOptions() Options {
	return Options{
		Interval:                 5 * time.Second,
		CallTimeout:              5 * time.Second,
		ScanDutyPercent:          10,
		RelocationBytesPerSecond: 16 << 20,
		RelocationDutyPercent:    25,
		ExpirationsPerSecond:     20_000,
		DayLength:                24 * time.Hour,
		GracePeriod:              30 * time.Second,
		MaxLivePercent:           67,
		MinOpenGarbageBytes:      16 << 20,
		RelocationBacklogBytes:   256 << 20,
	}
}

// computePause returns the pause after which work of busyDuration is dutyPercent of the time.
func (o *Options) computePause(busyDuration time.Duration, dutyPercent int) time.Duration {
	// The limit keeps a stalled backend or a paused process from causing a far longer pause.
	return min(busyDuration*time.Duration(100-dutyPercent)/time.Duration(dutyPercent), o.Interval)
}

// Owner is the maintenance interface of a *metadata.Server.
type Owner interface {
	ListShards() []metadata.ShardStatus
	ScanShard(id clustermap.ShardID, visit func(entry *metadatarpc.Entry) error) (metadata.ScanResult, error)
	Relocate(entry *metadatarpc.Entry, old object.Piece, replacement []object.Piece) error
	Expire(entry *metadatarpc.Entry) error
}

// DataStore is the part of an *extent.Client that relocation uses.
type DataStore interface {
	Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error)
	Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error)
}

// Controller is the part of a *controller.Controller that the planner uses.
type Controller interface {
	// Submit publishes the next map as transition leaves it, or fails if this server does not lead.
	Submit(transition func(*clustermap.Draft)) (*clustermap.Map, error)
}

// Dependencies is a Collector's access to the outside.
type Dependencies struct {
	Endpoint   rpc.Endpoint
	Watcher    clustermap.Watcher
	Owner      Owner
	Data       DataStore
	Controller Controller
	// Name is the metadata server's node name.
	Name   string
	Logger *slog.Logger
}

// Statistics is a snapshot of a Collector's counters and gauges.
type Statistics struct {
	// Counters of the sweeper.
	ScanCount         int64
	ScannedEntryCount int64
	RelocatedBytes    int64
	ExpiredCount      int64
	FailureCount      int64

	// Counters of the planner.
	CondemnedVolumeCount int64
	RemovedVolumeCount   int64

	// Gauges over all volumes, for one copy. They are 0 except on the controller's server.
	StoredBytes int64
	LiveBytes   int64
}

type counters struct {
	scanCount, scannedEntryCount, relocatedBytes, expiredCount, failureCount atomic.Int64
	condemnedVolumeCount, removedVolumeCount, storedBytes, liveBytes         atomic.Int64
}

// Collector is the collection service of one metadata server.
type Collector struct {
	Dependencies
	ctx      context.Context
	options  Options
	counters counters
}

// Start registers the planner's methods, and collects in the background until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Collector {
	collector := &Collector{Dependencies: dependencies, ctx: ctx, options: options}
	volumePlanner := newPlanner(collector)
	reportUsage.Handle(dependencies.Endpoint, volumePlanner.handleUsageReport)
	reportUploads.Handle(dependencies.Endpoint, volumePlanner.handleUploadReport)
	sched.RunPeriodically(ctx, dependencies.Endpoint.Runtime, options.Interval, volumePlanner.runRound)
	sched.RunPeriodically(ctx, dependencies.Endpoint.Runtime, options.Interval, newSweeper(collector).runRound)
	return collector
}

// GetStatistics returns the current counters and gauges.
func (c *Collector) GetStatistics() Statistics {
	return Statistics{
		ScanCount:            c.counters.scanCount.Load(),
		ScannedEntryCount:    c.counters.scannedEntryCount.Load(),
		RelocatedBytes:       c.counters.relocatedBytes.Load(),
		ExpiredCount:         c.counters.expiredCount.Load(),
		FailureCount:         c.counters.failureCount.Load(),
		CondemnedVolumeCount: c.counters.condemnedVolumeCount.Load(),
		RemovedVolumeCount:   c.counters.removedVolumeCount.Load(),
		StoredBytes:          c.counters.storedBytes.Load(),
		LiveBytes:            c.counters.liveBytes.Load(),
	}
}

// recordFailure counts and logs an error after which a later round tries again.
func (c *Collector) recordFailure(level slog.Level, message string, err error) {
	if c.ctx.Err() == nil {
		c.counters.failureCount.Add(1)
		c.Logger.Log(c.ctx, level, message, "error", err)
	}
}
