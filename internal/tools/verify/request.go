package verify

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
)

const (
	// retryDelay separates the attempts of a request. It is far below history.Options.MaxRetryDelay.
	retryDelay = 20 * time.Millisecond
	// abandonRatio is the share of writes whose first attempt is abandoned within maximumAbandonTime,
	// as if its reply were lost. The retry then races with the original.
	abandonRatio       = 0.05
	maximumAbandonTime = 4 * time.Millisecond
	// shortTimeoutRatio is the share of attempts that end after shortTimeout, so that some are retried during a takeover.
	shortTimeoutRatio = 0.25
	shortTimeout      = 700 * time.Millisecond

	minimumBodySize = 16
	smallBodySize   = 8 << 10
	largeBodySize   = 5 << 20
	largeBodyRatio  = 0.0005
	// listPageSize is small, so that most listings have several pages.
	listPageSize = 16
)

// request is one operation, which may be sent many times. It is immutable once sent.
type request struct {
	kind    history.Kind
	key     string
	ifMatch string
	// id is empty for reads, and for a store that ignores request IDs.
	id string
	// bodySeed determines a put's body.
	bodySeed     uint64
	creationTime time.Time
}

// sample is a request with all of its attempts.
type sample struct {
	start, end time.Duration
	outcome    history.Outcome
	isWrite    bool
	// failedAttemptCount omits the attempts that the client abandoned on purpose.
	failedAttemptCount int
}

func generateBody(seed uint64) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	random, sizeLimit := rand.New(source), smallBodySize
	if random.Float64() < largeBodyRatio {
		sizeLimit = largeBodySize
	}
	body := make([]byte, minimumBodySize+random.IntN(sizeLimit))
	_, _ = source.Read(body)
	return body
}

func computeContent(body []byte) string {
	digest := md5.Sum(body)
	return hex.EncodeToString(digest[:])
}

// sendRequest records each attempt, and returns the last. It retries on successive endpoints
// until the outcome is definite, RequestTimeout has passed or ctx is cancelled.
func (v *Verifier) sendRequest(ctx context.Context, clientIndex, endpointIndex int, r *request) history.Operation {
	result := sample{start: time.Since(v.startTime), isWrite: r.kind.IsWrite()}
	for attempt := 0; ; attempt++ {
		var timeout time.Duration
		isAbandoned := attempt == 0 && r.id != "" && rand.Float64() < abandonRatio
		if isAbandoned {
			timeout = 1 + rand.N(maximumAbandonTime)
		} else if rand.Float64() < shortTimeoutRatio {
			timeout = shortTimeout
		}
		operation := history.Operation{Client: clientIndex, Kind: r.kind, Key: r.key, RequestID: r.id, IfMatch: r.ifMatch, Outcome: history.OutcomeUnknown}
		var err error
		if r.kind == history.KindList {
			err = v.sendListing(ctx, &operation, endpointIndex+attempt)
		} else {
			err = v.sendAttempt(ctx, &operation, r, endpointIndex+attempt, timeout)
		}
		v.recorder.Record(operation)
		if err == nil {
			v.answerCount.Add(1)
		} else if !errors.Is(err, s3client.ErrNoAnswer) {
			v.recordFailure(fmt.Errorf("%s %q: %w", r.kind, r.key, err))
		} else if operation.End-result.start < v.options.RequestTimeout && ctx.Err() == nil {
			if !isAbandoned {
				result.failedAttemptCount++
				time.Sleep(retryDelay)
			}
			continue
		}
		result.end, result.outcome = operation.End, operation.Outcome
		v.mutex.Lock()
		v.samples = append(v.samples, result)
		v.mutex.Unlock()
		return operation
	}
}

// sendAttempt completes operation. An error that does not wrap s3client.ErrNoAnswer is an invalid response.
func (v *Verifier) sendAttempt(ctx context.Context, operation *history.Operation, r *request, endpointIndex int, timeout time.Duration) error {
	message := &s3client.Request{
		Key: r.key, IfAbsent: r.kind == history.KindPutIfAbsent, IfMatch: r.ifMatch, ID: r.id,
		EndpointIndex: endpointIndex, SingleAttempt: true, Timeout: timeout,
	}
	switch r.kind {
	case history.KindGet:
		message.Method = http.MethodGet
	case history.KindHead:
		message.Method = http.MethodHead
	case history.KindDelete, history.KindDeleteIfMatch:
		message.Method = http.MethodDelete
	default:
		seed := r.bodySeed
		if r.id == "" {
			// Without a request ID, each attempt is a separate write and needs content of its own.
			seed = rand.Uint64()
		}
		message.Method, message.Body = http.MethodPut, generateBody(seed)
		operation.Content = computeContent(message.Body)
	}
	var response s3client.Response
	operation.Start = time.Since(v.startTime)
	err := v.store.Do(ctx, message, &response)
	operation.End = time.Since(v.startTime)
	switch {
	case err != nil:
		return err
	case response.Status == http.StatusNotFound:
		operation.Outcome = history.OutcomeNotFound
	case response.Status == http.StatusPreconditionFailed:
		operation.Outcome = history.OutcomePreconditionFailed
	case response.Status == http.StatusNoContent && message.Method == http.MethodDelete:
		operation.Outcome = history.OutcomeSuccess
	case response.Status == http.StatusOK && message.Method != http.MethodDelete:
		operation.Outcome, operation.ETag = history.OutcomeSuccess, response.ETag
		if r.kind == history.KindGet {
			operation.Content = computeContent(response.Body)
		}
	default:
		return response.GetError()
	}
	return nil
}

func (v *Verifier) sendListing(ctx context.Context, operation *history.Operation, endpointIndex int) error {
	var entries []history.Entry
	input := s3client.ListInput{Prefix: operation.Key, MaximumKeyCount: listPageSize, EndpointIndex: endpointIndex}
	operation.Start = time.Since(v.startTime)
	err := v.store.ListObjects(ctx, input, func(entry s3client.ListEntry) {
		entries = append(entries, history.Entry{Key: entry.Key, ETag: entry.ETag})
	})
	operation.End = time.Since(v.startTime)
	if err == nil {
		operation.Outcome, operation.Entries = history.OutcomeSuccess, entries
	}
	return err
}
