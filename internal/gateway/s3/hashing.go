package s3

import (
	"hash"
	"runtime"
	"slices"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/hashbatch"
	"tenure/internal/platform/sched"
)

const (
	// hashBlockBytes takes MD5 about a millisecond, which is long beside waking a thread.
	hashBlockBytes = 512 << 10
	// bytesPerYield takes MD5 about 100 µs.
	bytesPerYield = 64 << 10
	// minPipelinedBytes is the size from which a body's MD5 overlaps its transfer.
	minPipelinedBytes = 4 * hashBlockBytes
)

// hashQueues hashes the small bodies of one event loop together, once they have been stored.
type hashQueues struct{ md5, sha256 *hashbatch.Queue }

// hashPipeline hashes one block of a large body in a goroutine while the event loop receives the next. MD5 is
// serial, and the largest cost of an upload, so it would otherwise add to the upload's time. See journal/body-hashing.md.
type hashPipeline struct {
	server *Server
	hash   hash.Hash
	// filling receives bytes. hashing belongs to the goroutine while isRunning.
	filling, hashing *buffer.Buffer
	isRunning        bool
	done             sched.Signal
}

// startPipeline returns nil if the server has a pipeline for each of its processors, which also bounds their memory.
func (s *Server) startPipeline(target hash.Hash) *hashPipeline {
	if s.pipelineCount.Add(1) > int64(runtime.GOMAXPROCS(0)) {
		s.pipelineCount.Add(-1)
		return nil
	}
	p := &hashPipeline{server: s, hash: target, filling: buffer.Allocate(hashBlockBytes), hashing: buffer.Allocate(hashBlockBytes), done: s.loops.NewSignal()}
	p.filling.Bytes = p.filling.Bytes[:0]
	return p
}

func (p *hashPipeline) addBytes(data []byte) {
	for len(data) > 0 {
		count := min(len(data), hashBlockBytes-len(p.filling.Bytes))
		if p.filling.Bytes, data = append(p.filling.Bytes, data[:count]...), data[count:]; len(p.filling.Bytes) == hashBlockBytes {
			p.startBlock()
		}
	}
}

// startBlock hashes on the loop if the goroutine would have to wait for a processor.
func (p *hashPipeline) startBlock() {
	p.waitForBlock()
	block := p.filling
	p.filling, p.hashing = p.hashing, block
	p.filling.Bytes = p.filling.Bytes[:0]
	if p.isRunning = p.server.hashingCount.Add(1) <= int64(eventloop.CountFreeProcessors()); !p.isRunning {
		p.server.hashingCount.Add(-1)
		p.hash.Write(block.Bytes)
		return
	}
	p.server.loops.Go(func() {
		for part := range slices.Chunk(block.Bytes, bytesPerYield) {
			p.hash.Write(part)
			sched.YieldToRequests()
		}
		p.server.hashingCount.Add(-1)
		p.done.Notify()
	})
}

func (p *hashPipeline) waitForBlock() {
	if p.isRunning {
		p.done.Wait(sched.Forever)
		p.isRunning = false
	}
}

func (p *payload) startPipeline() {
	p.startStreaming()
	p.pipeline = p.request.server.startPipeline(p.md5Hash)
}

// stopHashing returns once nothing else reads the body.
func (p *payload) stopHashing() {
	if p.finishPipeline(); p.md5Queue != nil {
		p.md5Queue.CancelJob(&p.md5Job)
	}
	if p.sha256Queue != nil {
		p.sha256Queue.CancelJob(&p.sha256Job)
	}
}

// finishPipeline returns once md5Hash has every byte that was read. It does nothing without a pipeline.
func (p *payload) finishPipeline() {
	if pipeline := p.pipeline; pipeline != nil {
		p.pipeline = nil
		pipeline.waitForBlock()
		pipeline.hash.Write(pipeline.filling.Bytes)
		pipeline.filling.Release()
		pipeline.hashing.Release()
		pipeline.server.pipelineCount.Add(-1)
	}
}
