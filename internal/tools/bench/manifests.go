package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"sync"

	"tenure/internal/tools/s3client"
)

const (
	manifestPrefix = "manifests/"
	// manifestHeaderSize covers a version's counter and nonce, from which the remaining bytes derive.
	manifestHeaderSize = 16
)

// ManifestSet counts the replaces of the manifests of one seed. Each replace increments a
// counter in the body, so the stored counter must equal the number that took effect.
type ManifestSet struct {
	Seed  uint64 `json:"seed"`
	Sizes Sizes  `json:"sizes"`
	// Workload selects the bucket.
	Workload string `json:"workload"`
	// The counts cover ReportCount of the run's ClientCount processes.
	ClientCount        int      `json:"client_count"`
	ReportCount        int      `json:"report_count"`
	AcknowledgedCounts []uint64 `json:"acknowledged_counts"`
	UnknownCounts      []uint64 `json:"unknown_counts"`
}

// manifestVersion is a stored version. An empty etag means that none is known.
type manifestVersion struct {
	counter uint64
	etag    string
}

// manifestSource derives the keys and bodies of manifests, which all processes of a run share.
type manifestSource struct {
	seed      uint64
	generator generator
	sizeTable sizeTable
}

func newManifestSource(seed uint64, sizes Sizes) manifestSource {
	return manifestSource{seed: seed, generator: newGenerator(), sizeTable: newSizeTable(sizes)}
}

func (s manifestSource) getKey(index uint64) string {
	return s.generator.formatKey(manifestPrefix, artifactID{seed: s.seed, number: index})
}

func (s manifestSource) fillBody(storage []byte, index, counter, nonce uint64) []byte {
	body := s.generator.fillBody(storage, max(manifestHeaderSize, s.sizeTable.selectSize(counter, nonce)), s.seed, index, counter, nonce, 0)
	binary.BigEndian.PutUint64(body, counter)
	binary.BigEndian.PutUint64(body[8:], nonce)
	return body
}

func getManifestCounter(body []byte) uint64 { return binary.BigEndian.Uint64(body) }

// parseVersion checks the response to a GET of a manifest byte for byte. scratch is reused.
func (s manifestSource) parseVersion(index uint64, response *s3client.Response, scratch *[]byte) (manifestVersion, error) {
	if response.Status != http.StatusOK || len(response.Body) < manifestHeaderSize {
		return manifestVersion{}, fmt.Errorf("GET of manifest %q returned status %d and %d bytes", s.getKey(index), response.Status, len(response.Body))
	}
	counter := getManifestCounter(response.Body)
	*scratch = s.fillBody(*scratch, index, counter, binary.BigEndian.Uint64(response.Body[8:]))
	// An opaque ETag cannot be computed from the body.
	if !bytes.Equal(*scratch, response.Body) || !isOpaqueETag(response.ETag) && response.ETag != computeETag(response.Body) {
		return manifestVersion{}, fmt.Errorf("GET of manifest %q returned a body or ETag %q that was never written", s.getKey(index), response.ETag)
	}
	return manifestVersion{counter: counter, etag: response.ETag}, nil
}

// checkCounter checks a stored counter after all writers have stopped.
func (s *ManifestSet) checkCounter(index, counter uint64, key string) error {
	acknowledgedCount, unknownCount := s.AcknowledgedCounts[index], s.UnknownCounts[index]
	if counter < acknowledgedCount || s.ReportCount == s.ClientCount && counter > acknowledgedCount+unknownCount {
		return fmt.Errorf("manifest %q has counter %d after %d acknowledged replaces and %d with unknown outcome", key, counter, acknowledgedCount, unknownCount)
	}
	return nil
}

// manifestTable is this process's knowledge of the manifests.
type manifestTable struct {
	manifestSource
	mutex sync.Mutex
	set   ManifestSet
	// latest holds the version with the highest counter that answers have proved to exist.
	latest []manifestVersion
}

func newManifestTable(options *Options) *manifestTable {
	return &manifestTable{
		manifestSource: newManifestSource(options.Seed, options.Sizes),
		latest:         make([]manifestVersion, options.KeyCount),
		set: ManifestSet{
			Seed: options.Seed, Sizes: options.Sizes, Workload: options.Workload, ClientCount: options.ClientCount, ReportCount: 1,
			AcknowledgedCounts: make([]uint64, options.KeyCount), UnknownCounts: make([]uint64, options.KeyCount),
		},
	}
}

// getSet must not be called while a replace is in flight.
func (t *manifestTable) getSet() ManifestSet { return t.set }

func (t *manifestTable) getMinimumCounter(index uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest[index].counter
}

// observeVersion records that version exists, and fails if its counter is known under another ETag.
func (t *manifestTable) observeVersion(index uint64, version manifestVersion) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch latest := &t.latest[index]; {
	case version.counter > latest.counter, version.counter == latest.counter && latest.etag == "":
		*latest = version
	case version.counter == latest.counter && version.etag != "" && version.etag != latest.etag:
		return fmt.Errorf("manifest %q has two versions with counter %d: ETags %q and %q", t.getKey(index), version.counter, latest.etag, version.etag)
	}
	return nil
}

func (t *manifestTable) incrementCount(counts []uint64, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts[index]++
}

// createManifest writes the version with counter 0, unless another process of the run has.
func (t *manifestTable) createManifest(w *worker, index uint64) {
	w.body = t.fillBody(w.body, index, 0, index)
	w.createSharedKey(t.getKey(index), w.body)
}

// createSharedKey creates a key that every process of the run tries to create.
func (w *worker) createSharedKey(key string, body []byte) {
	request := &s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: body}
	if !w.sendRequest(operationCreate, request) || w.response.Status == http.StatusPreconditionFailed && w.options.ClientCount > 1 {
		return
	}
	if err := w.checkPut(request); err != nil {
		w.finishRequest(fmt.Errorf("%w; seed %d must not have been used in this bucket", err, w.options.Seed))
	}
}

// readManifest returns the current version, or one with an empty etag after a failure or a wrong answer.
func (t *manifestTable) readManifest(w *worker, index uint64) manifestVersion {
	minimumCounter := t.getMinimumCounter(index)
	if !w.sendRequest(operationGet, &s3client.Request{Method: http.MethodGet, Key: t.getKey(index)}) {
		return manifestVersion{}
	}
	version, err := t.parseVersion(index, &w.response, &w.body)
	if err == nil && version.counter < minimumCounter {
		err = fmt.Errorf("stale GET of manifest %q: counter %d after %d", t.getKey(index), version.counter, minimumCounter)
	}
	if err == nil {
		err = t.observeVersion(index, version)
	}
	if !w.finishRequest(err) {
		return manifestVersion{}
	}
	return version
}

// updateManifest makes one attempt to increment a manifest's counter.
func (t *manifestTable) updateManifest(w *worker) {
	index, version := w.exclusiveIndex, w.exclusiveVersion
	if !w.options.ExclusiveWriters {
		index, version = w.selectZipf(uint64(len(t.latest))), manifestVersion{}
	}
	if version.etag == "" {
		if version = t.readManifest(w, index); version.etag == "" {
			return
		}
	}
	w.exclusiveVersion = t.replaceManifest(w, index, version)
}

// replaceManifest returns the new version, or one with an empty etag if the replace was not acknowledged.
func (t *manifestTable) replaceManifest(w *worker, index uint64, previous manifestVersion) manifestVersion {
	next := manifestVersion{counter: previous.counter + 1}
	w.body = t.fillBody(w.body, index, next.counter, w.random.Uint64())
	request := &s3client.Request{Method: http.MethodPut, Key: t.getKey(index), IfMatch: previous.etag, Body: w.body}
	minimumCounter := t.getMinimumCounter(index)
	if !w.sendRequest(operationReplace, request) {
		t.incrementCount(t.set.UnknownCounts, index)
		return next
	}
	if w.response.Status == http.StatusPreconditionFailed {
		// The refusal proves that a later version exists, so the next read exposes a false one.
		w.finishRequest(t.observeVersion(index, next))
		return next
	}
	err := w.checkPut(request)
	if err == nil {
		t.incrementCount(t.set.AcknowledgedCounts, index)
		next.etag = w.response.ETag
		err = t.observeVersion(index, next)
	}
	if err == nil && minimumCounter > previous.counter {
		err = fmt.Errorf("lost update of manifest %q: counter %d was replaced after %d existed", request.Key, previous.counter, minimumCounter)
	}
	w.finishRequest(err)
	return next
}

func (t *manifestTable) checkFinalVersion(w *worker, index uint64) {
	if version := t.readManifest(w, index); version.etag != "" {
		if err := t.set.checkCounter(index, version.counter, t.getKey(index)); err != nil {
			w.recorder.recordViolation(err)
		}
	}
}
