package extent

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// copyPollInterval is how often a group with a write that is past its deadline checks isCopied.
const copyPollInterval = time.Millisecond

var errWriteDeadline = fmt.Errorf("%w: no volume stored the body before the request's deadline", object.ErrUnavailable)

// batchedWrite is a small body that waits for its batch.
type batchedWrite struct {
	body io.Reader
	data []byte
	// received holds data, unless the body has lent its own memory.
	received *buffer.Buffer
	checksum uint32
	// offset counts payload bytes from the first record of the batch.
	offset   int
	deadline time.Duration
	// receiver is nil once it has the result.
	receiver sched.Receiver[object.Piece]
}

// getBatchedWeight returns the memory of a body of size: its own buffer, and its share of the batch's, whose capacity is less than twice its size.
func getBatchedWeight(size int) int64 { return int64(buffer.GetCapacity(size) + 2*(size+record.Size)) }

// writeGroup is the writes that one event loop has added to one batch. One task of that loop waits for all of them.
type writeGroup struct {
	client    *Client
	batcher   *batcher
	loopIndex int
	// task is deliverResults, bound once.
	task func()

	// writes is guarded by batcher.mutex until isCopied or isDone is set.
	writes []batchedWrite
	// deadline is the earliest of those of the writes without a result.
	deadline atomic.Int64
	// wake is notified after mustFlush or isDone is set or deadline is lowered, and may be notified spuriously.
	wake              sched.Signal
	mustFlush, isDone atomic.Bool
	// isCopied is set once the batch no longer reads the data of the writes. mustFlush is not set afterwards.
	isCopied atomic.Bool
	// address is that of the batch's first record.
	address record.Address
	err     error
}

func (c *Client) newWriteGroup() any {
	group := &writeGroup{client: c, wake: c.runtime.NewSignal()}
	group.task = group.deliverResults
	return group
}

// deliverResults gives each write its result. One that reaches its deadline fails, while the batch continues for the others.
func (g *writeGroup) deliverResults() {
	for runtime := g.client.runtime; !g.isDone.Load(); {
		timeout := time.Duration(g.deadline.Load())
		if timeout != sched.Forever {
			timeout = max(timeout-runtime.Now(), copyPollInterval)
		}
		if !g.wake.Wait(timeout) && g.batcher.detachGroup(g) {
			g.failExpiredWrites(runtime.Now())
		}
		g.flushIfRequested()
	}
	g.flushIfRequested()
	for depth := range 2 { // The receivers use no connection yet.
		for index := range g.writes {
			prefetch.LoadChain(g.writes[index].receiver, depth)
		}
	}
	var weight int64
	for index := range g.writes {
		if write := &g.writes[index]; write.receiver != nil {
			weight += g.finishWrite(write, g.err)
		}
	}
	g.client.memory.batched.Release(weight)
	g.wake.Wait(0) // A pending notification would make the simulation depend on what the pool retains.
	g.writes = g.writes[:0]
	g.isDone.Store(false)
	g.isCopied.Store(false)
	g.client.groupPool.Put(g)
}

func (g *writeGroup) flushIfRequested() {
	if g.mustFlush.Swap(false) {
		g.client.runtime.GoOnLoop(g.batcher.flushTask)
	}
}

func (g *writeGroup) failExpiredWrites(now time.Duration) {
	nextDeadline := sched.Forever
	for index := range g.writes {
		switch write := &g.writes[index]; {
		case write.receiver == nil:
		case write.deadline <= now:
			g.client.memory.batched.Release(g.finishWrite(write, errWriteDeadline))
		default:
			nextDeadline = min(nextDeadline, write.deadline)
		}
	}
	g.deadline.Store(int64(nextDeadline))
}

// finishWrite returns the weight that the caller must release.
func (g *writeGroup) finishWrite(write *batchedWrite, err error) (weight int64) {
	if write.received == nil {
		if verifyErr := write.body.(bufferedBody).VerifyBuffered(); verifyErr != nil {
			err = fmt.Errorf("read the body: %w", verifyErr)
		}
	}
	var piece object.Piece
	if err == nil {
		piece = object.Piece{
			Volume: g.address.Volume, Extent: g.address.Extent, Offset: g.address.Index*record.PayloadSize + int64(write.offset),
			Length: int64(len(write.data)), Checksum: write.checksum,
		}
		// The next writer of a replaced key reads it first.
		if cache := g.client.cache; g.batcher.class.GetLifetimeClass() == clustermap.ClassVolatile && cache.isCacheable(piece) && !write.isSuperseded() {
			cache.addBody(piece, bytes.Clone(write.data))
		}
	}
	receiver, weight := write.receiver, getBatchedWeight(len(write.data))
	write.received.Release()
	*write = batchedWrite{}
	receiver.HandleResult(piece, err)
	return weight
}

// isSuperseded reports whether the body says that the write which replaces it has arrived. Thousands of those a second would flush the cache.
func (w *batchedWrite) isSuperseded() bool {
	pipelined, isPipelined := w.body.(interface{ HasSuccessor() bool })
	return isPipelined && pipelined.HasSuccessor()
}
