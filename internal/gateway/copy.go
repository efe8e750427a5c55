package gateway

import (
	"cmp"
	"crypto/md5"
	"errors"
	"hash"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
)

// maxCopyAttempts limits how often a copy restarts because its source was replaced and reclaimed.
const maxCopyAttempts = 4

func (g *Gateway) copyObject(input *object.PutInput) (object.WriteResult, error) {
	write, err := g.beginPut(input, nameCopy, nameCopyPart)
	if err != nil {
		return object.WriteResult{}, err
	}
	write.Object.Creator.Fingerprint = computeFingerprint(&input.Write, input.Headers, encodeCopyContent(input))
	if input.Source.Name == input.Name && input.UploadID == "" && input.ChecksumAlgorithm == "" {
		write.Operation = metadatarpc.OperationCopyInPlace
		write.Details.SourceConditions, write.Details.KeepHeaders = input.Source.Conditions, input.KeepSourceHeaders
	} else if err := g.copyBytes(write, input); err != nil {
		// The owner consults the request's outcome before any refusal is returned (R15).
		refusal, refused := metadatarpc.FindRefusal(err)
		if !refused {
			return object.WriteResult{}, err
		}
		write.Operation, write.Details.Refusal = metadatarpc.OperationRefuse, refusal
	}
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

func (g *Gateway) copyBytes(write *pendingWrite, input *object.PutInput) error {
	algorithm, err := g.selectCopyAlgorithm(input)
	if err != nil {
		return err
	}
	for range maxCopyAttempts {
		if err = g.copyCurrentVersion(write, input, algorithm); !errors.Is(err, object.ErrSuperseded) {
			return err
		}
	}
	return errors.Join(object.ErrUnavailable, err)
}

// selectCopyAlgorithm returns the checksum that the request or its upload asks for, if any.
func (g *Gateway) selectCopyAlgorithm(input *object.PutInput) (string, error) {
	if input.UploadID == "" || input.ChecksumAlgorithm != "" {
		return input.ChecksumAlgorithm, nil
	}
	upload, _, _, err := g.ListParts(input.Name, input.UploadID, 0, 0)
	if err != nil {
		return "", err
	}
	return upload.Attributes.Checksum.Algorithm, nil
}

func (g *Gateway) copyCurrentVersion(write *pendingWrite, input *object.PutInput, algorithm string) error {
	source := input.Source
	version, err := g.HeadObject(source.Name)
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
	reader, err := g.OpenObject(source.Name, version, source.Offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	if input.KeepSourceHeaders && input.UploadID == "" {
		write.Object.Attributes.Headers = version.Attributes.Headers
	}
	return g.storeBody(write, newDigestingBody(reader, cmp.Or(algorithm, version.Attributes.Checksum.Algorithm)), length)
}

// digestingBody computes the ETag and checksum of bytes that storage has already verified.
type digestingBody struct {
	io.Reader
	md5       hash.Hash
	algorithm string
	checksum  hash.Hash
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
