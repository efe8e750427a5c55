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
	"tenure/internal/storage/extent"
)

const (
	// minRelocationCostBytes is the least that a piece counts toward Options.RelocationBytesPerSecond.
	minRelocationCostBytes = 8 << 10
	// copyMemoryBytes limits the bodies that one server copies at a time. A large body is streamed, and counts as streamedCopyBytes.
	copyMemoryBytes   = 64 << 20
	streamedCopyBytes = 4 << 20
	// retryPauseFactor is the ratio of the pause before a volume's next scan to the time of the scan that failed.
	retryPauseFactor = 9
	// commitsPerGracePeriod is the least number of commits that a run of copies makes in Options.GracePeriod.
	commitsPerGracePeriod = 4
)

// relocator moves one metadata server's live pieces out of volumes.
type relocator struct {
	*environment
	// isConversion limits that to the misplaced pieces. Those free no space, so data is then RefreshData.
	isConversion bool
	data         DataStore
	scanner      *scanner
	pacer        *pacer
	// wakeReporter is notified once a shard has stopped pointing into a condemned volume.
	wakeReporter sched.Signal
	// retryTimes has the earliest next scan for each volume whose evacuation has failed. Only relocateFrom uses it.
	retryTimes map[clustermap.VolumeID]time.Duration
}

func newRelocator(shared *environment, scans *scanner, wakeReporter sched.Signal) *relocator {
	options := &shared.options
	return &relocator{
		environment: shared, data: shared.Data, scanner: scans, wakeReporter: wakeReporter, retryTimes: map[clustermap.VolumeID]time.Duration{},
		pacer: newPacer(shared, options.RelocationPercent, options.RelocationPercent < 100),
	}
}

// newConverter returns a relocator for convertVolumes that shares the rate of r. It has its own goroutine, so a long conversion delays no collection.
func (r *relocator) newConverter() *relocator {
	converter := *r
	converter.isConversion, converter.data, converter.retryTimes = true, r.RefreshData, map[clustermap.VolumeID]time.Duration{}
	return &converter
}

// evacuateVolumes scans every shard for the pointers into condemned volumes.
func (r *relocator) evacuateVolumes() {
	current := r.Watcher.GetMap()
	if current == nil {
		return
	}
	var condemned []clustermap.VolumeID
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeCondemned) {
		condemned = append(condemned, volume.ID)
	}
	r.relocateFrom(condemned)
}

// relocateFrom scans every shard for the pointers into the sorted list volumes, which it reuses.
func (r *relocator) relocateFrom(volumes []clustermap.VolumeID) {
	runtime := r.Endpoint.Runtime
	maps.DeleteFunc(r.retryTimes, func(_ clustermap.VolumeID, retryTime time.Duration) bool { return retryTime <= runtime.Now() })
	if volumes = slices.DeleteFunc(volumes, func(id clustermap.VolumeID) bool { return r.retryTimes[id] != 0 }); len(volumes) == 0 {
		return
	}
	initialEntryCount := r.counters.scannedEntryCount.Load()
	finished, failed := r.evacuateShards(volumes)
	if len(finished) > 0 {
		r.wakeReporter.Notify()
	}
	// An unreadable piece would otherwise keep the server scanning without a pause.
	scanSeconds := float64(r.counters.scannedEntryCount.Load()-initialEntryCount) / float64(r.options.ScannedEntriesPerSecond)
	for _, id := range failed {
		r.retryTimes[id] = runtime.Now() + time.Duration(retryPauseFactor*scanSeconds*float64(time.Second))
	}
}

// evacuateShards moves the live pieces out of the sorted list volumes, in one scan of each shard.
// The results list a volume once for each shard that has finished it, or has failed to.
func (r *relocator) evacuateShards(volumes []clustermap.VolumeID) (finished, failed []clustermap.VolumeID) {
	var mutex sync.Mutex
	var evacuations []*shardEvacuation
	packer := &piecePacker{relocator: r}
	r.scanner.runOnShards("scanning a shard for relocation", func(id clustermap.ShardID) error {
		evacuation, err := r.scanShard(id, volumes, packer)
		mutex.Lock()
		defer mutex.Unlock()
		evacuations = append(evacuations, evacuation)
		return err
	})
	packer.flushGroups()
	for _, evacuation := range evacuations {
		done, unfinished := r.finishEvacuation(evacuation)
		finished, failed = append(finished, done...), append(failed, unfinished...)
	}
	return finished, failed
}

// shardEvacuation is the relocation of the pieces that one scan of a shard has found.
type shardEvacuation struct {
	tasks *taskGroup
	// scanned is nil unless the scan has succeeded.
	scanned *metadata.Evacuation

	mutex        sync.Mutex
	isUnfinished map[clustermap.VolumeID]bool
}

// startMove runs move as a task. That replaces the pointers to pieces, and returns the result for each. The error of startMove should end the scan.
func (e *shardEvacuation) startMove(entry *metadatarpc.Entry, pieces []object.Piece, spacing time.Duration, move func() []error) error {
	recordResult := func(piece object.Piece, isGone bool) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if !isGone {
			e.isUnfinished[piece.Volume] = true
		}
	}
	err := e.tasks.startTask(getTaskCost(entry), spacing, func() error {
		errs := move()
		for index, piece := range pieces {
			recordResult(piece, isPointerGone(entry, errs[index]))
		}
		return errors.Join(errs...)
	})
	for _, piece := range pieces {
		recordResult(piece, err == nil)
	}
	return err
}

// scanShard starts to move the shard's live pieces out of the sorted list volumes, and passes the small ones to packer.
func (r *relocator) scanShard(id clustermap.ShardID, volumes []clustermap.VolumeID, packer *piecePacker) (*shardEvacuation, error) {
	evacuation, current := &shardEvacuation{tasks: r.pacer.newGroup(), isUnfinished: map[clustermap.VolumeID]bool{}}, r.Watcher.GetMap()
	scan := r.Owner.ScanCondemned
	if r.isConversion {
		scan = r.Owner.ScanMisplaced
	}
	scanned, err := scan(id, volumes, r.scanner.pauseScan, func(entry *metadatarpc.Entry) (err error) {
		// Each commit logs the whole entry. So the pieces of a large one share a commit until their spacing covers its cost at the pacer's floor.
		var batch []object.Piece
		var batchSpacing time.Duration
		startBatch := func() error {
			pieces, spacing := batch, batchSpacing
			batch, batchSpacing = nil, 0
			return evacuation.startMove(entry, pieces, spacing, func() []error { return r.relocatePieces(entry, pieces) })
		}
		for _, piece := range entry.Object.Pieces {
			if _, isListed := slices.BinarySearch(volumes, piece.Volume); !isListed || r.isConversion && !r.Watcher.GetMap().IsMisplaced(entry.Bucket, piece.Volume) {
				continue
			}
			// The lost pieces of a volume are tried in every scan, and must not use up the rate of the others.
			var spacing time.Duration
			isCopied := !isLostVolume(current, piece.Volume) && !r.mayBeCovered(entry)
			if isCopied {
				spacing = time.Duration(max(piece.Length, minRelocationCostBytes)) * time.Second / time.Duration(r.options.RelocationBytesPerSecond)
			}
			if isCopied && piece.Length <= maxPackedPieceBytes {
				r.pacer.waitForSpacing(spacing)
				packer.addPiece(packedPiece{evacuation: evacuation, entry: entry, piece: piece})
				err = evacuation.tasks.getError()
			} else if batch, batchSpacing = append(batch, piece), batchSpacing+spacing; batchSpacing >= time.Duration(getTaskCost(entry)-1)*time.Second/floorRate {
				err = startBatch()
			}
			if err != nil {
				return err
			}
		}
		if len(batch) > 0 {
			return startBatch()
		}
		return nil
	})
	if err == nil {
		evacuation.scanned = &scanned
	}
	return evacuation, err
}

// finishEvacuation waits for the moves of evacuation, all of which must have been started. A volume
// for which nothing failed then has no pointer in the shard, and needs no second scan (R22).
func (r *relocator) finishEvacuation(evacuation *shardEvacuation) (finished, unfinished []clustermap.VolumeID) {
	if evacuation.tasks.waitForTasks(); evacuation.scanned == nil {
		return nil, nil
	}
	done := *evacuation.scanned
	done.Volumes = slices.DeleteFunc(done.Volumes, func(id clustermap.VolumeID) bool { return evacuation.isUnfinished[id] })
	if r.isConversion {
		r.Owner.FinishConversion(done)
	} else {
		r.Owner.FinishEvacuation(done)
	}
	return done.Volumes, slices.Sorted(maps.Keys(evacuation.isUnfinished))
}

// mayBeCovered reports whether a cutoff has passed entry, which a long scan took from an earlier snapshot. Only the
// owner can confirm it: a copy of the key onto itself gives the object a later write time, and keeps its pointers.
func (r *relocator) mayBeCovered(entry *metadatarpc.Entry) bool {
	cutoff, _ := clustermap.GetCutoff(r.Watcher.GetMap(), entry.Bucket, entry.Key)
	return entry.Object.WrittenAt < cutoff && entry.UploadID == ""
}

// checkUncovered returns metadata.ErrEntryChanged if the owner confirms that a cutoff has passed entry.
func (r *relocator) checkUncovered(entry *metadatarpc.Entry) error {
	if r.mayBeCovered(entry) {
		if _, err := r.Owner.ReadEntry(entry.Bucket, entry.Key); errors.Is(err, metadata.ErrEntryChanged) {
			return err
		}
	}
	return nil
}

// relocatePieces copies pieces, replaces the pointers, and returns the result for each. A copy whose pointer is not committed is garbage for a later round (R17).
func (r *relocator) relocatePieces(entry *metadatarpc.Entry, pieces []object.Piece) []error {
	if err := r.checkUncovered(entry); err != nil {
		return slices.Repeat([]error{err}, len(pieces))
	}
	errs, runtime := make([]error, len(pieces)), r.Endpoint.Runtime
	for next := 0; next < len(pieces); {
		var moves []metadata.PieceMove
		var movedIndexes []int
		// A volume whose copies have no pointers may be condemned after GracePeriod, so slow copies are committed sooner.
		for deadline := runtime.Now() + r.options.GracePeriod/commitsPerGracePeriod; next < len(pieces) && runtime.Now() <= deadline; next++ {
			move := metadata.PieceMove{Old: pieces[next]}
			if move.Replacement, errs[next] = r.copyPieces(r.data, entry, pieces[next:next+1], move.Old.Length); errs[next] != nil {
				errs[next] = r.commitCopy(entry, []metadata.PieceMove{move}, errs[next])
			} else {
				moves, movedIndexes = append(moves, move), append(movedIndexes, next)
			}
		}
		if len(moves) > 0 {
			err := r.commitCopy(entry, moves, nil)
			for _, index := range movedIndexes {
				errs[index] = err
			}
		}
	}
	return errs
}

// commitCopy applies moves. If err is set, it is the error of the copy for the only one of them.
func (r *relocator) commitCopy(entry *metadatarpc.Entry, moves []metadata.PieceMove, err error) error {
	piece := moves[0].Old
	if err == nil {
		if err = r.Owner.Relocate(entry, moves...); err == nil {
			for _, move := range moves {
				r.counters.relocatedBytes.Add(move.Old.Length)
			}
			r.counters.relocatedCount.Add(int64(len(moves)))
		}
	} else if errors.Is(err, object.ErrDataLost) && isCache(r.Watcher.GetMap(), entry.Bucket) {
		err = r.deleteLostEntry(entry, piece, "cache")
	} else if errors.Is(err, extent.ErrGone) {
		err = metadata.ErrEntryChanged // No entry points into a volume that was removed (R19).
	}
	if err != nil && !errors.Is(err, metadata.ErrEntryChanged) && !metadata.IsShardUnavailable(err) {
		r.recordFailure(slog.LevelWarn, "relocation failed; the next scan retries it",
			fmt.Errorf("relocate bucket=%d key=%q from volume=%d: %w", entry.Bucket, entry.Key, piece.Volume, err))
	}
	return err
}

// isPointerGone reports whether the shard no longer points to a piece of entry for which relocatePieces has returned err.
func isPointerGone(entry *metadatarpc.Entry, err error) bool {
	if errors.Is(err, metadata.ErrEntryChanged) {
		// A completion moves the pointers of a part to an object, which only a later scan sees.
		return entry.UploadID == ""
	}
	return err == nil
}

// copyPieces writes the size bytes of pieces, which belong to entry, to an open volume.
func (e *environment) copyPieces(data DataStore, entry *metadatarpc.Entry, pieces []object.Piece, size int64) ([]object.Piece, error) {
	if size == 0 {
		return nil, nil
	}
	e.copyMemory.Acquire(min(size, streamedCopyBytes), sched.Forever)
	defer e.copyMemory.Release(min(size, streamedCopyBytes))
	body, err := data.Open(pieces, 0, size)
	if err != nil {
		return nil, err
	}
	replacement, err := data.Write(body, size, e.Watcher.GetMap().GetVolumeClass(entry.Bucket, entry.Key))
	return replacement, errors.Join(err, body.Close())
}
