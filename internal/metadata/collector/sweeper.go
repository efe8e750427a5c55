package collector

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
)

const (
	// scanStepEntryCount is the number of entries between pauses of a scan.
	scanStepEntryCount = 2048
	// minPieceBytes is the least that a piece adds to its volume's live bytes. It covers
	// the padding of appends, which relocating a volume of tiny objects would not reclaim.
	minPieceBytes = 512
)

// shardScan is the result of one shard's latest scan.
type shardScan struct {
	metadata.ShardStatus
	mapVersion clustermap.Version
	// countedAt is a cluster time at or after which the shard had the scanned contents.
	countedAt clustermap.ClusterTime
	liveBytes map[clustermap.VolumeID]int64
	// nextExpiry is the earliest expiry time of an entry, under the rules of buckets.
	nextExpiry clustermap.ClusterTime
	buckets    []clustermap.Bucket
}

// sweeper scans the shards of one metadata server. Only runRound's goroutine uses it.
type sweeper struct {
	*Collector
	scans map[clustermap.ShardID]*shardScan
	// stepStart is when the scanning that has not been followed by a pause began.
	stepStart time.Duration
}

func newSweeper(collector *Collector) *sweeper {
	return &sweeper{Collector: collector, scans: map[clustermap.ShardID]*shardScan{}}
}

// runRound scans each shard whose latest scan is out of date, and reports the counts.
func (s *sweeper) runRound() {
	// The map is read first, so that unchanged shards were unchanged at its time or later.
	start := s.Watcher.GetMap()
	shards := s.Owner.ListShards()
	previousScans, batch := s.scans, newBatch(s.Collector)
	s.scans = make(map[clustermap.ShardID]*shardScan, len(shards))
	if start == nil || len(shards) == 0 {
		return
	}
	s.stepStart = s.Endpoint.Runtime.Now()
	for _, shard := range shards {
		scan := previousScans[shard.ID]
		if scan != nil && scan.ShardStatus == shard && !scan.hasWork(s.Watcher.GetMap()) {
			scan.countedAt = max(scan.countedAt, start.ClusterTime)
		} else {
			var err error
			if scan, err = s.scanShard(shard.ID, batch); err != nil {
				// A handoff during the scan is the usual cause.
				s.recordFailure(slog.LevelInfo, "scanning a shard failed", fmt.Errorf("shard=%d: %w", shard.ID, err))
				continue
			}
		}
		s.scans[shard.ID] = scan
	}
	if err := sendReport(reportUsage, s.Endpoint, s.Watcher, s.buildReport(), &s.options); err != nil {
		s.recordFailure(slog.LevelDebug, "reporting live bytes failed", err)
	}
	s.pauseScan()
	batch.executeTasks()
}

// hasWork reports whether current requires a new scan of a shard that has not changed.
func (s *shardScan) hasWork(current *clustermap.Map) bool {
	hasSameRules := slices.EqualFunc(s.buckets, current.Buckets, func(left, right clustermap.Bucket) bool {
		return left.ID == right.ID && slices.Equal(left.LifecycleRules, right.LifecycleRules)
	})
	return !hasSameRules || s.nextExpiry <= current.ClusterTime || slices.ContainsFunc(current.Volumes, func(volume clustermap.Volume) bool {
		return volume.State == clustermap.VolumeCondemned && (volume.ChangedAt > s.mapVersion || s.liveBytes[volume.ID] > 0)
	})
}

// scanShard counts every pointer in one snapshot, and adds the relocations and
// expirations that are due to batch. Their effect is counted only by the next scan (R19).
func (s *sweeper) scanShard(id clustermap.ShardID, batch *batch) (*shardScan, error) {
	current := s.Watcher.GetMap()
	condemned := map[clustermap.VolumeID]bool{}
	for _, volume := range current.Volumes {
		if volume.State == clustermap.VolumeCondemned {
			condemned[volume.ID] = true
		}
	}
	scan := &shardScan{liveBytes: map[clustermap.VolumeID]int64{}, nextExpiry: noExpiry, buckets: current.Buckets}
	var entryCount int64
	result, err := s.Owner.ScanShard(id, func(entry *metadatarpc.Entry) error {
		expiry := getExpiryTime(current, entry, s.options.DayLength)
		isExpired := expiry <= current.ClusterTime
		scan.nextExpiry = min(scan.nextExpiry, expiry)
		if isExpired {
			s.addTask(batch, task{entry: *entry, isExpiration: true})
		}
		for _, piece := range entry.Object.Pieces {
			scan.liveBytes[piece.Volume] += max(piece.Length, minPieceBytes)
			if !isExpired && condemned[piece.Volume] {
				s.addTask(batch, task{entry: *entry, piece: piece})
			}
		}
		if entryCount++; entryCount%scanStepEntryCount == 0 {
			s.pauseScan()
		}
		return s.ctx.Err()
	})
	s.pauseScan()
	if err != nil {
		return nil, err
	}
	s.counters.scanCount.Add(1)
	s.counters.scannedEntryCount.Add(entryCount)
	scan.ShardStatus, scan.mapVersion, scan.countedAt = result.ShardStatus, result.Map.Version, result.Map.ClusterTime
	return scan, nil
}

// addTask executes batch once it is full. That time is not scanning time, since a batch has its own rate limits.
func (s *sweeper) addTask(batch *batch, added task) {
	if batch.appendTask(added); batch.isFull() {
		start := s.Endpoint.Runtime.Now()
		batch.executeTasks()
		s.stepStart += s.Endpoint.Runtime.Now() - start
	}
}

// pauseScan sleeps long enough to keep scanning within Options.ScanDutyPercent.
func (s *sweeper) pauseScan() {
	runtime := s.Endpoint.Runtime
	runtime.Sleep(s.options.computePause(runtime.Now()-s.stepStart, s.options.ScanDutyPercent))
	s.stepStart = runtime.Now()
}

func (s *sweeper) buildReport() *usageReport {
	report, liveBytes := &usageReport{Server: s.Name, CountedAt: math.MaxInt64}, map[clustermap.VolumeID]int64{}
	for _, id := range slices.Sorted(maps.Keys(s.scans)) {
		scan := s.scans[id]
		report.Shards = append(report.Shards, scannedShard{ID: id, Epoch: scan.Epoch, MapVersion: scan.mapVersion})
		report.CountedAt = min(report.CountedAt, scan.countedAt)
		for volume, byteCount := range scan.liveBytes {
			liveBytes[volume] += byteCount
		}
	}
	for _, volume := range slices.Sorted(maps.Keys(liveBytes)) {
		report.Volumes = append(report.Volumes, volumeUsage{ID: volume, LiveBytes: liveBytes[volume]})
	}
	return report
}
