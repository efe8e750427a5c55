package s3

import (
	"bufio"
	"fmt"
	"io"

	"tenure/internal/platform/buffer"
)

// maxWriteBytes is the most content that is written under one deadline.
const maxWriteBytes = 256 << 10

// sendContent sends and closes the response's content, under the http1.TransferTimer's deadlines.
func (r *request) sendContent(output *bufio.Writer) error {
	content := r.response.content
	defer content.Close()
	r.output = output
	var scratch *buffer.Buffer
	if _, ok := content.(io.WriterTo); !ok {
		scratch = buffer.Allocate(int(min(r.response.contentLength, maxWriteBytes)))
		defer scratch.Release()
	}
	count, err := io.CopyBuffer((*contentWriter)(r), content, scratch.GetBytes())
	r.server.counters.sentBytes.Add(uint64(count))
	if err == nil && count != r.response.contentLength {
		return fmt.Errorf("the content has %d bytes, expected %d", count, r.response.contentLength)
	}
	return err
}

// contentWriter sets a write deadline for each part of the content.
type contentWriter request

func (c *contentWriter) Write(data []byte) (total int, err error) {
	if len(data) <= c.output.Available() {
		return c.output.Write(data)
	}
	for total < len(data) && err == nil {
		if err := c.timer.BeginWrite(); err != nil {
			return total, err
		}
		var count int
		count, err = c.output.Write(data[total:min(total+maxWriteBytes, len(data))])
		c.timer.EndTransfer(count)
		total += count
	}
	return total, err
}
