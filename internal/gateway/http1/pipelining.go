package http1

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"time"

	"tenure/internal/object/pipeline"
	"tenure/internal/platform/eventloop"
)

// Limits of the requests of one connection that are in progress together. Further ones wait in its socket.
const (
	MaxPipelineDepth     = 128
	maxPipelineBodyBytes = 8 << 20
)

// ConcurrentRequest is a request that has been received whole, and that runs while the connection's next requests are read.
type ConcurrentRequest interface {
	// Execute runs in a task of its own on the connection's loop, and must not use the connection. turn is finished when it returns.
	Execute(turn *pipeline.Turn)
	// WriteResponse runs in the connection's task. The response must keep the connection open.
	WriteResponse(output *bufio.Writer)
	// Release follows WriteResponse, or replaces it if the connection has failed.
	Release()
}

type queuedRequest struct {
	ConcurrentRequest
	bodyBytes  int64
	isExecuted bool
}

// requestQueue is the state of a connection whose client pipelines. Only the connection's task reads and writes the
// socket, since crypto/tls takes a mutex for each. So whenever that task waits for input, it also waits for requests[0].
type requestQueue struct {
	order *pipeline.Pipeline
	// requests holds those whose responses are not written yet, in order, and bodyBytes is the sum of theirs.
	requests  []*queuedRequest
	bodyBytes int64
	// writeErr is that of the first failed write. No later response is written, and no later request starts.
	writeErr error
}

// DetectPipelining sets IsPipelining if the client has sent more input. It must follow the end of the request's body, and precede its response.
// It makes the read that would otherwise follow the response, whose error recurs.
func (c *Connection) DetectPipelining() {
	if c.queue != nil {
		return
	}
	if hasInput, _ := c.pollInput(); hasInput {
		c.queue = &requestQueue{order: pipeline.New(c.server.loops)}
	}
}

// IsPipelining reports whether the client has been seen to send a request before it had the previous response.
func (c *Connection) IsPipelining() bool { return c.queue != nil }

// StartRequest replaces FinishRequest for a write of key in bucket, whose body of bodyBytes has been read. It requires IsPipelining.
func (c *Connection) StartRequest(request ConcurrentRequest, client *Client, bucket, key string, bodyBytes int64) {
	queue, queued := c.queue, &queuedRequest{ConcurrentRequest: request, bodyBytes: bodyBytes}
	queue.requests, queue.bodyBytes, c.body = append(queue.requests, queued), queue.bodyBytes+bodyBytes, Body{}
	client.isConcurrent, client.inputDelay = true, c.socket.GetInputDelay()
	turn := queue.order.AddTurn(bucket, key)
	c.server.loops.GoOnLoop(func() {
		request.Execute(turn)
		turn.Finish()
		if queued.isExecuted = true; queued == queue.requests[0] {
			c.socket.InterruptWait()
		}
	})
}

// FinishEarlierRequests returns once each request of StartRequest has its response. After an error, the current request must not be executed.
func (c *Connection) FinishEarlierRequests() error { return c.writeResponsesWhile(c.hasQueuedRequests) }

func (c *Connection) hasQueuedRequests() bool { return c.queue != nil && len(c.queue.requests) > 0 }

// isQueueFull lets pipelines use only spare memory, so that they cause no refusal that serial requests would not.
func (c *Connection) isQueueFull() bool {
	queue := c.queue
	return c.hasQueuedRequests() && (len(queue.requests) >= MaxPipelineDepth || queue.bodyBytes >= maxPipelineBodyBytes || !c.server.memory.HasSpareMemory())
}

// writeResponsesWhile writes the responses that are ready, and waits for further ones while mustWait returns true.
func (c *Connection) writeResponsesWhile(mustWait func() bool) error {
	if c.queue == nil {
		return nil
	}
	for c.writeResponses(); mustWait(); c.writeResponses() {
		c.socket.WaitForInterrupt()
	}
	return c.queue.writeErr
}

// writeResponses returns once the queue is empty, or its first request is still executing.
func (c *Connection) writeResponses() {
	for queue := c.queue; len(queue.requests) > 0 && queue.requests[0].isExecuted; {
		readyCount := slices.IndexFunc(queue.requests, func(queued *queuedRequest) bool { return !queued.isExecuted })
		if readyCount < 0 {
			readyCount = len(queue.requests)
		}
		if queue.writeErr == nil {
			now := time.Now()
			timer := NewTransferTimer(c, &c.server.options, now)
			output := c.BeginResponse(now, c.server.options.StallTimeout, &timer)
			for _, queued := range queue.requests[:readyCount] {
				queued.WriteResponse(output)
			}
			queue.writeErr = c.EndResponse(output)
		}
		for _, queued := range queue.requests[:readyCount] {
			queue.bodyBytes -= queued.bodyBytes
			queued.Release()
		}
		queue.requests = slices.Delete(queue.requests, 0, readyCount)
	}
}

// waitForInputOrResponse writes the responses that are ready, or else waits until one is or input may have arrived.
func (c *Connection) waitForInputOrResponse() error {
	if !c.queue.requests[0].isExecuted {
		c.socket.WaitForInput()
	}
	c.writeResponses()
	return c.queue.writeErr
}

// connectionReader is the source of a connection's Input. A client that has sent a part of a request still gets the responses to the earlier ones.
type connectionReader struct {
	connection *Connection
	source     io.Reader
}

func (r *connectionReader) Read(data []byte) (int, error) {
	for c := r.connection; c.hasQueuedRequests() && !c.socket.IsPolling(); {
		c.socket.SetPolling(true)
		count, err := r.source.Read(data)
		if c.socket.SetPolling(false); !errors.Is(err, eventloop.ErrNoInput) {
			return count, err
		} else if count > 0 {
			return count, nil
		}
		if err := c.waitForInputOrResponse(); err != nil {
			return 0, err
		}
	}
	return r.source.Read(data)
}
