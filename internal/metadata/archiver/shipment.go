package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/index"
	"tenure/internal/platform/sched"
)

const (
	// shardConcurrency is the number of shards that an owner ships at a time. Each is a goroutine that competes with the event loops.
	shardConcurrency = 4
	// maxFailureCount ends a shipment, since a body that no server returns costs each shard a timeout.
	maxFailureCount = 8
)

// shipment stores one owner's part of a cut. Its shards share files, so a small round has two for each owner.
type shipment struct {
	*participant
	round         *ownerRound
	request       *shipRequest
	startTime     time.Duration
	packs, blocks *archive.FileWriter
	missingFiles  map[archive.FileID]bool

	failureCount atomic.Int64
	hasLostBody  atomic.Bool
}

// shardTask is the work for one shard.
type shardTask struct {
	*metadata.CutShard
	base archive.Shard
	// pacer is nil if the shard needs a scan.
	pacer  *shardPacer
	result *shippedShard
}

// getShippedPosition returns the latest flush of the shard that the archive has.
func (t *shardTask) getShippedPosition() index.FlushPosition {
	return index.FlushPosition{Epoch: t.base.Epoch, Sequence: t.base.FlushSequence}
}

func newShipment(owner *participant, round *ownerRound, request *shipRequest) *shipment {
	runtime, fileBytes := owner.Endpoint.Runtime, owner.options.FileBytes
	missingFiles := map[archive.FileID]bool{}
	for _, id := range request.MissingFiles {
		missingFiles[id] = true
	}
	return &shipment{
		participant: owner, round: round, request: request, startTime: runtime.Now(), missingFiles: missingFiles,
		packs:  archive.NewFileWriter(round.target, archive.FilePack, round.round, fileBytes, runtime.Random),
		blocks: archive.NewFileWriter(round.target, archive.FileRuns, round.round, fileBytes, runtime.Random),
	}
}

// planTasks puts the scans last, and of those first the shards that have waited longest.
func (s *shipment) planTasks(shards []metadata.CutShard) []*shardTask {
	var incremental, scans []*shardTask
	for position := range shards {
		task := &shardTask{CutShard: &shards[position], base: s.round.base[shards[position].ID]}
		if task.base.MapVersion != 0 && task.base.MapVersion >= s.request.ScanBefore {
			if task.Snapshot.HasAllChangesSince(task.getShippedPosition()) {
				task.pacer = &shardPacer{shipment: s, position: len(incremental), shardCount: len(shards)}
			}
			task.TrimJournal(task.getShippedPosition())
		}
		if task.pacer != nil {
			incremental = append(incremental, task)
		} else {
			scans = append(scans, task)
		}
	}
	slices.SortStableFunc(scans, func(left, right *shardTask) int { return cmp.Compare(left.base.MapVersion, right.base.MapVersion) })
	return append(incremental, scans...)
}

func (s *shipment) shipShards(shards []metadata.CutShard) *shipReply {
	tasks := s.planTasks(shards)
	var hasScanned atomic.Bool
	err := sched.RunParallel(s.Endpoint.Runtime, len(tasks), shardConcurrency, func(position int) error {
		task := tasks[position]
		if task.pacer == nil && hasScanned.Swap(true) && s.Endpoint.Runtime.Now()-s.startTime > s.options.ScanDuration || s.failureCount.Load() >= maxFailureCount {
			return nil
		}
		if err := s.shipShard(task); err != nil {
			s.failureCount.Add(1)
			return fmt.Errorf("ship shard=%d: %w", task.ID, err)
		}
		return nil
	})
	reply := &shipReply{IsDone: true, HasLostBody: s.hasLostBody.Load()}
	var finishErr error
	for _, output := range []*archive.FileWriter{s.packs, s.blocks} {
		storedBytes, last, outputErr := output.Finish()
		s.shippedBytes.Add(storedBytes)
		if finishErr = cmp.Or(finishErr, outputErr); storedBytes > 0 {
			reply.AddedBytes, reply.LastFiles = reply.AddedBytes+storedBytes, append(reply.LastFiles, last)
		}
	}
	for _, task := range tasks {
		if task.result != nil {
			reply.Shards = append(reply.Shards, *task.result)
		}
	}
	if s.hasFailedPut.Store(finishErr != nil); finishErr != nil {
		reply, err = &shipReply{IsDone: true}, finishErr
	}
	if err != nil {
		if reply.Failure = err.Error(); !errors.Is(err, errStoreTimeout) {
			s.deleteUnusedFiles(reply)
		}
	}
	return reply
}

// deleteUnusedFiles deletes the shipment's files that no shard of reply needs. No head can refer to them (R49), and they may fill the archive.
func (s *shipment) deleteUnusedFiles(reply *shipReply) {
	var shipped archive.Point
	for _, shard := range reply.Shards {
		shipped.Shards = append(shipped.Shards, shard.State)
	}
	needed, err := archive.ListFiles(s.round.target, &shipped)
	if err == nil {
		reply.LastFiles = slices.DeleteFunc(reply.LastFiles, func(id archive.FileID) bool { return needed[id] == 0 })
		err = cmp.Or(s.packs.DeleteFiles(needed), s.blocks.DeleteFiles(needed))
	}
	if err != nil {
		s.Logger.Debug("deleting the files of a failed round failed", "error", err)
	}
}

// shipShard sets task.result, perhaps beside an error. It replaces the shard's runs if it finds one of them damaged.
func (s *shipment) shipShard(task *shardTask) (err error) {
	var changes *index.EntryCursor
	if task.pacer != nil {
		task.pacer.waitForStep()
		changes = task.Snapshot.NewChangeCursor(task.getShippedPosition()) // This sorts the memtables, so it also waits for the shard's turn.
		defer task.pacer.updateExpectedCost(costDecay)
	}
	if task.result, err = s.writeShard(task.CutShard, task.base, changes, task.pacer); archive.IsDamage(err) && len(task.base.Runs) > 0 {
		s.Logger.Warn("the archive is damaged; copying the shard again", "shard", task.ID, "error", err)
		task.result, err = s.writeShard(task.CutShard, archive.Shard{}, nil, nil)
	}
	return err
}

// needsMissingPack reports whether runs have a body in a missing file. It returns archive.ErrDamaged if they have a block in one.
func (s *shipment) needsMissingPack(runs []archive.Run) (isNeeded bool, err error) {
	for position := 0; position < len(runs) && len(s.missingFiles) > 0; position++ {
		uses, err := archive.ListRunFiles(s.round.target, &runs[position])
		if err != nil {
			return false, err
		}
		for _, use := range uses {
			if s.missingFiles[use.File] && use.File.Kind != archive.FilePack {
				return false, fmt.Errorf("%s: %w", use.File.GetName(), archive.ErrDamaged)
			}
			isNeeded = isNeeded || s.missingFiles[use.File]
		}
	}
	return isNeeded, nil
}

func (s *shipment) includesBucket(id clustermap.BucketID) bool {
	_, isListed := slices.BinarySearch(s.request.Buckets, id)
	return isListed || id == clustermap.NoBucket
}
