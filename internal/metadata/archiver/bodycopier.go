package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"tenure/internal/archive"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
)

const (
	maxBatchEntryCount = 4096
	// singleReadConcurrency limits the pieces of a batch that are read by themselves at a time.
	singleReadConcurrency = 4
	// entriesPerYield entries take a run about 100 µs.
	entriesPerYield = 128
)

// bodyCopier collects the entries of one run in batches, and copies their bodies from the cluster to packs before it adds them.
type bodyCopier struct {
	*shipment
	pacer *shardPacer
	run   *archive.RunWriter
	// lacksBodies is as in shippedShard.
	lacksBodies bool
	// hasCopies is set once a pack has a body for run. unreadableErr is set if a later body was unreadable, and none is copied from then on.
	hasCopies     bool
	unreadableErr error

	pending []pendingEntry
	// reads has the pieces of pending, with pendingBytes in all.
	reads        []extent.PieceRead
	pendingBytes int
}

type pendingEntry struct {
	archive.Entry
	// pieceCount is 0 if the entry needs no copy.
	pieceCount, size int
	// readBodies sets reads and err.
	reads []extent.PieceRead
	err   error
}

// addEntry copies pieces, unless that is empty, as the body of entry. An entry that has a body already, or is lost, stays so if the copy fails.
func (c *bodyCopier) addEntry(entry archive.Entry, pieces []object.Piece) error {
	if c.unreadableErr != nil {
		pieces = nil
	}
	var size int64
	for _, piece := range pieces {
		size += piece.Length
	}
	if size > archive.MaxBodySpanBytes {
		spans, readErr, err := c.copyLargeBody(pieces, size)
		if err = cmp.Or(err, c.setBody(&entry, spans, readErr)); err != nil {
			return err
		}
		pieces, size = nil, 0
	}
	if c.pendingBytes > 0 && c.pendingBytes+int(size) > c.options.BatchBytes || len(c.pending) == maxBatchEntryCount {
		if err := c.flushBatch(); err != nil {
			return err
		}
	}
	for _, piece := range pieces {
		c.reads = append(c.reads, extent.PieceRead{Piece: piece})
	}
	c.pending, c.pendingBytes = append(c.pending, pendingEntry{Entry: entry, pieceCount: len(pieces), size: int(size)}), c.pendingBytes+int(size)
	return c.keepPace(entryCost + pieceCost*int64(len(pieces)) + size)
}

// keepPace ships the pending entries and waits, if cost ends a step ahead of the schedule. So batches grow only while a shard is behind.
func (c *bodyCopier) keepPace(cost int64) error {
	if !c.pacer.addCost(cost) {
		return nil
	}
	err := c.flushBatch()
	if err == nil {
		c.pacer.waitForStep()
	}
	return err
}

// setBody gives entry the result of its copy. It returns readErr unless the shard can do without the copy, or has copies to keep.
func (c *bodyCopier) setBody(entry *archive.Entry, spans []archive.Span, readErr error) error {
	switch {
	case readErr == nil:
		entry.Body, entry.IsLost, c.hasCopies = spans, false, true
	case len(entry.Body) > 0 || entry.IsLost:
	case errors.Is(readErr, extent.ErrGone):
		entry.IsLost, c.lacksBodies = true, true
	case errors.Is(readErr, object.ErrDataLost):
		entry.IsLost = true
		c.hasLostBody.Store(true)
	default:
		err := fmt.Errorf("read the body of index key %q in bucket ID=%d: %w", entry.Key, entry.Bucket, readErr)
		if !c.hasCopies {
			return err
		}
		c.unreadableErr = cmp.Or(c.unreadableErr, err)
	}
	return nil
}

func (c *bodyCopier) copyLargeBody(pieces []object.Piece, size int64) (spans []archive.Span, readErr, err error) {
	body, readErr := c.Data.Open(pieces, 0, size)
	if readErr != nil {
		return nil, readErr, nil
	}
	defer body.Close()
	chunk := buffer.Allocate(archive.MaxBodySpanBytes)
	defer chunk.Release()
	for ; size > 0; size -= archive.MaxBodySpanBytes {
		payload := chunk.Bytes[:min(size, archive.MaxBodySpanBytes)]
		if _, readErr := io.ReadFull(body, payload); readErr != nil {
			return nil, readErr, nil
		}
		added, err := c.packs.AppendSpans(payload)
		if err = cmp.Or(err, c.round.ctx.Err(), c.keepPace(int64(len(payload)))); err != nil {
			return nil, nil, err
		}
		spans = append(spans, added...)
	}
	return spans, nil, nil
}

// readBodies fills remaining with the bodies of c.pending, in order, and sets the error of each that it cannot read.
func (c *bodyCopier) readBodies(remaining []byte) {
	for position := range c.reads {
		length := c.reads[position].Piece.Length
		c.reads[position].Destination, remaining = remaining[:length], remaining[length:]
	}
	c.Data.ReadPieces(c.reads)
	var incomplete []*pendingEntry
	reads := c.reads
	for position := range c.pending {
		entry := &c.pending[position]
		entry.reads, reads = reads[:entry.pieceCount], reads[entry.pieceCount:]
		if slices.ContainsFunc(entry.reads, func(read extent.PieceRead) bool { return !read.IsRead }) {
			incomplete = append(incomplete, entry)
		}
	}
	// Each further body on unreachable servers would cost another timeout.
	var unavailableErr atomic.Pointer[error]
	_ = sched.RunParallel(c.Endpoint.Runtime, len(incomplete), singleReadConcurrency, func(position int) error {
		entry := incomplete[position]
		if earlier := unavailableErr.Load(); earlier != nil {
			entry.err = *earlier
		} else if entry.err = c.readRemainingPieces(entry.reads); errors.Is(entry.err, object.ErrUnavailable) {
			unavailableErr.Store(&entry.err)
		}
		return nil
	})
}

func (c *bodyCopier) readRemainingPieces(reads []extent.PieceRead) error {
	for _, read := range reads {
		if read.IsRead {
			continue
		}
		body, err := c.Data.Open([]object.Piece{read.Piece}, 0, read.Piece.Length)
		if err != nil {
			return err
		}
		_, err = io.ReadFull(body, read.Destination)
		if err = cmp.Or(err, body.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (c *bodyCopier) flushBatch() error {
	if err := c.round.ctx.Err(); err != nil {
		return err
	}
	batch := buffer.Allocate(c.pendingBytes)
	defer batch.Release()
	c.readBodies(batch.Bytes)
	bodies, remaining := make([][]byte, 0, len(c.pending)), batch.Bytes
	for position := range c.pending {
		entry := &c.pending[position]
		if entry.err != nil {
			if err := c.setBody(&entry.Entry, nil, entry.err); err != nil {
				return err
			}
		} else if entry.pieceCount > 0 {
			bodies = append(bodies, remaining[:entry.size])
		}
		remaining = remaining[entry.size:]
	}
	spans, err := c.packs.AppendSpans(bodies...)
	for position := 0; position < len(c.pending) && err == nil; position++ {
		entry := &c.pending[position]
		if entry.pieceCount > 0 && entry.err == nil {
			entry.Body, entry.IsLost, spans, c.hasCopies = spans[:1:1], false, spans[1:], true
		}
		if err = c.run.AddEntry(&entry.Entry); position%entriesPerYield == entriesPerYield-1 {
			sched.YieldToRequests()
		}
	}
	c.pending, c.reads, c.pendingBytes = c.pending[:0], c.reads[:0], 0
	return err
}

func (c *bodyCopier) finishRun() ([]archive.Run, error) {
	if err := c.flushBatch(); err != nil {
		return nil, err
	}
	return c.run.Finish()
}
