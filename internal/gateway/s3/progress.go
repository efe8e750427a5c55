package s3

import (
	"bytes"
	"fmt"
	"net"
	"time"

	"tenure/internal/object"
)

// unknownLength is the length of a chunked response.
const unknownLength = -1

// progressReport keeps the connection of a long copy from looking idle, as S3 does: the response begins with
// status 200 and continues with spaces, and its document then holds the result or the error.
type progressReport struct {
	// connection is nil if the client cannot take a chunked response.
	connection net.Conn
	// sentAt is the time of the latest output, or zero if the response has not begun.
	sentAt time.Time
}

func (p *progressReport) hasBegun() bool { return !p.sentAt.IsZero() }

// getProgressReporter returns nil unless the client is an AWS SDK. Any other could take the 200 for a success.
func (r *request) getProgressReporter() func() error {
	if r.progress.connection == nil || !r.hasField(fieldInvocationID) {
		return nil
	}
	return r.reportProgress
}

// reportProgress sends something if the connection has been silent for ProgressInterval.
func (r *request) reportProgress() error {
	var output []byte
	switch interval := r.server.options.ProgressInterval; {
	case !r.progress.hasBegun() && time.Since(r.startedAt) >= interval:
		head := response{status: 200}
		head.addHeader("Content-Type", "application/xml")
		head.addHeader("x-amz-request-id", string(r.id[:]))
		output = appendChunk(head.appendHead(nil, time.Now(), unknownLength, framing{}), []byte(xmlDeclaration))
	case r.progress.hasBegun() && time.Since(r.progress.sentAt) >= interval:
		output = appendChunk(nil, []byte(" "))
	default:
		return nil
	}
	return r.sendProgress(output)
}

// finishProgress sends the document of a response that reportProgress has begun. The connection must then close.
func (r *request) finishProgress() error {
	return r.sendProgress(appendChunk(appendChunk(nil, bytes.TrimPrefix(r.response.document.text, []byte(xmlDeclaration))), nil))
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
