// Package md5batch computes the MD5 of several bodies at once.
//
// MD5 is one serial chain of operations, so one body leaves most of a core idle. Eight bodies
// share each vector instruction here. journal/body-hashing.md has the measurements.
package md5batch

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"
	"sync"
)

const (
	laneCount = 8
	// maxQueuedBytes limits the time of one batch to about 0.3 ms, and keeps its bodies in the processor's cache.
	maxQueuedBytes = 512 << 10
)

// initialState is that of RFC 1321.
var initialState = [4]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}

// Job is the hashing of one body. Its zero value is not queued.
type Job struct {
	data     []byte
	digest   [md5.Size]byte
	isQueued bool
}

// Queue delays each Job until some digest is needed, and then hashes all together.
// Its zero value is ready for concurrent use.
type Queue struct {
	mutex       sync.Mutex
	jobs        []*Job
	queuedBytes int

	// states holds word w of lane l at [w][l].
	states [4][laneCount]uint32
	// serial hashes the padding, and whatever has no other body to share a vector with.
	serial  hash.Hash
	encoded []byte
}

// AddJob queues the hashing of data, which must not change until GetDigest or CancelJob returns.
func (q *Queue) AddJob(job *Job, data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	job.data, job.isQueued = data, true
	q.jobs = append(q.jobs, job)
	if q.queuedBytes += len(data); q.queuedBytes >= maxQueuedBytes || !hasVectorUnit {
		q.hashJobs()
	}
}

// GetDigest returns the MD5 of the data of job.
func (q *Queue) GetDigest(job *Job) [md5.Size]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if job.isQueued {
		q.hashJobs()
	}
	return job.digest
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
	var lanes [laneCount]lane
	activeCount := 0
	for waiting := q.jobs; ; {
		for ; activeCount < laneCount && len(waiting) > 0; activeCount, waiting = activeCount+1, waiting[1:] {
			lanes[activeCount] = lane{job: waiting[0]}
			q.setState(activeCount, initialState)
		}
		if activeCount == 0 {
			break
		}
		isSerial := activeCount == 1 // One lane of a vector is slower than the serial code.
		if !isSerial {
			q.advanceLanes(lanes[:activeCount])
		}
		for index := activeCount - 1; index >= 0; index-- {
			if current := lanes[index]; isSerial || len(current.job.data)-current.offset < md5.BlockSize {
				q.finishJob(current, q.getState(index))
				activeCount--
				lanes[index] = lanes[activeCount]
				q.setState(index, q.getState(activeCount))
			}
		}
	}
	clear(q.jobs)
	q.jobs, q.queuedBytes = q.jobs[:0], 0
}

// advanceLanes hashes until one of lanes has less than a block left.
func (q *Queue) advanceLanes(lanes []lane) {
	length := len(lanes[0].job.data)
	for _, current := range lanes {
		length = min(length, len(current.job.data)-current.offset)
	}
	if length -= length % md5.BlockSize; length == 0 {
		return
	}
	var blocks [laneCount]*byte
	for index := range blocks {
		source := lanes[min(index, len(lanes)-1)] // An unused lane repeats the last one.
		blocks[index] = &source.job.data[source.offset]
	}
	hashBlocks(&q.states, &blocks, length)
	for index := range lanes {
		lanes[index].offset += length
	}
}

// finishJob continues state in crypto/md5, through the stable encoding of its digests.
func (q *Queue) finishJob(finished lane, state [4]uint32) {
	if q.serial == nil {
		q.serial = md5.New()
	}
	q.encoded = append(q.encoded[:0], "md5\x01"...)
	for _, word := range state {
		q.encoded = binary.BigEndian.AppendUint32(q.encoded, word)
	}
	q.encoded = binary.BigEndian.AppendUint64(append(q.encoded, make([]byte, md5.BlockSize)...), uint64(finished.offset))
	if err := q.serial.(encoding.BinaryUnmarshaler).UnmarshalBinary(q.encoded); err != nil {
		panic("md5batch: crypto/md5 refused a state: " + err.Error())
	}
	job := finished.job
	q.serial.Write(job.data[finished.offset:])
	q.serial.Sum(job.digest[:0])
	job.data, job.isQueued = nil, false
}

func (q *Queue) getState(index int) [4]uint32 {
	return [4]uint32{q.states[0][index], q.states[1][index], q.states[2][index], q.states[3][index]}
}

func (q *Queue) setState(index int, state [4]uint32) {
	for word, value := range state {
		q.states[word][index] = value
	}
}
