// Package hashbatch computes the MD5 or the SHA-256 of several bodies at once.
//
// Each hash is one serial chain of operations, so one body leaves most of a core idle. Up to eight bodies
// share each vector instruction here. journal/body-hashing.md has the measurements.
package hashbatch

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"
	"sync"
)

const (
	maxLaneCount, maxWordCount = 8, 8
	blockSize                  = 64
	// maxQueuedBytes limits the time of one batch to about 0.3 ms, and keeps its bodies in the processor's cache.
	maxQueuedBytes = 512 << 10
)

// laneStates holds word w of lane l at [w][l].
type laneStates = [maxWordCount][maxLaneCount]uint32

// kernel advances the first laneCount lanes. It is faster than the standard library from minLaneCount bodies on. Its zero value has no lanes.
type kernel struct {
	laneCount, minLaneCount int
	// hashBlocks adds length bytes from each of blocks to its lane of states. length is a positive multiple of blockSize.
	hashBlocks func(states *laneStates, blocks *[maxLaneCount]*byte, length int)
}

// Algorithm is a hash function.
type Algorithm struct {
	kernel
	newHash      func() hash.Hash
	initialState []uint32
	// magic begins the stable encoding of the standard library's state.
	magic string
}

// The algorithms, with the initial states of RFC 1321 and FIPS 180-4.
var (
	MD5    = &Algorithm{kernel: listMD5Kernels()[0], newHash: md5.New, magic: "md5\x01", initialState: []uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}}
	SHA256 = &Algorithm{
		kernel: listSHA256Kernels()[0], newHash: sha256.New, magic: "sha\x03",
		initialState: []uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19},
	}
)

// Job is the hashing of one body. Its zero value is not queued.
type Job struct {
	data     []byte
	digest   [sha256.Size]byte
	isQueued bool
}

// Queue delays each Job until some digest is needed, and then hashes all together. It is safe for concurrent use.
type Queue struct {
	algorithm   *Algorithm
	mutex       sync.Mutex
	jobs        []*Job
	queuedBytes int

	states laneStates
	blocks [maxLaneCount]*byte
	// serial hashes the padding, and whatever has too few other bodies to share a vector with.
	serial  hash.Hash
	encoded []byte
}

// NewQueue returns an empty Queue.
func NewQueue(algorithm *Algorithm) *Queue {
	return &Queue{algorithm: algorithm, serial: algorithm.newHash()}
}

// AddJob queues the hashing of data, which must not change until GetDigest or CancelJob returns.
func (q *Queue) AddJob(job *Job, data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	job.data, job.isQueued = data, true
	q.jobs = append(q.jobs, job)
	if q.queuedBytes += len(data); q.queuedBytes >= maxQueuedBytes || q.algorithm.laneCount == 0 {
		q.hashJobs()
	}
}

// GetDigest returns the hash of the data of job, in memory of job.
func (q *Queue) GetDigest(job *Job) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if job.isQueued {
		q.hashJobs()
	}
	return job.digest[:4*len(q.algorithm.initialState)]
}

// CancelJob removes job, if it is queued.
func (q *Queue) CancelJob(job *Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if job.isQueued {
		q.jobs = slices.DeleteFunc(q.jobs, func(queued *Job) bool { return queued == job })
		q.queuedBytes -= len(job.data)
		*job = Job{}
	}
}

// lane is a Job whose first offset bytes are in Queue.states.
type lane struct {
	job    *Job
	offset int
}

// hashJobs starts with the longest bodies, so that the others fill the remaining lanes meanwhile.
func (q *Queue) hashJobs() {
	slices.SortFunc(q.jobs, func(left, right *Job) int { return len(right.data) - len(left.data) })
	var lanes [maxLaneCount]lane
	algorithm, activeCount := q.algorithm, 0
	for waiting := q.jobs; ; {
		for ; activeCount < max(algorithm.laneCount, 1) && len(waiting) > 0; activeCount, waiting = activeCount+1, waiting[1:] {
			lanes[activeCount] = lane{job: waiting[0]}
			for word, value := range algorithm.initialState {
				q.states[word][activeCount] = value
			}
		}
		if activeCount == 0 {
			break
		}
		isSerial := activeCount < max(algorithm.minLaneCount, 2)
		if !isSerial {
			q.advanceLanes(lanes[:activeCount])
		}
		for index := activeCount - 1; index >= 0; index-- {
			if current := lanes[index]; isSerial || len(current.job.data)-current.offset < blockSize {
				q.finishJob(current, index)
				activeCount--
				lanes[index] = lanes[activeCount]
				for word := range algorithm.initialState {
					q.states[word][index] = q.states[word][activeCount]
				}
			}
		}
	}
	clear(q.jobs)
	q.jobs, q.queuedBytes, q.blocks = q.jobs[:0], 0, [maxLaneCount]*byte{}
}

// advanceLanes hashes until one of lanes has less than a block left.
func (q *Queue) advanceLanes(lanes []lane) {
	length := len(lanes[0].job.data)
	for _, current := range lanes {
		length = min(length, len(current.job.data)-current.offset)
	}
	if length -= length % blockSize; length == 0 {
		return
	}
	for index := range q.blocks {
		source := lanes[min(index, len(lanes)-1)] // An unused lane repeats the last one.
		q.blocks[index] = &source.job.data[source.offset]
	}
	q.algorithm.hashBlocks(&q.states, &q.blocks, length)
	for index := range lanes {
		lanes[index].offset += length
	}
}

// finishJob continues the state of the lane with index in the standard library.
func (q *Queue) finishJob(finished lane, index int) {
	q.encoded = append(q.encoded[:0], q.algorithm.magic...)
	for word := range q.algorithm.initialState {
		q.encoded = binary.BigEndian.AppendUint32(q.encoded, q.states[word][index])
	}
	q.encoded = binary.BigEndian.AppendUint64(append(q.encoded, make([]byte, blockSize)...), uint64(finished.offset))
	if err := q.serial.(encoding.BinaryUnmarshaler).UnmarshalBinary(q.encoded); err != nil {
		panic("hashbatch: the standard library refused a state: " + err.Error())
	}
	job := finished.job
	q.serial.Write(job.data[finished.offset:])
	q.serial.Sum(job.digest[:0])
	job.data, job.isQueued = nil, false
}
