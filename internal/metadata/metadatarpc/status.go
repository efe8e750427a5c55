package metadatarpc

import (
	"errors"
	"fmt"

	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// The methods of a metadata server.
var (
	Execute       = rpc.NewMethod[Request, Reply]("metadata.execute", rpc.LaneBatched)
	ExecuteBatch  = rpc.NewMethod[Batch, BatchReply]("metadata.execute_batch", rpc.LaneBatched)
	GetStatistics = rpc.NewMethod[rpc.Empty, Statistics]("metadata.get_statistics", rpc.LaneInteractive)
)

// Final statuses, which a client receives.
const (
	StatusOK Status = iota + 1
	StatusNoSuchKey
	StatusPreconditionFailed
	StatusSourcePrecondition
	StatusRequestMismatch
	StatusCreateOnly
	StatusConditionRequired
	StatusNoSuchUpload
	StatusInvalidPart
	StatusPartTooSmall
	StatusTooLarge
	StatusInvalidRange
	StatusChecksumMismatch
	StatusNoSuchCopyBucket // The bucket of the write, or of a copy's source.
	StatusBucketExists
	StatusMalformedPatch
	StatusPatchPathNotFound
	StatusNotJSON
	StatusPatchLimit
	StatusQuotaExceeded
	StatusAccessRevoked
	StatusContentMismatch
)

// Statuses that record nothing.
const (
	// StatusRetry means that the receiver does not serve the shard now, or does not know the outcome.
	StatusRetry Status = iota + 128
	// StatusOverloaded means that the owner's queues are full.
	StatusOverloaded
	// StatusBucketUnavailable means that the owner's map lacks the bucket or has condemned it.
	StatusBucketUnavailable
	// StatusVolumeRejected means that a piece is in a volume that the owner's map lacks or has condemned (R19).
	StatusVolumeRejected
	// StatusStampExpired means that the request is too old for its outcome to be known (R16).
	StatusStampExpired
	// StatusSourceChanged means that the version that an OperationRewrite copied is no longer current.
	StatusSourceChanged
	// StatusUndecided means that the request has no outcome yet.
	StatusUndecided
	// StatusPatchQueueFull means that too many patches wait. Unlike StatusOverloaded, it reaches the client at once.
	StatusPatchQueueFull
	// StatusStorageFull means that the storage servers have no space for a patched body, or that
	// the backend has only the space that deletes, flushes and takeovers need.
	StatusStorageFull
	// StatusNeedsComparison means that a put or a completion succeeds only if its bytes equal those of the current version, which the gateway must check.
	StatusNeedsComparison
	// StatusDataLost means that the write needs the bytes of a lost version (R2).
	StatusDataLost
	// StatusNeedsSeparateQueries means that one of Request.QueryBuckets has an answer other than StatusUndecided.
	StatusNeedsSeparateQueries
	// StatusOutOfTurn means that the owner has not decided the write that precedes this one in its pipeline (R34).
	StatusOutOfTurn
	// StatusNeedsContentCheck means that a put or a completion succeeds only if its key ends with its SHA-256, which the gateway must check (R41).
	StatusNeedsContentCheck
	// StatusDeferred means that the request would delay the reply to its Batch. It may still be decided. The sender repeats it at once with Execute.
	StatusDeferred
	// StatusETagRepeated is StatusUndecided for a put that must not get its ETag, which its key had in that bucket (R28). Since version 13.
	StatusETagRepeated
)

var refusalErrors = [...]error{
	StatusNoSuchKey:          object.ErrNoSuchKey,
	StatusPreconditionFailed: object.ErrPreconditionFailed,
	StatusSourcePrecondition: object.ErrSourcePrecondition,
	StatusRequestMismatch:    object.ErrRequestMismatch,
	StatusCreateOnly:         object.ErrCreateOnly,
	StatusConditionRequired:  object.ErrConditionRequired,
	StatusNoSuchUpload:       object.ErrNoSuchUpload,
	StatusInvalidPart:        object.ErrInvalidPart,
	StatusPartTooSmall:       object.ErrPartTooSmall,
	StatusTooLarge:           object.ErrTooLarge,
	StatusInvalidRange:       object.ErrInvalidRange,
	StatusChecksumMismatch:   object.ErrChecksumMismatch,
	StatusNoSuchCopyBucket:   object.ErrNoSuchBucket,
	StatusBucketExists:       object.ErrBucketExists,
	StatusMalformedPatch:     object.ErrMalformedPatch,
	StatusPatchPathNotFound:  object.ErrPatchPathNotFound,
	StatusNotJSON:            object.ErrNotJSON,
	StatusPatchLimit:         object.ErrPatchLimit,
	StatusQuotaExceeded:      object.ErrQuotaExceeded,
	StatusAccessRevoked:      object.ErrAccessRevoked,
	StatusContentMismatch:    object.ErrContentMismatch,
}

// IsFinal reports whether s is a success or a refusal, which every attempt of the request gets.
func (s Status) IsFinal() bool { return s < StatusRetry }

// GetError returns nil for StatusOK, the sentinel of a refusal, or else object.ErrUnavailable.
func (s Status) GetError() error {
	switch {
	case s == StatusOK:
		return nil
	case s > StatusOK && int(s) < len(refusalErrors):
		return refusalErrors[s]
	case s == StatusStorageFull:
		return object.ErrInsufficientStorage
	case s == StatusDataLost:
		return object.ErrDataLost
	default:
		return fmt.Errorf("%w: the owner answered status %d", object.ErrUnavailable, s)
	}
}

// FindRefusal returns the status of the refusal that err wraps.
func FindRefusal(err error) (Status, bool) {
	for status, refusal := range refusalErrors {
		if refusal != nil && errors.Is(err, refusal) {
			return Status(status), true
		}
	}
	return 0, false
}
