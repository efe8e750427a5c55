package archiverestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// Bodies of up to smallBodyBytes are read many at a time. A larger one is a stream.
	smallBodyBytes = 256 << 10
	// fileReadConcurrency limits the files that one batch reads at once. After many rounds, neighboring keys are in different packs.
	fileReadConcurrency = 8
	// retryTimeout is how long a restore waits for a cluster that makes no progress.
	retryTimeout = 2 * time.Minute
)

var retryBackoff = sched.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: 2 * time.Second}

// readBodies returns the bytes of each of bodies.
func readBodies(source store.Store, bodies [][]archive.Span) ([][]byte, error) {
	var spans []archive.Span
	for _, body := range bodies {
		spans = append(spans, body...)
	}
	payloads, indexesByFile := make([][]byte, len(spans)), map[archive.FileID][]int{}
	for index, span := range spans {
		indexesByFile[span.File] = append(indexesByFile[span.File], index)
	}
	var group errgroup.Group
	group.SetLimit(fileReadConcurrency)
	for _, indexes := range indexesByFile {
		group.Go(func() error { return readFileSpans(source, spans, indexes, payloads) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	contents := make([][]byte, len(bodies))
	for index, body := range bodies {
		if len(body) == 1 {
			contents[index] = payloads[0]
		} else {
			contents[index] = bytes.Join(payloads[:len(body)], nil)
		}
		payloads = payloads[len(body):]
	}
	return contents, nil
}

// readFileSpans sets the elements of payloads at indexes, whose spans are in one file.
func readFileSpans(source store.Store, spans []archive.Span, indexes []int, payloads [][]byte) error {
	selected := make([]archive.Span, len(indexes))
	start, end, usedBytes := spans[indexes[0]].Offset, int64(0), int64(0)
	for position, index := range indexes {
		span := spans[index]
		selected[position], start, end, usedBytes = span, min(start, span.Offset), max(end, span.GetEnd()), usedBytes+span.GetEnd()-span.Offset
	}
	results, err := archive.ReadSpans(source, selected)
	for position, payload := range results {
		if 2*usedBytes < end-start { // The payload would keep the bytes between the spans in memory.
			payload = bytes.Clone(payload)
		}
		payloads[indexes[position]] = payload
	}
	return err
}

// openRange returns length bytes from offset of the body that spans hold. Reads fail once ctx is canceled.
func openRange(ctx context.Context, source store.Store, spans []archive.Span, offset, length int64) (io.Reader, error) {
	for len(spans) > 0 && offset >= spans[0].Length {
		spans, offset = spans[1:], offset-spans[0].Length
	}
	reader := cancelableReader{ctx, archive.OpenBody(source, spans)}
	_, err := io.CopyN(io.Discard, reader, offset)
	return io.LimitReader(reader, length), err
}

type cancelableReader struct {
	ctx    context.Context
	source io.Reader
}

func (r cancelableReader) Read(destination []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(destination)
}

// checkBodySize returns archive.ErrDamaged unless the spans of entry have size bytes.
func checkBodySize(entry *archive.Entry, size int64) error {
	var spanBytes int64
	for _, span := range entry.Body {
		spanBytes += span.Length
	}
	if spanBytes != size {
		return fmt.Errorf("%w: the entry %q has size=%d, and a body of %d bytes", archive.ErrDamaged, entry.Key, size, spanBytes)
	}
	return nil
}

// isTemporary reports whether a cluster may accept a request that has failed with err.
func isTemporary(err error) bool {
	return errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrOverloaded) || errors.Is(err, rpc.ErrOverloaded)
}

func isAnyError(error) bool { return true }

// startPeriodically calls task after each interval. stop returns once no call is in progress.
func startPeriodically(interval time.Duration, task func()) (stop func()) {
	var calls sync.WaitGroup
	done := make(chan struct{})
	calls.Go(func() {
		for ticks := time.Tick(interval); ; task() {
			select {
			case <-ticks:
			case <-done:
				return
			}
		}
	})
	return func() {
		close(done)
		calls.Wait()
	}
}

// retryWhile repeats attempt while isRetryable accepts its error, for up to retryTimeout after the first failure.
func retryWhile(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	var failedAt time.Time
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		err := attempt()
		if failureCount == 0 {
			failedAt = time.Now()
		}
		if err == nil || !isRetryable(err) || time.Since(failedAt) > retryTimeout {
			return err
		}
		time.Sleep(retryBackoff.GetDelay(failureCount))
	}
	return ctx.Err()
}
