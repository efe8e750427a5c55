package http1

import (
	"bufio"
	"io"
	"sync"

	"tenure/internal/gateway/admission"
)

// The head and a small body arrive in one read, and leave in one write.
const (
	ReadBufferBytes  = admission.InputBufferBytes
	WriteBufferBytes = 32 << 10
)

// A connection holds a buffer only while it has bytes in it. So consecutive requests of
// a loop use the same few buffers, which stay in the processor's cache. See journal/http-server.md.
var (
	readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, ReadBufferBytes) }}
	writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, WriteBufferBytes) }}
)

// Input reads from a client.
type Input struct {
	source io.Reader
	// reader is nil while no byte is buffered.
	reader *bufio.Reader
}

// NewInput returns an Input without a buffer.
func NewInput(source io.Reader) *Input { return &Input{source: source} }

// AcquireReader returns the buffer of c, and takes one from the pool if c has none.
func (c *Input) AcquireReader() *bufio.Reader {
	if c.reader == nil {
		c.reader = readerPool.Get().(*bufio.Reader)
		c.reader.Reset(c.source)
	}
	return c.reader
}

func (c *Input) releaseIfEmpty() {
	if c.reader != nil && c.reader.Buffered() == 0 {
		c.reader.Reset(nil)
		readerPool.Put(c.reader)
		c.reader = nil
	}
}

// Read fills data directly once the buffered bytes are consumed, so it holds no buffer while it waits.
func (c *Input) Read(data []byte) (int, error) {
	if c.reader == nil {
		return c.source.Read(data)
	}
	defer c.releaseIfEmpty()
	return c.reader.Read(data)
}
