package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"tenure/internal/tools/s3client"
)

// cacheWriteRatio gives the cache workload ten lookups for each write.
const cacheWriteRatio = 1.0 / 11

// The operation names of a Report.
const (
	operationCreate   = "create"
	operationReplace  = "replace"
	operationPatch    = "patch"
	operationDelete   = "delete"
	operationGet      = "get"
	operationHead     = "head"
	operationMiss     = "miss"
	operationList     = "list"
	operationListNext = "list_next"
)

func isWrite(operation string) bool {
	return operation == operationCreate || operation == operationReplace || operation == operationPatch || operation == operationDelete
}

// worker holds the buffers of one operation at a time.
type worker struct {
	*run
	random *rand.Rand
	zipf   *rand.Zipf
	// scheduledTime is when the next request was due. Zero means when it is sent.
	scheduledTime time.Time
	// exclusiveIndex is the worker's manifest under Options.ExclusiveWriters, and exclusiveVersion its last version.
	exclusiveIndex   uint64
	exclusiveVersion manifestVersion
	body             []byte
	response         s3client.Response
	// sample describes the last request until finishRequest records it.
	sample sample
}

func newWorker(r *run) *worker {
	return &worker{run: r, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// selectZipf returns an index below count, which must be the same in every call.
func (w *worker) selectZipf(count uint64) uint64 {
	if w.zipf == nil {
		w.zipf = rand.NewZipf(w.random, w.options.ZipfExponent, 1, count-1)
	}
	return w.zipf.Uint64()
}

func (w *worker) runOperation() {
	switch workload := w.options.Workload; {
	case workload == WorkloadSteady && w.random.Float64() < w.options.ReadRatio && w.creator.nextNumber.Load() > 0:
		w.creator.lifetimes.lookUpKey(w)
	case workload == WorkloadManifests, w.options.hasPublishMix() && w.random.Float64() < w.options.ManifestRatio:
		w.manifests.updateManifest(w)
	case w.options.hasPublishMix(), workload == WorkloadCache && w.random.Float64() < cacheWriteRatio:
		w.creator.createNext(w)
	case workload == WorkloadPatches:
		w.patched.runOperation(w)
	case workload == WorkloadList:
		w.lister.listPages(w)
	case workload == WorkloadChurn:
		w.churn.mutateSlot(w)
	default:
		w.reader.lookUpKey(w)
	}
}

// sendRequest reports whether w.response is an answer about the key: 200, 204, 404 or 412. If so, the
// caller checks it and calls finishRequest. Otherwise the request is already recorded as throttled or failed.
func (w *worker) sendRequest(operation string, request *s3client.Request) bool {
	if request.EndpointIndex == 0 {
		request.EndpointIndex = w.client.SelectEndpoint(w.random.IntN(1<<30), w.random.IntN(1<<30))
	}
	w.sample = sample{operation: operation, scheduledTime: w.scheduledTime, sendTime: time.Now()}
	if w.scheduledTime.IsZero() {
		w.sample.scheduledTime = w.sample.sendTime
	}
	w.scheduledTime = time.Time{}
	client := w.client
	if strings.HasPrefix(request.Key, manifestPrefix) {
		client = w.manifestClient
	}
	err := client.Do(w.ctx, request, &w.response)
	w.sample.endTime = time.Now()
	w.sample.retryCount = w.response.AttemptCount - 1
	w.sample.byteCount = len(request.Body) + len(w.response.Body)
	w.sample.isAffected = w.options.IsAffectedKey != nil && w.options.IsAffectedKey(client.GetBucket(), request.Key)
	status := w.response.Status
	isRefusal := status == http.StatusNotFound || status == http.StatusPreconditionFailed
	switch {
	case err != nil:
	case status != http.StatusOK && status != http.StatusNoContent && !isRefusal:
		err = fmt.Errorf("%s %q: %w", request.Method, request.Key, w.response.GetError())
	case isRefusal && isWrite(operation) && w.sample.retryCount > 0 && w.options.IgnoresRequestIDs:
		err = fmt.Errorf("%s %q: a retry was refused with status %d, so the outcome is unknown", request.Method, request.Key, status)
	default:
		return true
	}
	w.sample.outcome = outcomeThrottled
	if !errors.Is(err, s3client.ErrThrottled) || w.options.RetryPolicy == s3client.RetryAlways || !w.recorder.isRecording.Load() {
		w.recorder.recordFailure(err)
		w.sample.outcome = outcomeFailed
	}
	w.recorder.recordSample(w.sample)
	return false
}

// finishRequest records the last request, as a wrong answer if violation is not nil. It reports whether the answer was right.
func (w *worker) finishRequest(violation error) bool {
	switch {
	case violation != nil:
		w.recorder.recordViolation(violation)
		w.sample.outcome = outcomeWrong
	case w.response.Status == http.StatusPreconditionFailed:
		w.sample.outcome = outcomeRefused
	}
	w.recorder.recordSample(w.sample)
	return violation == nil
}

// checkPut checks that the response acknowledges request with the right ETag.
func (w *worker) checkPut(request *s3client.Request) error {
	if w.response.Status != http.StatusOK {
		return fmt.Errorf("PUT of key %q returned status %d, although its precondition held", request.Key, w.response.Status)
	}
	bodyETag := computeETag(request.Body)
	if w.response.ETag != bodyETag && (request.IfMatch == "" || !isOpaqueETag(w.response.ETag)) {
		return fmt.Errorf("PUT of key %q returned ETag %q for a body with MD5 %s", request.Key, w.response.ETag, bodyETag)
	}
	return nil
}

// checkAbsent sends a lookup for a key that must not exist.
func (w *worker) checkAbsent(method, key string) {
	if !w.sendRequest(operationMiss, &s3client.Request{Method: method, Key: key}) {
		return
	}
	var violation error
	if w.response.Status != http.StatusNotFound {
		violation = fmt.Errorf("%s of absent key %q returned status %d", method, key, w.response.Status)
	}
	w.finishRequest(violation)
}
