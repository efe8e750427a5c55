package s3

import (
	"bytes"
	"net/http"
	"time"

	"tenure/internal/gateway/accesslog"
)

// describeRequest returns the access log's entry for r, whose response is complete. failure is nil for a success.
func describeRequest(r *request, failure *apiError, duration time.Duration) accesslog.Entry {
	entry := accesslog.Entry{
		Time: r.startedAt, Duration: duration, Authentication: r.credentials.method,
		Address: r.peer.Address, ForwardedFor: r.getField(fieldForwardedFor),
		Operation: r.operation.name, Bucket: r.name.Bucket, Key: removeCredentials(r.name.Key),
		IfMatch: r.getField(fieldIfMatch), IfNoneMatch: r.getField(fieldIfNoneMatch),
		Status: r.response.status, ETag: r.response.etag, ByteCount: r.payload.readCount,
		RequestID: r.id[:], IdempotencyKey: r.getIdempotencyKey(),
	}
	entry.KeyID, entry.Job = r.api.GetClaimedSender()
	if source, _, _ := bytes.Cut(r.getField(fieldCopySource), []byte("?")); len(source) > 0 {
		entry.CopySource = []byte(removeCredentials(string(source)))
	}
	if r.response.content != nil {
		entry.ByteCount = r.response.contentLength
	}
	if failure != nil {
		entry.Status, entry.ErrorCode = failure.status, failure.code
	}
	return entry
}

// logDeletion logs one key of a DeleteObjects request. It only reads r, so concurrent calls are safe.
func logDeletion(r *request, deletion *deleteEntry, failure *apiError) {
	log := r.server.options.AccessLog
	if log == nil {
		return
	}
	entry := describeRequest(r, failure, time.Since(r.startedAt))
	if entry.Key, entry.ByteCount = removeCredentials(deletion.Key), 0; failure == nil {
		entry.Status = http.StatusNoContent
	}
	if deletion.ETag != nil {
		entry.IfMatch = []byte(*deletion.ETag)
	}
	log.AddLine(entry.AppendLine(nil))
}
