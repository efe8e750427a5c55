package extent

import (
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	// maxBatchBytes leaves room for one more small body in the largest append.
	maxBatchBytes = chunkPayloadBytes - smallBodyBytes
	// saturationRate is the rate of stable bodies per second at which batches are MaxBatchInterval apart.
	saturationRate = 20000
)

// batchedWrite is a small body that waits for its batch.
type batchedWrite struct {
	data    []byte
	scratch [1]byte
	done    sched.Signal
	// offset counts payload bytes from address, the first record of the batch.
	address record.Address
	offset  int
	err     error
}

// pendingBatch holds the bodies of one class that are not yet sent.
type pendingBatch struct {
	writes        []*batchedWrite
	size          int
	inFlightCount int
	// held is set while the batch waits for the end of the pacer's interval.
	held bool
}

// batcher packs small bodies into appends. At a low rate, a batch is sent by the
// write that finds the pipeline free, or by the reply that frees it. At a high
// rate, the batches of all classes are held until a common tick, and everything
// downstream receives their requests in bursts. See journal/pacing.md.
type batcher struct {
	client *Client

	mutex   sync.Mutex
	batches [classCount]pendingBatch
	pacer   sched.Pacer
	// stableCount excludes replaces, whose writers each wait for the previous one.
	stableCount uint64
	tickPending bool
}

func (b *batcher) addWrite(class clustermap.VolumeClass, write *batchedWrite) {
	b.mutex.Lock()
	batch := &b.batches[class]
	if class != clustermap.ClassVolatile {
		b.stableCount++
	}
	if len(batch.writes) == 0 {
		batch.held = b.tickPending || b.startTick()
	}
	write.offset = batch.size
	batch.writes = append(batch.writes, write)
	batch.size += len(write.data)
	b.sendAndUnlock(class)
}

// startTick requires b.mutex, and reports whether the pacer asks for a delay.
func (b *batcher) startTick() bool {
	runtime := b.client.runtime
	delay := b.pacer.GetDelay(runtime.Now(), b.stableCount)
	if b.tickPending = delay > 0; b.tickPending {
		runtime.Go(func() {
			runtime.Sleep(delay)
			b.releaseBatches()
		})
	}
	return b.tickPending
}

func (b *batcher) releaseBatches() {
	for class := range clustermap.VolumeClass(classCount) {
		b.mutex.Lock()
		if class == 0 {
			b.tickPending = false
		}
		b.batches[class].held = false
		b.sendAndUnlock(class)
	}
}

// sendAndUnlock sends the pending batch of class if the policy permits it. It releases b.mutex.
func (b *batcher) sendAndUnlock(class clustermap.VolumeClass) {
	batch, options := &b.batches[class], &b.client.options
	writes, size := batch.writes, batch.size
	pipelineFull := batch.inFlightCount >= options.PipelineDepth && size < options.TargetBatchBytes
	if size == 0 || size < maxBatchBytes && (batch.held || pipelineFull) {
		b.mutex.Unlock()
		return
	}
	batch.writes, batch.size = make([]*batchedWrite, 0, len(writes)), 0
	batch.inFlightCount++
	b.mutex.Unlock()

	records := allocateRecords(size)
	for _, write := range writes {
		record.PutPayload(records.Bytes, write.offset, write.data)
	}
	b.client.startUpload(&upload{class: class, records: records, done: func(address record.Address, err error) {
		for _, write := range writes {
			write.address, write.err = address, err
			write.done.Notify()
		}
		b.mutex.Lock()
		batch.inFlightCount--
		b.sendAndUnlock(class)
	}}, len(writes), size)
}

func allocateRecords(payloadBytes int) *buffer.Buffer {
	return buffer.Allocate(int(record.GetCount(int64(payloadBytes))) * record.Size)
}
