package gateway

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	contentionSlotCount = 1024
	staleTagCount       = 16
	// hotReplaceInterval is the longest time between two replaces of a key that counts as hot.
	hotReplaceInterval = 100 * time.Millisecond
	// refusalBurstCount stale replaces pass without a delay, so that a few writers are never paced.
	refusalBurstCount = 32
	// claimTimeout limits the wait for another replace with the same If-Match.
	claimTimeout = 100 * time.Millisecond
)

// tagHash stands for the text of an ETag.
type tagHash uint64

func hashCondition(ifMatch string) tagHash {
	return tagHash(xxh3.HashString(strings.Trim(ifMatch, `"`)))
}

// contentionTable predicts which replaces of recently replaced keys will be refused. It
// only decides whether a body is stored before the owner is asked, and never an answer.
type contentionTable struct {
	runtime sched.Runtime
	options *Options
	slots   [contentionSlotCount]contentionSlot
}

// contentionSlot describes the last key with its index that was replaced through this gateway.
type contentionSlot struct {
	// keyHash changes only under mutex. A read of another key needs no more than this field.
	keyHash  atomic.Uint64
	released sched.Condition

	mutex sync.Mutex
	slotHistory
}

type slotHistory struct {
	// claims holds the If-Match of each replace that is storing its body or waiting for its outcome.
	claims []tagHash
	// staleTags is a ring of ETags that were displaced, and latestTag is the last one that a read returned.
	staleTags      [staleTagCount]tagHash
	nextStaleIndex int
	latestTag      tagHash
	// hotUntil is hotReplaceInterval after the last replace.
	hotUntil      time.Duration
	nextRefusalAt time.Duration
}

// prediction is the table's advice on one replace.
type prediction struct {
	// slot is set if the replace holds a claim on tag, and must call release.
	slot *contentionSlot
	tag  tagHash
	// isStale is set if the If-Match names a displaced ETag. The owner should then be asked after delay.
	isStale bool
	delay   time.Duration
	isHot   bool
}

func (t *contentionTable) getSlot(keyHash uint64) *contentionSlot {
	return &t.slots[(keyHash>>32)%contentionSlotCount]
}

// predictReplace waits while another replace has claimed the same If-Match, since at most one of them can succeed.
func (t *contentionTable) predictReplace(keyHash uint64, ifMatch string) (result prediction) {
	slot, tag := t.getSlot(keyHash), hashCondition(ifMatch)
	slot.released.WaitUntil(t.runtime, claimTimeout, func() (isDecided bool) {
		result, isDecided = t.tryClaim(slot, keyHash, tag)
		return isDecided
	})
	return result
}

func (t *contentionTable) tryClaim(slot *contentionSlot, keyHash uint64, tag tagHash) (result prediction, isDecided bool) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.keyHash.Load() != keyHash {
		if len(slot.claims) > 0 {
			return prediction{}, true
		}
		slot.keyHash.Store(keyHash)
		slot.slotHistory = slotHistory{claims: slot.claims}
	}
	now := t.runtime.Now()
	result.isHot, slot.hotUntil = now < slot.hotUntil, now+hotReplaceInterval
	switch {
	case slices.Contains(slot.staleTags[:], tag):
		// Each refused writer comes back with a read and a write, which the next winner would queue behind.
		dueAt := min(max(slot.nextRefusalAt, now-refusalBurstCount*t.options.RefusalInterval), now+t.options.MaxRefusalDelay)
		result.isStale, result.delay, slot.nextRefusalAt = true, max(dueAt-now, 0), dueAt+t.options.RefusalInterval
	case slices.Contains(slot.claims, tag):
		return result, false
	default:
		slot.claims = append(slot.claims, tag)
		result.slot, result.tag = slot, tag
	}
	return result, true
}

// release ends the claim, if there is one. isDisplaced says that the owner accepted or refused the If-Match.
func (p prediction) release(isDisplaced bool) {
	slot := p.slot
	if slot == nil {
		return
	}
	slot.mutex.Lock()
	index := slices.Index(slot.claims, p.tag)
	slot.claims = slices.Delete(slot.claims, index, index+1)
	if isDisplaced {
		slot.addStaleTag(p.tag)
	}
	slot.mutex.Unlock()
	slot.released.Broadcast()
}

func (h *slotHistory) addStaleTag(tag tagHash) {
	if !slices.Contains(h.staleTags[:], tag) {
		h.staleTags[h.nextStaleIndex] = tag
		h.nextStaleIndex = (h.nextStaleIndex + 1) % staleTagCount
	}
}

// observeRead learns of the replaces that went through other gateways.
func (t *contentionTable) observeRead(keyHash uint64, current object.ETag) {
	slot := t.getSlot(keyHash)
	if slot.keyHash.Load() != keyHash {
		return
	}
	var text [40]byte
	encoded, _ := current.AppendText(text[:0])
	tag := tagHash(xxh3.Hash(encoded))
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	// Replies can overtake each other, so a stale tag is not the latest.
	if slot.keyHash.Load() == keyHash && tag != slot.latestTag && !slices.Contains(slot.staleTags[:], tag) {
		slot.addStaleTag(slot.latestTag)
		slot.latestTag = tag
	}
}
