package archive

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

// deleteBatchSize limits what is deleted after one check of the settings and the pins.
const deleteBatchSize = 256

// Prune deletes the restore points that a later one replaced before keepFrom, and the files that only those need (R49). It returns the count of those files.
// It stops at the oldest point that is pinned at the wall time now (R60), and at the last one of chain (R63).
//
// A round refers only to its own files and to those of the round before it. So every file up to the round of the oldest kept point
// is needed by that point or by no later one, whichever rounds other processes run or prune meanwhile.
func Prune(target store.Store, chain Chain, keepFrom clustermap.ClusterTime, now time.Time) (deletedCount int, err error) {
	ids, err := ListPoints(target)
	if ids = slices.DeleteFunc(ids, func(id PointID) bool { return id.Round > chain.LastRound }); err != nil || len(ids) == 0 {
		return 0, err
	}
	pinnedRound, err := findPinnedRound(target, now)
	if err != nil {
		return 0, err
	}
	// The oldest kept point is the state at keepFrom.
	keptIndex := 0
	for keptIndex+1 < len(ids) && ids[keptIndex+1].ClusterTime <= keepFrom && ids[keptIndex].Round < pinnedRound {
		keptIndex++
	}
	oldest := ids[keptIndex]
	needed, expiredIDs, err := planPruning(target, chain, ids, keptIndex)
	if err != nil {
		return 0, err
	}
	// The points go first, so that none that is listed lacks a file.
	for expired := range slices.Chunk(expiredIDs, deleteBatchSize) {
		names := make([]string, len(expired))
		for index, id := range expired {
			names[index] = id.GetName()
		}
		// A restore can be repeated only while its point exists.
		if pinnedRound, err = findPinnedRound(target, now); err != nil || oldest.Round > pinnedRound {
			return 0, err
		}
		if err := target.Delete(names...); err != nil {
			return 0, err
		}
	}
	// A reader may have pinned and found one of those points since the last list.
	if pinnedRound, err = findPinnedRound(target, now); err != nil || pinnedRound < oldest.Round {
		return 0, err
	}
	for _, kind := range []FileKind{FilePack, FileRuns, FileHead, FileClaim} {
		count, err := deleteFiles(target, kind, oldest.Round, needed)
		if deletedCount += count; err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// planPruning returns the earlier files that the points from ids[keptIndex] on need, and the points to delete.
// A damaged point hides some of its files, so it adds those of the later points up to a complete one, and keeps the last complete one before.
func planPruning(source store.Store, chain Chain, ids []PointID, keptIndex int) (needed map[FileID]int64, expired []PointID, err error) {
	survey := &fileSurvey{source: source, chain: chain, newest: ids[len(ids)-1], needed: map[FileID]int64{}, isRunComplete: map[Span]bool{}}
	index, isComplete := keptIndex, false
	for ; !isComplete; index++ {
		if index == len(ids) {
			return nil, nil, fmt.Errorf("%s has unknown files: %w", survey.newest.GetName(), ErrDamaged)
		}
		if isComplete, err = survey.addPoint(ids[index]); err != nil {
			return nil, nil, err
		}
	}
	expired = slices.Clone(ids[:keptIndex])
	for earlier := keptIndex - 1; earlier >= 0 && index > keptIndex+1; earlier-- {
		trial := *survey
		trial.needed, trial.isRunComplete = map[FileID]int64{}, map[Span]bool{}
		if isComplete, err = trial.addPoint(ids[earlier]); err != nil {
			return nil, nil, err
		} else if isComplete {
			maps.Copy(survey.needed, trial.needed)
			return survey.needed, slices.Delete(expired, earlier, earlier+1), nil
		}
	}
	return survey.needed, expired, nil
}

// deleteFiles deletes the files of kind from the rounds before endRound, unless they are needed.
func deleteFiles(target store.Store, kind FileKind, endRound clustermap.Version, needed map[FileID]int64) (deletedCount int, err error) {
	var names []string
	deleteNames := func() error {
		deleted := names
		if names = nil; len(deleted) == 0 {
			return nil
		}
		deletedCount += len(deleted)
		return target.Delete(deleted...)
	}
	err = store.VisitFiles(target, filePrefixes[kind], func(file store.File) error {
		id, isValid := parseFileName(kind, file.Name)
		if isValid && id.Round >= endRound {
			return nil
		}
		if _, isNeeded := needed[id]; isValid && !isNeeded {
			names = append(names, file.Name)
		}
		if len(names) < deleteBatchSize {
			return nil
		}
		return deleteNames()
	})
	if err == nil {
		err = deleteNames()
	}
	return deletedCount, err
}
