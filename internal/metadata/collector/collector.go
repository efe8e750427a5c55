// Package collector removes expired and evicted objects, and reclaims the space of all
// dead data. It runs on every metadata server, and stores only the marks of cache hits outside the cluster map.
//
// On the server that the map names as the planner, the bucket planner raises the cutoffs that remove
// objects (R20). The volume planner condemns mostly dead volumes, and removes a condemned
// volume from the map once R19 allows it. Storage servers then delete it.
//
// On every server, the reporter sends the counts of its shards to both planners, the relocator
// moves live pieces out of condemned volumes and out of those with another copy count, and deletes the lost objects of caches,
// the entry remover aborts old uploads, the upload evictor aborts those that a cache's size displaces, and the
// refresher marks the objects of a cache that are read, and copies them forward before their eviction.
// Each of the last four starts its tasks through a pacer.
//
// Start lists the goroutines. Each mutex guards one component's fields, and none is held across
// a call into another component. An owner calls the refresher while it holds a shard's mutex.
package collector

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/platform/logging"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Options holds the tunables of collection.
type Options struct {
	// Interval is the time between rounds of relocation, of the volume planner, and of a gateway's upload reports.
	Interval time.Duration
	// CallTimeout limits one report or request for volume sizes.
	CallTimeout time.Duration
	// ScannedEntriesPerSecond limits each server's scans.
	ScannedEntriesPerSecond int64
	// RelocationBytesPerSecond limits each server's copying. A piece counts as at least 8 KiB.
	RelocationBytesPerSecond int64
	// RelocationPercent limits the pieces that a busy server relocates, for each 100 requests of clients, unless space is short.
	RelocationPercent int
	// MinAgeMargin is the least that is added to an age limit. It covers the largest step of the cluster time.
	MinAgeMargin time.Duration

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
	// MinScanYieldBytes is the garbage for each entry to scan below which no volume that needs a scan is condemned, unless space is short.
	MinScanYieldBytes int64
}

// GetDefaultOptions returns the options for production use.
func GetDefaultOptions() Options {
	return Options{
		Interval:                 5 * time.Second,
		CallTimeout:              5 * time.Second,
		ScannedEntriesPerSecond:  1_000_000,
		RelocationBytesPerSecond: 64 << 20,
		RelocationPercent:        10,
		MinAgeMargin:             4 * time.Second,
		GracePeriod:              30 * time.Second,
		MaxLivePercent:           67,
		MinOpenGarbageBytes:      16 << 20,
		RelocationBacklogBytes:   256 << 20,
		MinScanYieldBytes:        256,
	}
}

// getBucketInterval returns the time between reports of bucket sizes, and between raises of cutoffs.
func (o *Options) getBucketInterval() time.Duration { return min(o.Interval, time.Second) }

// Owner is the maintenance interface of a *metadata.Server.
type Owner interface {
	ListShards() []metadata.ShardStatus
	GetRequestCount() uint64

	CountShard(id clustermap.ShardID, pause metadata.PauseFunc) error
	RecountShard(id clustermap.ShardID, pause metadata.PauseFunc) error
	ReadVolumeUsage(read func(*metadata.ShardUsage)) error
	ReadBucketUsage(read func(*metadata.ShardUsage))
	ReadBucketSizes(isPartial bool, read func(metadata.ShardStatus, []usage.BucketSize))
	ExchangeBucketSizes(isReported map[clustermap.ShardID]bool, exchange func() (sizes []usage.BucketSize, isComplete bool))
	GetBucketSizes() []usage.BucketSize
	DeferQuotaRefusals(start time.Duration)
	SetQuotaListener(listener func())
	SetHitListener(listener metadata.HitListener)

	ScanCondemned(id clustermap.ShardID, condemned []clustermap.VolumeID, pause metadata.PauseFunc, visit metadata.VisitFunc) (metadata.Evacuation, error)
	FinishEvacuation(done metadata.Evacuation)
	ScanMisplaced(id clustermap.ShardID, mixed []clustermap.VolumeID, pause metadata.PauseFunc, visit metadata.VisitFunc) (metadata.Evacuation, error)
	FinishConversion(done metadata.Evacuation)
	ScanUploads(id clustermap.ShardID, isSelected func(clustermap.BucketID) bool, pause metadata.PauseFunc, visit metadata.VisitFunc) error
	ScanUploadActivity(
		id clustermap.ShardID, isSelected func(clustermap.BucketID) bool, pause metadata.PauseFunc, visit func(*metadatarpc.Entry, metadata.UploadActivity) error,
	) error
	ScanCovered(id clustermap.ShardID, bucket clustermap.BucketID, group clustermap.Group, pause metadata.PauseFunc, visit metadata.VisitFunc) (isClear bool, err error)

	Relocate(entry *metadatarpc.Entry, moves ...metadata.PieceMove) error
	ReadEntry(bucket clustermap.BucketID, key string) (*metadatarpc.Entry, error)
	Refresh(entry *metadatarpc.Entry, replacement []object.Piece) error
	Expire(entry *metadatarpc.Entry) error
	EvictUpload(entry *metadatarpc.Entry) error
	DeleteLost(entry *metadatarpc.Entry, lost object.Piece) error
}

// DataStore is the part of an *extent.Client that relocation uses.
type DataStore interface {
	Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error)
	Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error)
}

// Dependencies is a Collector's access to the outside.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Owner    Owner
	// Backend holds the marks of cache hits.
	Backend backend.Backend
	// Data may write to the space that full storage servers keep for relocation, and RefreshData may not.
	Data, RefreshData DataStore
	// Submit publishes the next map as transition leaves it, or fails if this server is not the planner. transition may run several times.
	Submit func(transition func(*clustermap.Draft)) (*clustermap.Map, error)
	// IsPinned, if set, reports whether a backup has yet to read a volume (R50).
	IsPinned func(clustermap.VolumeID) bool
	// Name is the metadata server's node name.
	Name   string
	Logger *slog.Logger
}

// Statistics is a snapshot of a Collector's counters and gauges.
type Statistics struct {
	// Counters of the work on the server's own shards.
	ScannedEntryCount int64
	RelocatedCount    int64
	RelocatedBytes    int64
	RefreshedBytes    int64
	DroppedHitCount   int64
	ExpiredCount      int64
	FailureCount      int64

	// Counters of the volume planner.
	CondemnedVolumeCount int64
	RemovedVolumeCount   int64

	// Gauges over all volumes, for one copy. They are 0 except on the planner.
	StoredBytes int64
	LiveBytes   int64
	// RemovalLag is how long the oldest condemned volume has waited, or the counts of some shard have been overdue.
	RemovalLag time.Duration
}

type counters struct {
	scannedEntryCount, relocatedCount, relocatedBytes, refreshedBytes atomic.Int64
	droppedHitCount, expiredCount, failureCount                       atomic.Int64
	condemnedVolumeCount, removedVolumeCount                          atomic.Int64
	storedBytes, liveBytes, removalLag                                atomic.Int64
}

// environment is what the components of one Collector share.
type environment struct {
	Dependencies
	ctx      context.Context
	options  Options
	counters counters
	// copyMemory holds copyMemoryBytes.
	copyMemory *sched.Semaphore
	// isUrgent is set while the volume planner asks relocation not to yield to clients.
	isUrgent atomic.Bool
	// mixedVolumes is that of the latest usageReply, or nil.
	mixedVolumes atomic.Pointer[[]clustermap.VolumeID]
	// surplus is the latest that this server has measured as the planner, or nil.
	surplus    atomic.Pointer[diskSurplus]
	failureLog logging.Limiter
}

// Collector is the collection service of one metadata server.
type Collector struct {
	shared    *environment
	buckets   *bucketPlanner
	refreshes *refresher
}

// Start registers the planners' methods, and collects in the background until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Collector {
	endpoint, runtime := dependencies.Endpoint, dependencies.Endpoint.Runtime
	shared := &environment{Dependencies: dependencies, ctx: ctx, options: options, copyMemory: sched.NewSemaphore(runtime, copyMemoryBytes)}
	startVolumePlanner(shared)
	buckets := &bucketPlanner{
		environment: shared, reports: map[string][]receivedReport{}, sizes: sizeTable{totals: map[clustermap.BucketID]int64{}},
		nextWholeReplyTimes: map[string]time.Duration{},
	}
	reportBuckets.Handle(endpoint, buckets.handleReport)
	reportSizes.Handle(endpoint, buckets.handleSizes)
	deleteLost.Handle(endpoint, shared.handleDeleteLost)
	getUsage.Handle(endpoint, func(*rpc.Empty) (*Usage, error) { return buckets.getUsage(), nil })
	sched.RunPeriodically(ctx, runtime, options.getBucketInterval(), buckets.runRound)

	// Each of these has its own goroutine, so that a long scan delays no report.
	scans := newScanner(shared)
	remover, refreshes := newEntryRemover(shared, scans), newRefresher(shared)
	uploads := newUploadEvictor(shared, remover)
	reports := &reporter{environment: shared, uploads: uploads, isCleared: remover.isCleared, getRefreshedBefore: refreshes.getRefreshedBefore}
	reports.unconverted = map[clustermap.ShardID]unconvertedCount{}
	scans.startCounts(startSizeReporter(shared))
	sched.RunPeriodically(ctx, runtime, options.getBucketInterval(), scans.recountShards)
	wakeBucketReporter := reports.startBucketReports()
	wakeReporter := sched.RunPeriodically(ctx, runtime, options.Interval, reports.reportVolumes)
	evacuator := newRelocator(shared, scans, wakeReporter)
	wakeRelocator := sched.RunPeriodically(ctx, runtime, options.Interval, evacuator.evacuateVolumes)
	sched.RunPeriodically(ctx, runtime, options.Interval, evacuator.newConverter().convertVolumes)
	notifyOnChange(dependencies.Watcher, getPlannerID, wakeReporter)
	notifyOnChange(dependencies.Watcher, getLastCondemnation, wakeReporter, wakeRelocator)
	sched.RunPeriodically(ctx, runtime, options.Interval, func() {
		uploads.evictUploads()
		remover.removeEntries()
	})
	refreshes.startRounds(wakeBucketReporter)
	return &Collector{shared, buckets, refreshes}
}

// Stop stores the marks of cache hits for the next owners, and waits for that up to timeout. Call it before the process exits.
func (c *Collector) Stop(timeout time.Duration) {
	if current := c.shared.Watcher.GetMap(); current != nil && len(listCaches(current)) > 0 {
		c.refreshes.storeAllMarks(timeout)
	}
}

// GetUsage returns the usage of every bucket if the server is the planner, and otherwise an empty result.
func (c *Collector) GetUsage() *Usage { return c.buckets.getUsage() }

// GetStatistics returns the current counters and gauges.
func (c *Collector) GetStatistics() Statistics {
	counts := &c.shared.counters
	return Statistics{
		ScannedEntryCount:    counts.scannedEntryCount.Load(),
		RelocatedCount:       counts.relocatedCount.Load(),
		RelocatedBytes:       counts.relocatedBytes.Load(),
		RefreshedBytes:       counts.refreshedBytes.Load(),
		DroppedHitCount:      counts.droppedHitCount.Load(),
		ExpiredCount:         counts.expiredCount.Load(),
		FailureCount:         counts.failureCount.Load(),
		CondemnedVolumeCount: counts.condemnedVolumeCount.Load(),
		RemovedVolumeCount:   counts.removedVolumeCount.Load(),
		StoredBytes:          counts.storedBytes.Load(),
		LiveBytes:            counts.liveBytes.Load(),
		RemovalLag:           time.Duration(counts.removalLag.Load()),
	}
}

// isPlanner reports whether current, which may be nil, names this server as the planner.
func (e *environment) isPlanner(current *clustermap.Map) bool {
	planner := findPlanner(current)
	return planner != nil && planner.Name == e.Name
}

// recordFailure counts and logs an error after which a later round tries again.
func (e *environment) recordFailure(level slog.Level, message string, err error) {
	if e.ctx.Err() == nil {
		e.counters.failureCount.Add(1)
		e.failureLog.Log(e.Logger, level, e.Endpoint.Runtime.Now(), message, "error", err)
	}
}
