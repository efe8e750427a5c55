package index

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// A merge takes the size of its inputs once more, until a checkpoint has released them and they are deleted. Merges of all
// shards at once would exceed the backend's reserve, yet only merges free it. So while space is low, they take turns.

// maxFailureDelay bounds the random wait after a merge has failed while space is low. Other shards and owners get their turns meanwhile.
const maxFailureDelay = 30 * time.Second

var errMergeDeferred = errors.New("other merges use the backend's reserve")

// spaceClaim is one merge's part of the reserve. Store.mutex guards it.
type spaceClaim struct {
	byteCount int64
	hasEnded  bool
	retryTime time.Duration
}

func newSpaceClaim(inputs []*run) *spaceClaim {
	claim := &spaceClaim{}
	for _, input := range inputs {
		claim.byteCount += input.ByteCount
	}
	return claim
}

func (s *Store) isSpaceLow() bool { return s.options.IsSpaceLow != nil && s.options.IsSpaceLow() }

// mayStartMerge reports whether a merge of inputs would get its claim. It never blocks.
func (s *Store) mayStartMerge(target *Index, inputs []*run) bool {
	isSpaceLow := s.isSpaceLow()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.spaceClaims, func(holder *Index, claim *spaceClaim) bool {
		if claim.hasEnded && !holder.hasUnusedRuns() {
			claim.byteCount = 0
		}
		return holder.closed.Load() || claim.byteCount == 0 && s.runtime.Now() >= claim.retryTime
	})
	return !isSpaceLow || s.hasRoomLocked(target, newSpaceClaim(inputs))
}

// hasRoomLocked counts large and small merges apart, so that neither kind starves the other.
func (s *Store) hasRoomLocked(target *Index, claim *spaceClaim) bool {
	var claimedBytes int64
	limitBytes := s.options.LowSpaceMergeBytes
	for _, other := range s.spaceClaims {
		if (other.byteCount >= limitBytes) == (claim.byteCount >= limitBytes) {
			claimedBytes += other.byteCount
		}
	}
	return s.spaceClaims[target] == nil && claimedBytes < limitBytes
}

// claimSpace reports whether a merge may put its next value.
func (s *Store) claimSpace(target *Index, claim *spaceClaim) bool {
	if !s.isSpaceLow() {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRoomLocked(target, claim) {
		s.spaceClaims[target] = claim
	}
	return s.spaceClaims[target] == claim
}

func (s *Store) endMerge(claim *spaceClaim, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if claim.hasEnded = true; err != nil {
		claim.retryTime = s.runtime.Now() + time.Duration(s.runtime.Random()%uint64(maxFailureDelay))
	}
}

// hasUnusedRuns reports whether the backend still has a run that the current state lacks: an input of a merge, or the output of a failed one.
func (x *Index) hasUnusedRuns() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for name := range x.inventory.valueCounts {
		if strings.HasPrefix(name, runNamePrefix) && !slices.ContainsFunc(x.state.runs, func(listed *run) bool { return listed.Name == name }) {
			return true
		}
	}
	return false
}
