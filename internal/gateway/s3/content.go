package s3

import (
	"io"

	"tenure/internal/platform/buffer"
)

// maxWriteBytes is the most content that is written under one deadline.
const maxWriteBytes = 256 << 10

// contentStream sends a response's content under the pacer's deadlines. Close releases the request.
type contentStream request

func (c *contentStream) Read(data []byte) (int, error) { return c.response.content.Read(data) }

// WriteTo is the method that the HTTP server uses.
func (c *contentStream) WriteTo(output io.Writer) (int64, error) {
	c.output = output
	var scratch *buffer.Buffer
	if _, ok := c.response.content.(io.WriterTo); !ok {
		scratch = buffer.Allocate(int(min(c.response.contentLength, maxWriteBytes)))
		defer scratch.Release()
	}
	count, err := io.CopyBuffer((*contentWriter)(c), c.response.content, scratch.GetBytes())
	c.server.counters.sentBytes.Add(uint64(count))
	return count, err
}

func (c *contentStream) Close() error {
	err := c.response.content.Close()
	c.response.content = nil
	(*request)(c).release()
	return err
}

type contentWriter request

func (c *contentWriter) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		if err := c.pacer.connection.SetWriteDeadline(c.pacer.beginTransfer()); err != nil {
			return total, err
		}
		var count int
		count, err = c.output.Write(data[total:min(total+maxWriteBytes, len(data))])
		c.pacer.endTransfer(count)
		total += count
	}
	return total, err
}
