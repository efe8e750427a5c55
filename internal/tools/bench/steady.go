package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"tenure/internal/tools/s3client"
)

const (
	// ManifestBucketSuffix names the bucket of a steady run's manifests, which must not be evicted.
	ManifestBucketSuffix = "-manifests"
	// The shares of a steady run's lookups. The remainder selects any artifact with equal probability.
	recentLookupRatio  = 0.4
	popularLookupRatio = 0.3
	removedLookupRatio = 0.1

	artifactsPerBlock     = 256
	blocksPerPage         = 1 << 12
	maximumPageCount      = 1 << 14
	removedArtifactsKept  = 1 << 12
	artifactsPerStateWord = 32
)

// The bits of an artifact's state. Neither is ever cleared.
const (
	stateAcknowledged = 1 << iota
	stateRemoved
)

// artifactBlock holds the state of consecutive key numbers.
type artifactBlock struct {
	// startTime is no later than the first attempt of any of the block's creates. It is nil until the first has begun.
	startTime atomic.Pointer[time.Time]
	states    [artifactsPerBlock / artifactsPerStateWord]atomic.Uint64
}

// lifetimeTable checks reads of artifacts that the store may remove: none disappears
// before Options.MinimumAge, and none returns. It needs three bits for each artifact.
type lifetimeTable struct {
	pages [maximumPageCount]atomic.Pointer[[blocksPerPage]artifactBlock]
	// removed holds key numbers that were recently found absent, at their number modulo its length.
	removed [removedArtifactsKept]atomic.Uint64
}

func (t *lifetimeTable) getBlock(number uint64) *artifactBlock {
	page := &t.pages[number/artifactsPerBlock/blocksPerPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([blocksPerPage]artifactBlock))
	}
	return &page.Load()[number/artifactsPerBlock%blocksPerPage]
}

func (t *lifetimeTable) getStateWord(number uint64) (word *atomic.Uint64, shift uint64) {
	return &t.getBlock(number).states[number%artifactsPerBlock/artifactsPerStateWord], number % artifactsPerStateWord * 2
}

func (t *lifetimeTable) getState(number uint64) uint64 {
	word, shift := t.getStateWord(number)
	return word.Load() >> shift & (stateAcknowledged | stateRemoved)
}

func (t *lifetimeTable) addState(number, state uint64) {
	word, shift := t.getStateWord(number)
	word.Or(state << shift)
}

// allocateNumber returns the next key number. The clock is read first, so it bounds the creates of all later numbers.
func (t *lifetimeTable) allocateNumber(nextNumber *atomic.Uint64) uint64 {
	now := time.Now()
	number := nextNumber.Add(1) - 1
	if number%artifactsPerBlock == 0 {
		t.getBlock(number).startTime.Store(new(now))
	}
	return number
}

// selectNumber returns a key number below count. Popularity falls with the rank, as 1/rank.
func (t *lifetimeTable) selectNumber(random *rand.Rand, count uint64) uint64 {
	rank := min(count, uint64(math.Pow(float64(count+1), random.Float64()))) - 1
	switch choice := random.Float64(); {
	case choice < recentLookupRatio:
		return count - 1 - rank
	case choice < recentLookupRatio+popularLookupRatio:
		return rank
	case choice < recentLookupRatio+popularLookupRatio+removedLookupRatio:
		return t.removed[random.IntN(removedArtifactsKept)].Load()
	default:
		return random.Uint64N(count)
	}
}

func (t *lifetimeTable) lookUpKey(w *worker) {
	source, count := w.creator.source, min(w.creator.nextNumber.Load(), w.creator.numberLimit)
	number := t.selectNumber(w.random, count)
	// The state is read before the request is sent, so the request follows the answer that set it.
	state := t.getState(number)
	// The stride doubles, because an overloaded store leaves long ranges unacknowledged.
	for stride := uint64(1); state == 0 && number > 0; stride *= 2 {
		number -= min(stride, number)
		state = t.getState(number)
	}
	if state == 0 {
		w.checkAbsent(http.MethodGet, source.getKey(missingNumberBase))
		return
	}
	method, operation := http.MethodGet, operationGet
	if w.random.Float64() < w.options.HeadRatio {
		method, operation = http.MethodHead, operationHead
	}
	if !w.sendRequest(operation, &s3client.Request{Method: method, Key: source.getKey(number)}) {
		return
	}
	switch {
	case w.response.Status == http.StatusNotFound:
		w.sample.operation = operationMiss
		w.finishRequest(t.recordRemoval(w, number))
	case state&stateRemoved != 0:
		w.finishRequest(fmt.Errorf("key %q returned after a read had found it absent", source.getKey(number)))
	default:
		w.finishRequest(source.checkRead(method, number, &w.response, "", &w.body))
	}
}

func (t *lifetimeTable) recordRemoval(w *worker, number uint64) error {
	t.addState(number, stateRemoved)
	t.removed[number%removedArtifactsKept].Store(number)
	if startTime := t.getBlock(number).startTime.Load(); startTime != nil && w.sample.endTime.Sub(*startTime) < w.options.MinimumAge {
		return fmt.Errorf("acknowledged key %q was absent at an age of at most %v, and the minimum age is %v",
			w.creator.source.getKey(number), w.sample.endTime.Sub(*startTime), w.options.MinimumAge)
	}
	return nil
}
