package s3

import (
	"bufio"
	"io"
	"sync"
)

const (
	// The head and a small body arrive in one read, and leave in one write.
	readBufferBytes  = 2 * maxHeaderBytes
	writeBufferBytes = 32 << 10
	// minDirectReadBytes keeps the small reads of a chunk header from each costing a system call.
	minDirectReadBytes = 1 << 10
)

// A connection holds a buffer only while it has bytes in it. So consecutive requests of
// a loop use the same few buffers, which stay in the processor's cache. See journal/http-server.md.
var (
	readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}
	writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

// waitableReader can wait for input without a buffer.
type waitableReader interface {
	io.Reader
	WaitForInput() error
}

// lookaheadReader waits by reading one byte. It suits TLS, which keeps the rest of the record.
type lookaheadReader struct {
	source   io.Reader
	next     [1]byte
	hasInput bool
}

func (r *lookaheadReader) WaitForInput() error {
	count, err := io.ReadFull(r.source, r.next[:])
	r.hasInput = count > 0
	return err
}

func (r *lookaheadReader) Read(data []byte) (int, error) {
	if r.hasInput && len(data) > 0 {
		data[0], r.hasInput = r.next[0], false
		return 1, nil
	}
	return r.source.Read(data)
}

// connectionInput reads from a client.
type connectionInput struct {
	source waitableReader
	// reader is nil while no byte is buffered.
	reader *bufio.Reader
}

func (c *connectionInput) acquireReader() *bufio.Reader {
	if c.reader == nil {
		c.reader = readerPool.Get().(*bufio.Reader)
		c.reader.Reset(c.source)
	}
	return c.reader
}

func (c *connectionInput) releaseIfEmpty() {
	if c.reader != nil && c.reader.Buffered() == 0 {
		c.reader.Reset(nil)
		readerPool.Put(c.reader)
		c.reader = nil
	}
}

// Read fills a large data directly once the buffered bytes are consumed.
func (c *connectionInput) Read(data []byte) (int, error) {
	if c.reader == nil && len(data) >= minDirectReadBytes {
		return c.source.Read(data)
	}
	defer c.releaseIfEmpty()
	return c.acquireReader().Read(data)
}
