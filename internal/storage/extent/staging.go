package extent

import (
	"fmt"
	"io"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// segmentBytes is the unit in which memory is allocated for arriving bytes.
	segmentBytes = 32 << 10
	// slowArrivalThreshold is how long a chunk may take to arrive before it counts as slow.
	slowArrivalThreshold = 250 * time.Millisecond
)

// stagingArea holds bytes while they arrive from a client, so that slow clients
// cannot exhaust the memory that fast ones need. See journal/slow-uploads.md.
//
// A transfer's first segment is charged to no budget: like a connection's buffers,
// it is bounded by the count of requests. Each further segment is charged to
// arrivingMemory, without waiting. A transfer that is slow, or that finds
// arrivingMemory exhausted, waits for its whole length from slowMemory instead.
// No transfer waits for a budget of which it holds a part, so none can deadlock.
type stagingArea struct {
	runtime        sched.Runtime
	arrivingMemory *sched.Semaphore
	// slowMemory is divided between access keys, since stalled transfers can fill arrivingMemory too.
	slowMemory *sharedBudget
	timeout    time.Duration
}

// stagedBytes is one transfer: a chunk of a large body.
type stagedBytes struct {
	// segments hold segmentBytes each, except the last.
	segments []*buffer.Buffer
	// arrivingBytes and slowBytes are the transfer's shares of the two budgets.
	arrivingBytes, slowBytes int64
	accessKey                string
	// length is the sum of the lengths of segments.
	length int
}

// fill reads length bytes of body into staged, or returns errShortBody after fewer. The caller releases staged, even after an error.
func (a *stagingArea) fill(staged *stagedBytes, body io.Reader, length int) error {
	startedAt := a.runtime.Now()
	staged.segments, staged.accessKey = make([]*buffer.Buffer, 0, length/segmentBytes+1), getAccessKey(body)
	for offset := 0; offset < length; offset += segmentBytes {
		switch {
		case offset == 0 || staged.slowBytes > 0:
		case a.runtime.Now()-startedAt < slowArrivalThreshold && a.arrivingMemory.Acquire(segmentBytes, 0):
			staged.arrivingBytes += segmentBytes
		case a.slowMemory.acquireMemory(staged.accessKey, int64(length), a.timeout):
			a.arrivingMemory.Release(staged.arrivingBytes)
			staged.arrivingBytes, staged.slowBytes = 0, int64(length)
		default:
			return fmt.Errorf("%w: slow uploads have filled their share of MemoryBytes for %v", rpc.ErrOverloaded, a.timeout)
		}
		segment := buffer.Allocate(min(length-offset, segmentBytes))
		staged.segments = append(staged.segments, segment)
		count, err := readFull(body, segment.Bytes)
		if segment.Bytes, staged.length = segment.Bytes[:count], staged.length+count; err != nil {
			return err
		}
	}
	return nil
}

func (a *stagingArea) release(staged *stagedBytes) {
	for _, segment := range staged.segments {
		segment.Release()
	}
	a.arrivingMemory.Release(staged.arrivingBytes)
	a.slowMemory.releaseMemory(staged.accessKey, staged.slowBytes)
}
