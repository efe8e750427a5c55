package reapi

import (
	"sync"

	"google.golang.org/grpc/mem"
)

// maxFrameBytes is the payload of a full DATA frame.
const maxFrameBytes = 16 << 10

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
