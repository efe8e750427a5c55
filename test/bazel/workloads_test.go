package bazel_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"

	"tenure/internal/gateway/reapi/reapitest"
)

const (
	// A batch has batchCount blobs, unless they exceed the size that Tenure advertises.
	batchCount, batchBytes = 100, 3 << 20
	findCount              = 500
	maxBlobBytes           = 10_000_000
)

// sizeShares is the share of blobs up to each power of ten from 100 bytes, in BuildBuddy's histogram of 101,472 blobs. The mean is 41 KB.
var sizeShares = []float64{0.33, 0.66, 0.86, 0.962, 0.994, 1}

// getCorpus returns the bytes of which each blob is a part.
var getCorpus = sync.OnceValue(func() []byte { return reapitest.GenerateBlob(4 * maxBlobBytes) })

// worker is one sequence of calls. It keeps the digests that it has stored, for the later workloads.
type worker struct {
	*reapitest.Client
	random *rand.Rand
	// arena holds the blobs of the current call.
	arena                     []byte
	realDigests, smallDigests []*remote.Digest
	// foundCount is the number of smallDigests that findStoredOnce has asked for.
	foundCount int
}

// workload is one kind of call. run makes one, checks its answer, and returns the number and the bytes of its blobs, or io.EOF.
type workload struct {
	name string
	run  func(*worker) (blobCount int, byteCount int64, err error)
}

// workloads has each read after the uploads of its blobs.
var workloads = []workload{
	{"batch-upload", func(w *worker) (int, int64, error) { return w.uploadBatch(w.drawSize, &w.realDigests) }},
	{"batch-upload-1KiB", func(w *worker) (int, int64, error) {
		return w.uploadBatch(func() int { return 1 << 10 }, &w.smallDigests)
	}},
	{"single-upload", (*worker).uploadSingle},
	{"single-read", (*worker).readSingle},
	{"batch-read", (*worker).readBatch},
	{"find-new", func(w *worker) (int, int64, error) { return w.findMissing(nil) }},
	{"find-stored-once", (*worker).findStoredOnce},
	{"find-stored-again", (*worker).findStoredAgain},
}

// drawSize is log-uniform within each range of sizeShares.
func (w *worker) drawSize() int {
	index, _ := slices.BinarySearch(sizeShares, w.random.Float64())
	return max(16, int(math.Pow(10, float64(index)+1+w.random.Float64())))
}

// generateBlob returns a blob that no cache has.
func (w *worker) generateBlob(size int) []byte {
	corpus, start := getCorpus(), len(w.arena)
	w.arena = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.arena, rand.Uint64()), rand.Uint64())
	w.arena = append(w.arena, corpus[w.random.IntN(len(corpus)-size):][:size-16]...)
	return w.arena[start:]
}

// uploadBatch sends batchCount blobs as a client does: in as few batches as fit, and through ByteStream if one alone does not.
func (w *worker) uploadBatch(drawSize func() int, stored *[]*remote.Digest) (blobCount int, byteCount int64, err error) {
	var entries []*batchEntry
	entryBytes := 0
	sendEntries := func() {
		results, callErr := w.UpdateEntries(entries...)
		if callErr != nil || len(results) != len(entries) || slices.Max(results) != codes.OK {
			err = fmt.Errorf("upload a batch: results=%v: %w", results, callErr)
		}
		entries, entryBytes = nil, 0
	}
	for w.arena = w.arena[:0]; blobCount < batchCount && err == nil; blobCount++ {
		data := w.generateBlob(drawSize())
		digest := reapitest.ComputeDigest(data)
		if *stored, byteCount = append(*stored, digest), byteCount+digest.GetSizeBytes(); len(data) > batchBytes {
			_, err = w.WriteResource(w.FormatWriteName(plainKind, digest), data)
			continue
		} else if entryBytes+len(data) > batchBytes {
			sendEntries()
		}
		entries, entryBytes = append(entries, &batchEntry{Digest: digest, Data: data}), entryBytes+len(data)
	}
	if err == nil {
		sendEntries()
	}
	return blobCount, byteCount, err
}

func (w *worker) uploadSingle() (blobCount int, byteCount int64, err error) {
	w.arena = w.arena[:0]
	data := w.generateBlob(w.drawSize())
	digest := reapitest.ComputeDigest(data)
	w.realDigests = append(w.realDigests, digest)
	_, err = w.WriteResource(w.FormatWriteName(plainKind, digest), data)
	return 1, digest.GetSizeBytes(), err
}

func checkBlob(digest *remote.Digest, data []byte) error {
	if actual := reapitest.ComputeDigest(data); actual.GetHash() != digest.GetHash() {
		return fmt.Errorf("read %v, expected %v", actual, digest)
	}
	return nil
}

func (w *worker) drawDigest(digests []*remote.Digest) *remote.Digest {
	return digests[w.random.IntN(len(digests))]
}

func (w *worker) readSingle() (blobCount int, byteCount int64, err error) {
	digest := w.drawDigest(w.realDigests)
	data, err := w.ReadBlob(digest)
	if err == nil {
		err = checkBlob(digest, data)
	}
	return 1, digest.GetSizeBytes(), err
}

// readBatch skips the blobs that do not fit.
func (w *worker) readBatch() (blobCount int, byteCount int64, err error) {
	var digests []*remote.Digest
	for range batchCount {
		if digest := w.drawDigest(w.realDigests); byteCount+digest.GetSizeBytes() <= batchBytes {
			digests, byteCount = append(digests, digest), byteCount+digest.GetSizeBytes()
		}
	}
	responses, err := w.ReadBatch(digests)
	for index := 0; err == nil && index < len(digests); index++ {
		err = checkBlob(digests[index], responses[index].GetData())
	}
	return len(digests), byteCount, err
}

// findStoredOnce asks for each blob for the first time, so no owner has its index entry in a cache.
func (w *worker) findStoredOnce() (blobCount int, byteCount int64, err error) {
	digests := w.smallDigests[w.foundCount:min(w.foundCount+findCount, len(w.smallDigests))]
	if w.foundCount += len(digests); len(digests) == 0 {
		return 0, 0, io.EOF
	}
	return w.findMissing(digests)
}

func (w *worker) findStoredAgain() (blobCount int, byteCount int64, err error) {
	count := min(findCount, w.foundCount)
	return w.findMissing(w.smallDigests[w.random.IntN(w.foundCount-count+1):][:count])
}

// findMissing asks for stored, or for new blobs if that is nil.
func (w *worker) findMissing(stored []*remote.Digest) (blobCount int, byteCount int64, err error) {
	digests := stored
	for stored == nil && len(digests) < findCount {
		w.arena = w.arena[:0]
		digests = append(digests, reapitest.ComputeDigest(w.generateBlob(16)))
	}
	missing, err := w.FindMissing(digests...)
	if err == nil && len(missing) != len(digests)-len(stored) {
		err = fmt.Errorf("%d blobs are missing, expected %d", len(missing), len(digests)-len(stored))
	}
	return len(digests), 0, err
}
