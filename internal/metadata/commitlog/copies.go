package commitlog

import (
	"maps"
	"slices"

	"tenure/internal/platform/sched"
)

// This file puts back the batches that a rollback of the backend has removed before the cluster witnesses had heard of them (R35).

// copyPutConcurrency is the number of copies that a seal puts at a time.
const copyPutConcurrency = 16

// protectEnd tells the cluster witnesses of the fence and the seal's puts before a map records the end, since a rollback of the log's replica set
// alone would leave that map. As in R4, the read fails if such a rollback has preceded the round. It also reports whether the replicas have run since
// highest was closed. They have then lost no batch, and so neither has any earlier read of the seal. One call does both, since each waits on a saturated link.
func (s *seal) protectEnd(highest *header) (hasSameBoots bool, err error) {
	if err := s.witnesses.ProtectChange(); !s.precedesLoss && err != nil {
		return false, err
	}
	return s.witnesses.MatchesBootToken(getPartition(s.incarnation), highest.Boots)
}

// restoreCopies puts the copies that a replay through highest needs, and those after highest up to the first gap.
// No batch after that gap was acknowledged, and its header could name a committed batch that is missing.
func (s *seal) restoreCopies(highest *header) error {
	copies, err := s.witnesses.FetchCopies(s.incarnation, highest.Witnesses)
	if err != nil && !s.precedesLoss {
		return err
	}
	end := highest.Sequence
	for copies[end+1] != nil {
		end++
	}
	sequences := slices.DeleteFunc(slices.Sorted(maps.Keys(copies)), func(sequence uint64) bool { return sequence < highest.ReplayStart || sequence > end })
	return sched.RunParallel(s.runtime, len(sequences), copyPutConcurrency, func(index int) error {
		sequence := sequences[index]
		if _, err := decodeBatch(sequence, copies[sequence]); err != nil {
			return err
		}
		return s.store.Put(getPartition(s.incarnation), getBatchKey(sequence), copies[sequence])
	})
}
