package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	// attemptsPerTimeoutStep is the number of attempts after which Options.FailoverTimeout grows, so that a slow store still answers.
	attemptsPerTimeoutStep = 4

	// listPageSize is small, so that most listings have several pages.
	listPageSize = 16
)

// target is what a request does to one key, or the prefix of a listing.
type target struct {
	kind         history.Kind
	key, ifMatch string
}

// request is one operation, which may be sent many times. It is immutable once sent.
type request struct {
	// api is empty for reads.
	api history.API
	// targets has several elements only in DeleteObjects.
	targets []target
	// id is empty for reads, and for a store that ignores request IDs.
	id string
	// bodySeed determines the body of PutObject.
	bodySeed uint64
	// content is that of a copy's source or of an upload.
	content                      string
	sourceKey, checksumAlgorithm string
	uploadID, partETag           string
	// element is what a put or a patch adds to a document, and ifContent is the last element that a patch tests for.
	element, ifContent string
	creationTime       time.Time
}

func newRead(kind history.Kind, key string) *request {
	return &request{targets: []target{{kind: kind, key: key}}}
}

// isRetryable is false if a second attempt would be a second write of the same content.
func (r *request) isRetryable() bool { return r.id != "" || r.content == "" }

// sample is a request with all of its attempts.
type sample struct {
	start, end time.Duration
	outcome    history.Outcome
	isWrite    bool
	// failedAttemptCount omits the attempts that the client abandoned on purpose.
	failedAttemptCount int
}

// sendRequest records each attempt, and returns the last one's operation on the first target. It retries
// on successive endpoints until the outcome is definite, RequestTimeout has passed or ctx is cancelled.
func (v *Verifier) sendRequest(ctx context.Context, clientIndex, endpointIndex int, r *request) history.Operation {
	result := sample{start: time.Since(v.startTime), isWrite: r.api != ""}
	for attempt := 0; ; attempt++ {
		var timeout time.Duration
		failoverTimeout := v.options.FailoverTimeout * time.Duration(1+attempt/attemptsPerTimeoutStep)
		isAbandoned := attempt == 0 && r.id != "" && rand.Float64() < abandonRatio
		if isAbandoned {
			timeout = 1 + rand.N(maximumAbandonTime)
		} else if r.isRetryable() && rand.Float64() < shortTimeoutRatio {
			timeout = shortTimeout
		} else if r.isRetryable() {
			timeout = failoverTimeout
		}
		operations := make([]history.Operation, len(r.targets))
		for index, t := range r.targets {
			operations[index] = history.Operation{Client: clientIndex, Kind: t.kind, API: r.api, Key: t.key, RequestID: r.id, IfMatch: t.ifMatch, IfContent: r.ifContent, Outcome: history.OutcomeUnknown}
		}
		first := &operations[0]
		var err error
		if first.Kind == history.KindList {
			err = v.sendListing(ctx, first, endpointIndex+attempt, failoverTimeout)
		} else {
			err = v.sendAttempt(ctx, operations, r, endpointIndex+attempt, timeout)
		}
		for _, operation := range operations {
			v.recorder.Record(operation)
		}
		if errors.Is(err, s3client.ErrThrottled) {
			v.throttledCount.Add(1)
		}
		if err == nil {
			v.answerCount.Add(1)
		} else if !errors.Is(err, s3client.ErrNoAnswer) {
			v.recordFailure(fmt.Errorf("%s %s %q: %w", r.api, first.Kind, first.Key, err))
		} else if r.isRetryable() && first.End-result.start < v.options.RequestTimeout && ctx.Err() == nil {
			if !isAbandoned {
				result.failedAttemptCount++
				time.Sleep(retryDelay)
			}
			continue
		}
		result.end, result.outcome = first.End, first.Outcome
		v.mutex.Lock()
		v.samples = append(v.samples, result)
		v.mutex.Unlock()
		return *first
	}
}

// sendAttempt completes operations. An error that does not wrap s3client.ErrNoAnswer is an invalid response.
func (v *Verifier) sendAttempt(ctx context.Context, operations []history.Operation, r *request, endpointIndex int, timeout time.Duration) error {
	message, content := r.buildMessage(v.store.GetBucket())
	message.EndpointIndex, message.SingleAttempt, message.Timeout = endpointIndex, true, timeout
	var response s3client.Response
	start := time.Since(v.startTime)
	sendErr := v.store.Do(ctx, message, &response)
	end, err := time.Since(v.startTime), sendErr
	for index := range operations {
		operation := &operations[index]
		operation.Start, operation.End, operation.Content = start, end, content
		if r.api == history.APIPutObject {
			operation.Size = new(int64(len(message.Body)))
		}
		if sendErr == nil {
			err = errors.Join(err, parseResponse(&response, operation))
		}
	}
	return err
}

func (v *Verifier) sendListing(ctx context.Context, operation *history.Operation, endpointIndex int, timeout time.Duration) error {
	var entries []history.Entry
	input := s3client.ListInput{Prefix: operation.Key, MaximumKeyCount: listPageSize, EndpointIndex: endpointIndex, Timeout: timeout}
	operation.Start = time.Since(v.startTime)
	err := v.store.ListObjects(ctx, input, func(entry s3client.ListEntry) {
		entries = append(entries, history.Entry{Key: entry.Key, ETag: entry.ETag, Size: new(entry.Size)})
	})
	operation.End = time.Since(v.startTime)
	if err == nil {
		operation.Outcome, operation.Entries = history.OutcomeSuccess, entries
	}
	return err
}
