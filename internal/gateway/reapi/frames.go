package reapi

import (
	"sync"

	"google.golang.org/grpc/mem"
)

const (
	// maxFrameBytes is the payload of a full DATA frame.
	maxFrameBytes = 16 << 10
	// frameEntryBytes covers the references to a frame in the transport's queue, in a read and in a stream.
	frameEntryBytes = 192
)

// estimateFrameMemory returns what the transport holds for a DATA frame whose payload, with its padding, has length bytes.
func estimateFrameMemory(length int) int {
	switch {
	case mem.IsBelowBufferPoolingThreshold(length):
		return frameEntryBytes + length + length/8
	case length <= maxFrameBytes/4:
		return frameEntryBytes + maxFrameBytes/4
	}
	return frameEntryBytes + maxFrameBytes
}

// framePool is the transport's mem.BufferPool. Unlike the default, it does not clear the buffer of a large frame, which the socket fills at once.
type framePool struct{ frames sync.Pool }

func (p *framePool) Get(length int) *[]byte {
	if length <= maxFrameBytes/4 || length > maxFrameBytes {
		return mem.DefaultBufferPool().Get(length)
	}
	frame, _ := p.frames.Get().(*[]byte)
	if frame == nil {
		frame = new(make([]byte, maxFrameBytes))
	}
	*frame = (*frame)[:length]
	return frame
}

func (p *framePool) Put(frame *[]byte) {
	if cap(*frame) == maxFrameBytes {
		p.frames.Put(frame)
	} else {
		mem.DefaultBufferPool().Put(frame)
	}
}
