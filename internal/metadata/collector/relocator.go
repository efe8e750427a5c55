package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// minRelocationCostBytes is the least that a piece counts toward Options.RelocationBytesPerSecond.
	minRelocationCostBytes = 8 << 10
	// A server is busy above busyRequestRate client requests per second, over windows of
	// requestRateWindow. It then still relocates minBusyRelocationRate pieces per second.
	busyRequestRate       = 1000
	requestRateWindow     = 100 * time.Millisecond
	minBusyRelocationRate = 500
	// throttleSteps is the most times per second that relocation sleeps, since a short sleep overshoots.
	throttleSteps = 100
	// retryPauseFactor is the ratio of the pause before a volume's next scan to the time of the scan that failed.
	retryPauseFactor = 9
)

// relocationThrottle limits the rate of one server's relocations, and makes them yield to clients.
type relocationThrottle struct {
	*environment
	throttle *sched.Throttle

	mutex            sync.Mutex
	unchargedBytes   int64
	windowStart      time.Duration
	windowStartCount uint64
	requestRate      float64
}

// waitForPiece blocks until a piece of length bytes may be copied.
func (t *relocationThrottle) waitForPiece(length int64) {
	now, rate := t.Endpoint.Runtime.Now(), t.options.RelocationBytesPerSecond
	t.mutex.Lock()
	if elapsed := now - t.windowStart; elapsed >= requestRateWindow {
		count := t.Owner.GetRequestCount()
		t.requestRate, t.windowStart, t.windowStartCount = float64(count-t.windowStartCount)/elapsed.Seconds(), now, count
	}
	cost := max(length, minRelocationCostBytes)
	if t.requestRate > busyRequestRate && t.options.RelocationPercent < 100 && !t.isUrgent.Load() {
		cost = max(cost, rate/max(minBusyRelocationRate, int64(t.requestRate)*int64(t.options.RelocationPercent)/100))
	}
	var chargedBytes int64
	if t.unchargedBytes += cost; t.unchargedBytes >= rate/throttleSteps {
		chargedBytes, t.unchargedBytes = t.unchargedBytes, 0
	}
	t.mutex.Unlock()
	if chargedBytes > 0 {
		t.throttle.WaitForBytes(chargedBytes)
	}
}

// relocator moves one metadata server's live pieces out of condemned volumes.
type relocator struct {
	*environment
	scanner  *scanner
	pipeline *pipeline
	throttle *relocationThrottle
	latency  copyLatency
	// wakeReporter is notified once a shard has stopped pointing into a condemned volume.
	wakeReporter sched.Signal
	// retryTimes has the earliest next scan for each volume whose evacuation has failed. Only evacuateVolumes uses it.
	retryTimes map[clustermap.VolumeID]time.Duration
}

func newRelocator(shared *environment, scans *scanner, wakeReporter sched.Signal) *relocator {
	runtime := shared.Endpoint.Runtime
	return &relocator{
		environment: shared, scanner: scans, pipeline: newPipeline(runtime), wakeReporter: wakeReporter, retryTimes: map[clustermap.VolumeID]time.Duration{},
		throttle: &relocationThrottle{environment: shared, throttle: sched.NewThrottle(runtime, shared.options.RelocationBytesPerSecond)},
	}
}

// evacuateVolumes scans every shard for the pointers into condemned volumes.
func (r *relocator) evacuateVolumes() {
	current, runtime := r.Watcher.GetMap(), r.Endpoint.Runtime
	if current == nil {
		return
	}
	maps.DeleteFunc(r.retryTimes, func(_ clustermap.VolumeID, retryTime time.Duration) bool { return retryTime <= runtime.Now() })
	var condemned []clustermap.VolumeID
	for index := range current.Volumes {
		if volume := &current.Volumes[index]; volume.State == clustermap.VolumeCondemned && r.retryTimes[volume.ID] == 0 {
			condemned = append(condemned, volume.ID)
		}
	}
	if len(condemned) == 0 {
		return
	}
	var mutex sync.Mutex
	var finishedCount int
	var failed []clustermap.VolumeID
	initialEntryCount := r.counters.scannedEntryCount.Load()
	r.scanner.runOnShards("scanning a shard for relocation", func(id clustermap.ShardID) error {
		finished, unfinished, err := r.evacuateShard(id, condemned)
		mutex.Lock()
		defer mutex.Unlock()
		finishedCount, failed = finishedCount+len(finished), append(failed, unfinished...)
		return err
	})
	if finishedCount > 0 {
		r.wakeReporter.Notify()
	}
	// An unreadable piece would otherwise keep the server scanning without a pause.
	scanSeconds := float64(r.counters.scannedEntryCount.Load()-initialEntryCount) / float64(r.options.ScannedEntriesPerSecond)
	for _, id := range failed {
		r.retryTimes[id] = runtime.Now() + time.Duration(retryPauseFactor*scanSeconds*float64(time.Second))
	}
}

// evacuateShard moves the shard's live pieces out of the sorted volumes condemned in one scan. A volume
// for which nothing failed then has no pointer in the shard, and needs no second scan (R22).
func (r *relocator) evacuateShard(id clustermap.ShardID, condemned []clustermap.VolumeID) (finished, unfinished []clustermap.VolumeID, err error) {
	tasks, current := r.pipeline.newGroup(), r.Watcher.GetMap()
	var mutex sync.Mutex
	isUnfinished := map[clustermap.VolumeID]bool{}
	evacuation, err := r.Owner.ScanCondemned(id, condemned, r.scanner.pauseScan, func(entry *metadatarpc.Entry) error {
		for _, piece := range entry.Object.Pieces {
			if _, isCondemned := slices.BinarySearch(condemned, piece.Volume); !isCondemned {
				continue
			}
			// The lost pieces of a volume are tried in every scan, and must not use up the rate of the others.
			if !isLostVolume(current, piece.Volume) {
				r.throttle.waitForPiece(piece.Length)
			}
			weight := getTaskWeight(piece.Length)
			if !r.isUrgent.Load() {
				weight = max(weight, r.latency.getTaskWeight())
			}
			tasks.startTask(weight, func() {
				if !r.relocatePiece(entry, piece) {
					mutex.Lock()
					defer mutex.Unlock()
					isUnfinished[piece.Volume] = true
				}
			})
		}
		return r.ctx.Err()
	})
	if tasks.waitForTasks(); err != nil {
		return nil, nil, err
	}
	evacuation.Volumes = slices.DeleteFunc(evacuation.Volumes, func(id clustermap.VolumeID) bool { return isUnfinished[id] })
	r.Owner.FinishEvacuation(evacuation)
	return evacuation.Volumes, slices.Sorted(maps.Keys(isUnfinished)), nil
}

// relocatePiece copies piece and replaces the pointer. It reports whether the shard no longer points to
// piece. A copy whose pointer is not committed is garbage for a later round (R17).
func (r *relocator) relocatePiece(entry *metadatarpc.Entry, piece object.Piece) bool {
	startedAt := r.Endpoint.Runtime.Now()
	replacement, err := copyPieces(r.Data, []object.Piece{piece}, piece.Length, r.Watcher.GetMap().GetVolumeClass(entry.Bucket, entry.Key))
	if err == nil {
		err = r.Owner.Relocate(entry, piece, replacement)
	} else if errors.Is(err, object.ErrDataLost) && isCache(r.Watcher.GetMap(), entry.Bucket) {
		if err = r.deleteLostEntry(entry, piece, "cache"); err == nil {
			return true
		}
	}
	switch {
	case err == nil:
		r.counters.relocatedBytes.Add(piece.Length)
		r.counters.relocatedCount.Add(1)
		r.latency.recordCopy(piece.Length, r.Endpoint.Runtime.Now()-startedAt)
		return true
	case errors.Is(err, metadata.ErrEntryChanged):
		// A completion moves the pointers of a part to an object, which only a later scan sees.
		return entry.UploadID == ""
	}
	r.recordFailure(slog.LevelWarn, "relocation failed; the next scan retries it",
		fmt.Errorf("relocate bucket=%d key=%q from volume=%d: %w", entry.Bucket, entry.Key, piece.Volume, err))
	return false
}

func copyPieces(data DataStore, pieces []object.Piece, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
	if size == 0 {
		return nil, nil
	}
	body, err := data.Open(pieces, 0, size)
	if err != nil {
		return nil, err
	}
	replacement, err := data.Write(body, size, class)
	return replacement, errors.Join(err, body.Close())
}
