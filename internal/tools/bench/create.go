package bench

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/tools/s3client"
)

const recentArtifactCount = 1 << 12

// knownArtifact is an acknowledged key number with its ETag.
type knownArtifact struct {
	number uint64
	etag   string
}

// creator creates this process's artifacts by create-if-absent.
type creator struct {
	source *artifactSource
	// nextNumber may pass numberLimit; numbers from numberLimit are not used.
	nextNumber  atomic.Uint64
	numberLimit uint64
	// recent holds acknowledged artifacts at their number modulo its length.
	recent         [recentArtifactCount]atomic.Pointer[knownArtifact]
	mutex          sync.Mutex
	unacknowledged NumberSet
	// lifetimes is set if the store may remove artifacts.
	lifetimes *lifetimeTable
}

func newCreator(options *Options) *creator {
	c := &creator{numberLimit: math.MaxUint64, source: newArtifactSource(ArtifactSet{
		Seed: options.Seed, ClientIndex: uint64(options.ClientIndex), Sizes: options.Sizes, DuplicateRatio: options.DuplicateRatio,
	})}
	if options.Workload == WorkloadSteady {
		c.lifetimes, c.source.MayBeRemoved = &lifetimeTable{}, true
	}
	if options.Count > 0 {
		c.numberLimit = options.getShare(options.Prefill) + options.getShare(options.Count)
	}
	return c
}

// getSet must not be called while a create is in flight.
func (c *creator) getSet() ArtifactSet {
	set := c.source.ArtifactSet
	set.KeyCount = min(c.nextNumber.Load(), c.numberLimit)
	set.Unacknowledged = slices.Clone(c.unacknowledged)
	return set
}

func (c *creator) prefill(r *run) error {
	count := r.options.getShare(r.options.Prefill)
	if count > 0 && r.options.Progress != nil {
		_, _ = fmt.Fprintf(r.options.Progress, "prefilling %d objects\n", count)
	}
	r.runUnmeasured(count, func(w *worker, _ uint64) { c.createNext(w) })
	if err := r.recorder.getFirstProblem(); err != nil {
		return fmt.Errorf("prefill: %w", err)
	}
	return nil
}

func (c *creator) allocateNumber() uint64 {
	if c.lifetimes != nil {
		return c.lifetimes.allocateNumber(&c.nextNumber)
	}
	return c.nextNumber.Add(1) - 1
}

func (c *creator) createNext(w *worker) {
	number := c.allocateNumber()
	if number >= c.numberLimit {
		w.stopped.Store(true)
		return
	}
	var etag string
	if c.source.getVariantCount(number) > 1 {
		etag = c.raceCreates(w, number)
	} else {
		request, body := c.buildRequest(number, 0)
		if w.sendRequest(operationCreate, request) && w.finishRequest(w.checkPut(request)) {
			etag = w.response.ETag
		}
		body.Release()
	}
	if etag != "" {
		c.recent[number%recentArtifactCount].Store(&knownArtifact{number: number, etag: etag})
		if c.lifetimes != nil {
			c.lifetimes.addState(number, stateAcknowledged)
		}
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unacknowledged.addNumber(number)
}

// buildRequest returns the request's body for the caller to release. A buffer in each of thousands of
// workers would grow to the largest size, and the page faults and collections would appear as latency.
func (c *creator) buildRequest(number, variant uint64) (*s3client.Request, *buffer.Buffer) {
	body := buffer.Allocate(c.source.getSize(number))
	return &s3client.Request{Method: http.MethodPut, Key: c.source.getKey(number), IfAbsent: true, Body: c.source.fillBody(body.Bytes, number, variant)}, body
}

// raceCreates sends different bodies for one key through different endpoints at once. It checks
// that exactly one wins and is stored, and returns the winner's ETag, or "" if none is known.
func (c *creator) raceCreates(w *worker, number uint64) string {
	var mutex sync.Mutex
	var winnerETags []string
	var refusalCount int
	var group sync.WaitGroup
	startTime := time.Now()
	// A cache may evict the winner during a slow race, after which another create wins or a read finds nothing.
	mayBeRemoved := func() bool { return c.lifetimes != nil && time.Since(startTime) >= w.options.MinimumAge }
	firstEndpointIndex := 1 + w.random.IntN(1<<30)
	for variant := range racerCount {
		racer := w.racers.Get().(*worker)
		racer.scheduledTime = w.scheduledTime
		group.Go(func() {
			defer w.racers.Put(racer)
			request, body := c.buildRequest(number, uint64(variant))
			defer body.Release()
			request.EndpointIndex = firstEndpointIndex + variant
			if !racer.sendRequest(operationCreate, request) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if racer.response.Status == http.StatusPreconditionFailed {
				racer.finishRequest(nil)
				refusalCount++
			} else if racer.finishRequest(racer.checkPut(request)) {
				winnerETags = append(winnerETags, racer.response.ETag)
			}
		})
	}
	group.Wait()
	w.scheduledTime = time.Time{}
	if len(winnerETags) > 1 && !mayBeRemoved() || refusalCount == racerCount {
		w.recorder.recordViolation(fmt.Errorf("%d racing creates of key %q had %d winners", racerCount, c.source.getKey(number), len(winnerETags)))
	}
	if len(winnerETags) != 1 {
		return ""
	}
	switch {
	case !w.sendRequest(operationGet, &s3client.Request{Method: http.MethodGet, Key: c.source.getKey(number)}):
	case w.response.Status == http.StatusNotFound && mayBeRemoved():
		w.sample.operation = operationMiss
		w.finishRequest(nil)
	default:
		w.finishRequest(c.source.checkRead(http.MethodGet, number, &w.response, winnerETags[0], &w.body))
	}
	return winnerETags[0]
}
