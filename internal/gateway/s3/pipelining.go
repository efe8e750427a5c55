package s3

import (
	"bufio"

	"tenure/internal/gateway/http1"
	"tenure/internal/object/pipeline"
)

// isSmallReplace reports whether r may run beside the other requests of its connection, once it is authorized. The
// response to it never closes the connection, so no later request runs that would not in series. Every other request runs alone (R34).
func (r *request) isSmallReplace(frame framing) bool {
	return r.hasField(fieldIfMatch) && r.operation.name == "PutObject" && r.contentLength > 0 && r.contentLength <= smallBodyBytes &&
		r.denial == nil && frame.keepsAlive && !frame.isHTTP10 && !frame.expectsContinue
}

// startConcurrently receives the body of r, and passes r to c unless it returns an error.
func (r *request) startConcurrently(c *http1.Connection) error {
	if err := r.receiveBytes(int(r.contentLength)); err != nil {
		return err
	}
	r.connection = c
	c.StartRequest((*concurrentRequest)(r), &r.client, r.name.Bucket, r.name.Key, r.contentLength)
	return nil
}

// concurrentRequest implements http1.ConcurrentRequest.
type concurrentRequest request

func (c *concurrentRequest) Execute(turn *pipeline.Turn) {
	r := (*request)(c)
	r.putInput.Turn = turn
	err := r.execute()
	r.payload.stopHashing()
	r.releaseReceived()
	r.finishResponse(err)
}

func (c *concurrentRequest) WriteResponse(output *bufio.Writer) {
	response := &c.response
	c.connection.ClassifyResponse(response.status, &c.client)
	_, _ = output.Write(response.appendHead(output.AvailableBuffer(), c.finishedAt, int64(len(response.document.text)), framing{keepsAlive: true}))
	_, _ = output.Write(response.document.text)
}

func (c *concurrentRequest) Release() { (*request)(c).release() }
