package s3

import (
	"bufio"
	"fmt"
	"io"

	"tenure/internal/platform/buffer"
)

const (
	// maxWriteBytes is the most content that is written under one deadline.
	maxWriteBytes = 256 << 10
	// minUncopiedBytes is the size from which content follows its head in one vectored write, and is not copied behind it.
	minUncopiedBytes = 8 << 10
)

// sendContent sends head, and sends and closes the response's content, under the http1.TransferTimer's deadlines.
func (r *request) sendContent(output *bufio.Writer, head []byte) error {
	content := r.response.content
	defer content.Close()
	r.output, r.unsentHead = output, head
	var scratch *buffer.Buffer
	if _, ok := content.(io.WriterTo); !ok {
		scratch = buffer.Allocate(int(min(r.response.contentLength, maxWriteBytes)))
		defer scratch.Release()
	}
	count, err := io.CopyBuffer((*contentWriter)(r), content, scratch.GetBytes())
	(*contentWriter)(r).bufferHead()
	r.server.counters.SentBytes.Add(uint64(count))
	if err == nil && count != r.response.contentLength {
		return fmt.Errorf("the content has %d bytes, expected %d", count, r.response.contentLength)
	}
	return err
}

// contentWriter sets a write deadline for each part of the content.
type contentWriter request

func (c *contentWriter) Write(data []byte) (total int, err error) {
	if len(data) < minUncopiedBytes || c.peer.UsesTLS {
		c.bufferHead()
	}
	if c.unsentHead == nil && len(data) <= c.output.Available() {
		return c.output.Write(data)
	}
	for total < len(data) && err == nil {
		if err := c.timer.BeginWrite(); err != nil {
			return total, err
		}
		var count int
		count, err = c.writePart(data[total:min(total+maxWriteBytes, len(data))])
		c.timer.EndTransfer(count)
		total += count
	}
	return total, err
}

func (c *contentWriter) writePart(part []byte) (int, error) {
	head := c.unsentHead
	if c.unsentHead = nil; head == nil {
		return c.output.Write(part)
	}
	if err := c.connection.WriteHeadAndContent(head, part); err != nil {
		return 0, err
	}
	return len(part), nil
}

func (c *contentWriter) bufferHead() {
	_, _ = c.output.Write(c.unsentHead)
	c.unsentHead = nil
}
