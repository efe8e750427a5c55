package gateway

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/flow"
)

// maxCopyAttempts limits how often a copy restarts because its source was replaced.
const maxCopyAttempts = 4

var errDecided = fmt.Errorf("%w: the copy has an outcome, so its source is not read", object.ErrUnavailable)

// CopyObject stores the current version of input.Source under another key, or under the same key.
func (g *Gateway) CopyObject(input *object.CopyInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPut, requestScope{operation: object.NameCopy}, 0)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	write.Object.Attributes.Headers = input.Headers
	write.Details = &metadatarpc.WriteDetails{SourceConditions: input.Source.Conditions, KeepHeaders: input.KeepSourceHeaders}
	write.setCopyFingerprint(*input, object.PartName{})
	switch {
	case input.Source.Name != input.Name:
	case input.ChecksumAlgorithm != "":
		write.Operation = metadatarpc.OperationRewrite
	default:
		write.Operation = metadatarpc.OperationCopyInPlace
		outcome, err := g.commitWrite(write)
		return outcome.Result, err
	}
	return g.commitCopy(write, &input.Source, input.ChecksumAlgorithm)
}

// UploadPartCopy stores a range of the current version of input.Source as a part.
func (g *Gateway) UploadPartCopy(input *object.PartCopyInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPutPart, requestScope{operation: object.NameCopyPart, part: input.PartName}, 0)
	if err != nil {
		return object.WriteResult{}, err
	}
	defer write.permit.Release()
	write.setCopyFingerprint(object.CopyInput{Write: input.Write, Source: input.Source}, input.PartName)
	upload, _, _, err := g.ListParts(object.LookupInput{Name: input.Name}, input.UploadID, 0, 0)
	if err != nil {
		return g.commitRefusal(write, err)
	}
	write.needsCRCs = upload.Attributes.Checksum.Algorithm == ""
	return g.commitCopy(write, &input.Source, upload.Attributes.Checksum.Algorithm)
}

// commitCopy copies the bytes of source and commits them. An empty algorithm selects the source's checksum.
func (g *Gateway) commitCopy(write *pendingWrite, source *object.CopySource, algorithm string) (object.WriteResult, error) {
	if write.isRefused() {
		outcome, err := g.commitWrite(write)
		return outcome.Result, err
	}
	write.Details.SourceBucket, write.Details.SourceKey, write.Details.SourceAuthorization = source.Bucket, source.Key, source.Authorization
	for range maxCopyAttempts {
		err := g.copyCurrentVersion(write, source, algorithm)
		if errors.Is(err, object.ErrSuperseded) {
			continue
		}
		if err != nil {
			return g.commitRefusal(write, err)
		}
		if outcome, err := g.commitWrite(write); outcome.Status != metadatarpc.StatusSourceChanged {
			return outcome.Result, err
		}
	}
	return object.WriteResult{}, fmt.Errorf("%w: the source of the copy was replaced %d times", object.ErrUnavailable, maxCopyAttempts)
}

// commitRefusal has the owner consult the request's outcome before the refusal in cause is returned (R15).
func (g *Gateway) commitRefusal(write *pendingWrite, cause error) (object.WriteResult, error) {
	if errors.Is(cause, errDecided) || errors.Is(cause, object.ErrDataLost) { // A loss is no outcome, since the disk may return.
		outcome, err := g.replayOutcome(write, cause)
		return outcome.Result, err
	}
	refusal, refused := metadatarpc.FindRefusal(cause)
	if !refused {
		return object.WriteResult{}, cause
	}
	write.setRefusal(refusal)
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

func (g *Gateway) copyCurrentVersion(write *pendingWrite, source *object.CopySource, algorithm string) error {
	input := object.LookupInput{Name: source.Name, Client: write.request.Client, Authorization: source.Authorization}
	version, err := g.lookUpVersion(input, g.getRequestDeadline(), write.permit.Suspend)
	if err != nil {
		return err
	}
	length := cmp.Or(source.Length, version.Size)
	switch {
	case !source.Conditions.AllowsCopy(version):
		return object.ErrSourcePrecondition
	case source.Offset < 0 || length < 0 || length > version.Size-source.Offset:
		return object.ErrInvalidRange
	case length > object.MaxPutBytes:
		return object.ErrTooLarge
	}
	version = version.SelectRange(source.Offset, length)
	if write.mayBeRetry && length > maxDiscardedBytes {
		if outcome, _ := g.replayOutcome(write, nil); outcome.Status != 0 && outcome.Status.IsFinal() {
			return errDecided
		}
	}
	g.suspendIfUnreachable(write, version)
	var limiter flow.TransferLimiter
	if length > pacedBytes && g.data.IsReachable(version.Pieces) {
		write.permit.Suspend()
		limiter = g.newWriteTransfer(g.admission.downloads, write)
	}
	reader, err := g.openVersion(object.LookupInput{Name: source.Name}, version, source.Offset, length, limiter)
	if err != nil {
		return err
	}
	defer reader.Close()
	write.Details.SourceVersion = metadatarpc.GetVersionID(version)
	if write.Details.KeepHeaders {
		write.Object.Attributes.Headers = version.Attributes.Headers
	}
	body := newDigestingBody(clientBoundReader{reader, write.request.Client, source.ReportProgress}, cmp.Or(algorithm, version.Attributes.Checksum.Algorithm))
	if length == version.Size && version.ETag.Suffix == 0 { // With a suffix, the digest may be that of the parts' digests.
		body.sourceDigest = version.ContentDigest
	}
	return g.storeBody(write, body, length)
}

// suspendIfUnreachable frees the permit of write before a read of source that is likely to time out.
func (g *Gateway) suspendIfUnreachable(write *pendingWrite, source *object.Object) {
	if !g.data.IsReachable(source.Pieces) {
		write.permit.Suspend()
	}
}

// clientBoundReader fails once client is gone. The copy has then committed nothing.
type clientBoundReader struct {
	source io.Reader
	client object.Client
	// reportProgress may be nil.
	reportProgress func() error
}

func (r clientBoundReader) Read(data []byte) (int, error) {
	if err := object.CheckClient(r.client); err != nil {
		return 0, err
	}
	if r.reportProgress != nil {
		if err := r.reportProgress(); err != nil {
			return 0, err
		}
	}
	return r.source.Read(data)
}

// digestingBody computes the ETag and checksum of bytes that storage has already verified.
type digestingBody struct {
	io.Reader
	md5       hash.Hash
	algorithm string
	checksum  hash.Hash
	sha256    hash.Hash
	// sourceDigest is known if the bytes are those of a whole version that has the digest of its bytes.
	sourceDigest object.ContentDigest
}

func newDigestingBody(source io.Reader, algorithm string) *digestingBody {
	body := &digestingBody{md5: md5.New(), algorithm: algorithm}
	body.Reader = io.TeeReader(source, body.md5)
	if additional, supported := checksum.New(algorithm); supported {
		body.checksum, body.Reader = additional, io.TeeReader(body.Reader, additional)
	}
	return body
}

func (b *digestingBody) GetDigests() (digest [16]byte, additional object.Checksum) {
	if b.checksum != nil {
		additional = object.Checksum{Algorithm: b.algorithm, Value: b.checksum.Sum(nil)}
	}
	return [16]byte(b.md5.Sum(nil)), additional
}

// RequireSHA256 implements object.HashingBody.
func (b *digestingBody) RequireSHA256() {
	b.sha256 = sha256.New()
	b.Reader = io.TeeReader(b.Reader, b.sha256)
}

// GetSHA256 implements object.HashingBody.
func (b *digestingBody) GetSHA256() [sha256.Size]byte { return [sha256.Size]byte(b.sha256.Sum(nil)) }
