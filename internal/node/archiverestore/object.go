package archiverestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tenure/internal/archive"
	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/clusterversion"
)

const (
	comparisonChunkBytes = 1 << 20
	// statedChecksumVersion is the cluster version from which a completion takes the checksum that its upload states.
	statedChecksumVersion clusterversion.Version = 13
)

// keyError is an error that concerns only one key.
type keyError struct{ error }

var (
	errLostBeforeBackup = keyError{errors.New("the cluster had lost the object's bytes before it archived them")}
	errNeedsUpgrade     = keyError{errors.New("an object with parts and a SHA checksum of the whole can be restored after 'tenure upgrade finalize'")}
)

// archivedObject is one key of a PrefixRestore.
type archivedObject struct {
	restore *PrefixRestore
	// name is in the target bucket.
	name    object.Name
	entry   *archive.Entry
	version *object.Object
	// current is the version in the target, or nil.
	current *object.Object
	// content is the body, if it has been read with those of other keys.
	content []byte
}

func (o *archivedObject) isSmall() bool { return o.version.Size <= smallBodyBytes }

func (o *archivedObject) lookUpCurrent(ctx context.Context) error {
	if o.restore.isTargetAbsent {
		return nil
	}
	err := retryWhile(ctx, isTemporary, func() (err error) {
		o.current, err = o.restore.target.HeadObject(o.name)
		return err
	})
	if errors.Is(err, object.ErrNoSuchKey) {
		o.current, err = nil, nil
	}
	return err
}

// mayBeIdentical reports whether only the bytes can tell current from the archived version.
func (o *archivedObject) mayBeIdentical() bool {
	return o.current != nil && o.current.Size == o.version.Size && slices.Equal(o.current.Attributes.Headers, o.version.Attributes.Headers)
}

// hasSameDigests reports whether current has the archived ETag, and no ContentDigest shows that only the MD5s collide (R28).
func (o *archivedObject) hasSameDigests() bool {
	return o.mayBeIdentical() && o.current.ETag == o.version.ETag && !o.current.ContentDigest.DiffersFrom(o.version.ContentDigest)
}

// needsBody may be wrong at the cost of a read.
func (o *archivedObject) needsBody() bool {
	options := &o.restore.options
	return !o.hasSameDigests() && (o.mayBeIdentical() || !options.IsDryRun && (o.current == nil || options.MayOverwrite != nil))
}

// restoreKey follows lookUpCurrent.
func (o *archivedObject) restoreKey(ctx context.Context) (Outcome, error) {
	if o.hasSameDigests() {
		return OutcomeIdentical, nil
	} else if o.entry.IsLost {
		return OutcomeFailed, errLostBeforeBackup
	} else if err := checkBodySize(o.entry, o.version.Size); err != nil {
		return OutcomeFailed, err
	}
	if isIdentical, err := o.compareBytes(ctx); isIdentical || err != nil {
		return OutcomeIdentical, err
	}
	outcome, conditions := OutcomeCreated, object.Conditions{IfNoneMatch: "*"}
	if options := &o.restore.options; o.current != nil {
		if options.MayOverwrite == nil || !options.MayOverwrite(o.name.Key, o.current) {
			return OutcomeDifferent, nil
		}
		outcome, conditions = OutcomeOverwritten, object.Conditions{IfMatch: `"` + o.current.ETag.String() + `"`}
	}
	if o.restore.options.IsDryRun {
		return outcome, o.restore.predictor.predictRefusal(ctx, o)
	}
	err := o.writeVersion(ctx, object.Write{Caller: o.restore.caller, Name: o.name, Conditions: conditions, IsAdmitted: true})
	if isConflict(err) || errors.Is(err, object.ErrCreateOnly) && o.current == nil {
		return o.classifyConflict(ctx)
	}
	return outcome, err
}

func isConflict(err error) bool {
	return errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNoSuchKey)
}

// classifyConflict follows a write by someone else since the lookup. That write stays.
func (o *archivedObject) classifyConflict(ctx context.Context) (Outcome, error) {
	if err := o.lookUpCurrent(ctx); err != nil || o.hasSameDigests() {
		return OutcomeIdentical, err
	}
	if isIdentical, err := o.compareBytes(ctx); isIdentical || err != nil {
		return OutcomeIdentical, err
	}
	return OutcomeDifferent, nil
}

// compareBytes reports whether current has the archived headers and bytes. Equal bytes have other ETags after a replace (R28), or with other parts.
func (o *archivedObject) compareBytes(ctx context.Context) (isIdentical bool, err error) {
	if !o.mayBeIdentical() || o.current.ETag.Suffix == 0 && o.version.ETag.Suffix == 0 { // Both are an MD5, and they or the content digests differ.
		return false, nil
	}
	err = retryWhile(ctx, isTemporary, func() error {
		stored, err := o.restore.target.OpenObject(o.name, o.current, 0, o.current.Size)
		if err != nil {
			return err
		}
		defer stored.Close()
		archived, err := o.openRange(ctx, 0, o.version.Size)
		if err == nil {
			isIdentical, err = compareReaders(stored, archived, o.version.Size)
		}
		return err
	})
	if errors.Is(err, object.ErrSuperseded) || errors.Is(err, object.ErrDataLost) {
		return false, nil
	} else if errors.Is(err, object.ErrUnavailable) {
		err = keyError{fmt.Errorf("read the present version: %w", err)}
	}
	return isIdentical, err
}

func compareReaders(left, right io.Reader, size int64) (isEqual bool, err error) {
	leftChunk, rightChunk := make([]byte, min(size, comparisonChunkBytes)), make([]byte, min(size, comparisonChunkBytes))
	for ; size > 0; size -= comparisonChunkBytes {
		length := min(size, comparisonChunkBytes)
		if _, err := io.ReadFull(left, leftChunk[:length]); err != nil {
			return false, err
		}
		if _, err := io.ReadFull(right, rightChunk[:length]); err != nil || !bytes.Equal(leftChunk[:length], rightChunk[:length]) {
			return false, err
		}
	}
	return true, nil
}

func (o *archivedObject) openRange(ctx context.Context, offset, length int64) (io.Reader, error) {
	if int64(len(o.content)) == o.version.Size {
		return bytes.NewReader(o.content[offset:][:length]), nil
	}
	return openRange(ctx, o.restore.source.Store, o.entry.Body, offset, length)
}

// sendRange passes send a new body for each attempt.
func (o *archivedObject) sendRange(ctx context.Context, offset, length int64, send func(object.Body) (object.WriteResult, error)) (
	result object.WriteResult, err error,
) {
	err = retryWhile(ctx, isTemporary, func() error {
		reader, err := o.openRange(ctx, offset, length)
		if err == nil {
			result, err = send(gateway.NewTrustedBody(reader, o.version.Attributes.Checksum.Algorithm))
		}
		return err
	})
	return result, err
}

func (o *archivedObject) writeVersion(ctx context.Context, write object.Write) error {
	if len(o.version.Parts) > 0 {
		return o.uploadParts(ctx, write)
	}
	_, err := o.sendRange(ctx, 0, o.version.Size, func(body object.Body) (object.WriteResult, error) {
		return o.restore.target.PutObject(&object.PutInput{Write: write, Headers: o.version.Attributes.Headers, Body: body, Size: o.version.Size})
	})
	return err
}

// uploadParts repeats the original upload, so that the object gets its ETag, its checksum and its parts again.
func (o *archivedObject) uploadParts(ctx context.Context, write object.Write) (err error) {
	target, attributes, unconditional := o.restore.target, o.version.Attributes, write
	unconditional.Conditions = object.Conditions{}
	// A copy of a key onto itself can give it a checksum that no parts combine to. The upload then states the value.
	if stored := attributes.Checksum; stored.Algorithm == "" || stored.Composite || checksum.SupportsFullObject(stored.Algorithm) {
		attributes.Checksum.Value = nil
	} else if !o.restore.client.Endpoint.GetClusterVersion().IsActive(statedChecksumVersion) {
		return errNeedsUpgrade
	}
	completion := &object.CompleteInput{Write: write, ExpectedChecksum: o.version.Attributes.Checksum, ExpectedSize: o.version.Size}
	err = retryWhile(ctx, isTemporary, func() (err error) {
		completion.UploadID, err = target.CreateUpload(&unconditional, attributes)
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = target.AbortUpload(&unconditional, completion.UploadID) // Otherwise the bucket's lifecycle rules or its operator remove the parts.
		}
	}()
	var offset int64
	for index, part := range o.version.Parts {
		name := object.PartName{UploadID: completion.UploadID, PartNumber: int32(index + 1)}
		result, err := o.sendRange(ctx, offset, part.Size, func(body object.Body) (object.WriteResult, error) {
			return target.UploadPart(&object.PartInput{Write: unconditional, PartName: name, Body: body, Size: part.Size})
		})
		if err != nil {
			return err
		}
		completion.Parts, offset = append(completion.Parts, object.CompletedPart{Number: name.PartNumber, ETag: result.ETag.String()}), offset+part.Size
	}
	return retryWhile(ctx, isTemporary, func() error {
		_, err := target.CompleteUpload(completion)
		return err
	})
}
