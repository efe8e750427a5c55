package s3

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// unknownLength is the length of a chunked response.
	unknownLength = -1
	// interimIntervalFactor times ProgressInterval separates interim responses. Some proxies mistake one for the final
	// response, and older versions of Go accept only five, so they come just before the usual idle timeout of 60 s.
	interimIntervalFactor = 3
	// cppSDKProduct is part of the User-Agent of the AWS SDK for C++.
	cppSDKProduct = "aws-sdk-cpp/"
	// The AWS SDK for C++ gives up after 3 s below one byte of the body per second.
	minimumRateInterval = time.Second
	minimumRatePadding  = "        "
	// progressCheckInterval is the period of the task that reports progress while the copy's own task waits.
	progressCheckInterval = 250 * time.Millisecond
)

// progressStyle is the way in which a client is told that its copy continues.
type progressStyle uint8

const (
	// styleInterim repeats "100 Continue", so the final response has its true status.
	styleInterim progressStyle = iota
	// styleDocument is that of S3, which the AWS SDKs expect: status 200, spaces, and a document that holds the result or the error.
	styleDocument
	// styleMinimumRate is styleDocument with frequent spaces, for the AWS SDK for C++.
	styleMinimumRate
)

// progressReport keeps the connection of a long copy from looking idle.
type progressReport struct {
	// connection is nil if the client can take neither an interim nor a chunked response.
	connection net.Conn
	style      progressStyle
	// sentAt is the time of the latest output, or zero if there was none.
	sentAt time.Time
	// isSending is set while one of the two tasks waits in a write.
	isSending bool
	// err is that of the first failed write.
	err error
	// stop ends the second task, which then notifies stopped. Both are nil until it starts.
	stop, stopped sched.Signal
}

// hasBegun reports whether the head of the final response was sent.
func (p *progressReport) hasBegun() bool { return p.style != styleInterim && !p.sentAt.IsZero() }

// startProgress returns the copy's object.CopySource.ReportProgress, and also calls it from a second task until stopProgress.
func (r *request) startProgress() func() error {
	p, loops := &r.progress, r.server.loops
	if p.connection == nil {
		return nil
	}
	switch {
	case r.hasUserAgent(cppSDKProduct):
		p.style = styleMinimumRate
	case bytes.HasPrefix(r.getUserAgent(), []byte("curl/")): // It reports only the status, even if it sends the SDKs' request ID.
		p.style = styleInterim
	case r.hasField(fieldInvocationID), r.hasUserAgent("aws-sdk-go/"): // Version 1 of the SDK for Go sends no request ID.
		p.style = styleDocument
	case r.hasUserAgent("minio-go/"), r.hasUserAgent("curl/"):
		p.style = styleInterim
	default: // It could take an early 200 for a success, or an interim response for the final one, as s3cmd does.
		return nil
	}
	p.stop, p.stopped = loops.NewSignal(), loops.NewSignal()
	loops.GoOnLoop(func() {
		defer p.stopped.Notify()
		for !p.stop.Wait(progressCheckInterval) && r.reportProgress() == nil {
		}
	})
	return r.reportProgress
}

func (m *message) hasUserAgent(product string) bool {
	return bytes.Contains(m.getUserAgent(), []byte(product))
}

func (m *message) getUserAgent() []byte {
	if index := slices.IndexFunc(m.headers, func(header pair) bool { return string(header.Name) == "user-agent" }); index >= 0 {
		return m.headers[index].Value
	}
	return nil
}

// stopProgress returns once only the calling task uses the request.
func (r *request) stopProgress() {
	if r.progress.stop != nil {
		r.progress.stop.Notify()
		r.progress.stopped.Wait(sched.Forever)
	}
}

// reportProgress sends something if the connection has been silent for the interval of its style.
func (r *request) reportProgress() error {
	p, interval, padding := &r.progress, r.server.options.ProgressInterval, " "
	if p.style == styleInterim {
		interval *= interimIntervalFactor
	} else if p.style == styleMinimumRate {
		interval, padding = min(interval, minimumRateInterval), minimumRatePadding
	}
	var output []byte
	switch {
	case p.err != nil || p.isSending || time.Since(cmp.Or(p.sentAt, r.startedAt)) < interval:
		return p.err
	case p.style == styleInterim:
		output = []byte(continueResponse)
	case p.hasBegun():
		output = appendChunk(nil, []byte(padding))
	default:
		head := response{status: 200}
		head.addHeader("Content-Type", "application/xml")
		head.addHeader("x-amz-request-id", string(r.id[:]))
		output = appendChunk(head.appendHead(nil, time.Now(), unknownLength, framing{}), []byte(xmlDeclaration))
	}
	p.isSending = true
	p.err, p.isSending = r.sendProgress(output), false
	return p.err
}

// finishProgress sends the document of a response that reportProgress has begun. The connection must then close.
func (r *request) finishProgress() error {
	output := appendChunk(nil, bytes.TrimPrefix(r.response.document.text, []byte(xmlDeclaration)))
	// Early versions of the SDK for C++ ignore an error in a 200. Without the last chunk, every version fails or retries.
	if r.progress.style != styleMinimumRate || r.response.status == http.StatusOK {
		output = appendChunk(output, nil)
	}
	return r.sendProgress(output)
}

func (r *request) sendProgress(output []byte) error {
	r.progress.sentAt = time.Now()
	_ = r.progress.connection.SetWriteDeadline(r.progress.sentAt.Add(r.server.options.StallTimeout))
	if _, err := r.progress.connection.Write(output); err != nil {
		return fmt.Errorf("%w: %w", object.ErrClientGone, err)
	}
	return nil
}

func appendChunk(output, data []byte) []byte {
	return fmt.Appendf(output, "%x\r\n%s\r\n", len(data), data)
}
