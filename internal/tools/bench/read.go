package bench

import (
	"net/http"
	"sync/atomic"

	"tenure/internal/tools/s3client"
)

const (
	// recentReadRatio is the share of the cache workload's hits that read one of the latest writes.
	recentReadRatio = 0.2
	// cachedETagCount is the number of hottest keys whose verified ETags are kept, to avoid hashing each read.
	cachedETagCount = 1 << 20
)

// reader looks up the artifacts that existed before the load started. Key number 0 is the hottest.
type reader struct {
	source *artifactSource
	etags  []atomic.Pointer[string]
}

func newReader(set ArtifactSet) *reader {
	return &reader{source: newArtifactSource(set), etags: make([]atomic.Pointer[string], min(set.KeyCount, cachedETagCount))}
}

func (r *reader) lookUpKey(w *worker) {
	method := http.MethodGet
	if w.random.Float64() < w.options.HeadRatio {
		method = http.MethodHead
	}
	if w.random.Float64() < w.options.MissRatio {
		w.checkAbsent(method, r.source.getKey(missingNumberBase+w.random.Uint64N(missingNumberBase)))
		return
	}
	if w.options.Workload == WorkloadCache && w.random.Float64() < recentReadRatio {
		if recent := w.creator.recent[w.random.IntN(recentArtifactCount)].Load(); recent != nil {
			w.readArtifact(method, w.creator.source, *recent)
			return
		}
	}
	artifact := knownArtifact{number: w.selectZipf(r.source.KeyCount)}
	for !r.source.isAcknowledged(artifact.number) {
		artifact.number = (artifact.number + 1) % r.source.KeyCount
	}
	if artifact.number >= uint64(len(r.etags)) {
		w.readArtifact(method, r.source, artifact)
	} else if etag := r.etags[artifact.number].Load(); etag != nil {
		artifact.etag = *etag
		w.readArtifact(method, r.source, artifact)
	} else if w.readArtifact(method, r.source, artifact) {
		r.etags[artifact.number].Store(new(w.response.ETag))
	}
}

// readArtifact reads an acknowledged artifact, whose etag may be empty, and reports whether the answer was right.
func (w *worker) readArtifact(method string, source *artifactSource, artifact knownArtifact) bool {
	operation := operationGet
	if method == http.MethodHead {
		operation = operationHead
	}
	return w.sendRequest(operation, &s3client.Request{Method: method, Key: source.getKey(artifact.number)}) &&
		w.finishRequest(source.checkRead(method, artifact.number, &w.response, artifact.etag, &w.body))
}
