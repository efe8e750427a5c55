package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

// maxComparisonAttempts limits how often a put is compared again, because the version changed or moved meanwhile.
const maxComparisonAttempts = 4

// comparisonReaderCount is the memory of a comparison, in readers: those of both bodies, and as much as a third for its scratch buffer.
const comparisonReaderCount = 3

// comparedPartsPerPage is the limit of each listing of the parts that a comparison reads.
const comparedPartsPerPage = 1000

// commitComparedPut commits a put or a completion that a create-only rule admits only if its bytes equal the current version's (R31).
func (g *Gateway) commitComparedPut(write *pendingWrite) (metadatarpc.Outcome, error) {
	cause := "it keeps changing"
	for range maxComparisonAttempts {
		// Even after a failure the owner may decide the put, as it does if the key is now absent.
		comparisonErr := g.compareWithCurrent(write)
		if isRequestAbandoned(comparisonErr) {
			return metadatarpc.Outcome{}, comparisonErr
		} else if comparisonErr != nil {
			cause = comparisonErr.Error()
		}
		if outcome, err := g.commitPointer(write); outcome.Status != metadatarpc.StatusNeedsComparison {
			return outcome, err
		}
		if errors.Is(comparisonErr, object.ErrDataLost) { // An equal MD5 does not prove that the lost bytes were the same.
			return metadatarpc.Outcome{}, comparisonErr
		}
	}
	return metadatarpc.Outcome{}, fmt.Errorf("%w: compare the body with the key's current version: %s", object.ErrUnavailable, cause)
}

// isRequestAbandoned reports whether err, which may be nil, ends a write without another call to its owner.
func isRequestAbandoned(err error) bool {
	return errors.Is(err, object.ErrOverloaded) || errors.Is(err, object.ErrClientGone)
}

// getStoredContent returns the size and the pieces of a put or a completion, before they are read. The read ends once client, which may be nil, is gone.
func (g *Gateway) getStoredContent(write *pendingWrite) (content *object.Object, partsDigest metadatarpc.PartsDigest, client object.Client, err error) {
	if write.Operation == metadatarpc.OperationCompleteUpload {
		write.permit.Suspend()
		content, partsDigest, err = g.joinListedParts(write)
		return content, partsDigest, write.request.Client, err // Like a copy, a small request causes long reads.
	}
	if write.Object.Size > pacedBytes {
		write.permit.Suspend()
	}
	return &write.Object, partsDigest, nil, nil
}

// compareWithCurrent adds the key's current version and the result of the comparison to write.Details, unless it fails.
func (g *Gateway) compareWithCurrent(write *pendingWrite) error {
	content, partsDigest, client, err := g.getStoredContent(write)
	if err != nil {
		return err
	}
	current, err := g.HeadObject(write.name)
	if err != nil {
		return err
	}
	g.suspendIfUnreachable(write, current)
	current = current.SelectRange(0, content.Size)
	memory, err := g.reserveReaders(write, comparisonReaderCount, content.Size)
	if err != nil {
		return err
	}
	defer memory.release()
	isEqual, err := g.hasEqualBytes(content, current, client)
	if err == nil {
		details := write.ensureDetails()
		details.ComparedVersion, details.ComparedParts, details.HasEqualBytes = metadatarpc.GetVersionID(current), partsDigest, isEqual
	}
	return err
}

// joinListedParts returns the size and the pieces of the object that the completion write would store now, and the digest of its parts.
func (g *Gateway) joinListedParts(write *pendingWrite) (joined *object.Object, digest metadatarpc.PartsDigest, err error) {
	if write.startProgress != nil {
		write.startProgress()
		write.startProgress = nil
	}
	joined = new(object.Object)
	for listed := write.Details.Parts; len(listed) > 0; {
		list := &metadatarpc.PartList{UploadID: write.Details.UploadID, AfterNumber: listed[0].Number - 1, Limit: comparedPartsPerPage, IncludePieces: true}
		page, err := g.readPartPage(write.name, &metadatarpc.Request{PartList: list, Client: write.request.Client})
		if err != nil {
			return nil, digest, err
		}
		if len(page.Parts) == 0 || page.Parts[0].Number != listed[0].Number {
			return nil, digest, fmt.Errorf("%w: number=%d", object.ErrInvalidPart, listed[0].Number)
		}
		for index := range page.Parts {
			if part := &page.Parts[index]; len(listed) > 0 && part.Number == listed[0].Number {
				digest.AddPart(part)
				joined.Size, joined.Pieces, listed = joined.Size+part.Object.Size, append(joined.Pieces, part.Object.Pieces...), listed[1:]
			}
		}
	}
	return joined, digest, nil
}

// hasEqualBytes reads both bodies from the storage servers, until client, which may be nil, is gone. Unlike OpenObject, it follows neither to other pieces.
func (g *Gateway) hasEqualBytes(left, right *object.Object, client object.Client) (bool, error) {
	if left.Size != right.Size || left.Size == 0 {
		return left.Size == right.Size, nil
	}
	var readers [2]io.Reader
	for index, version := range [...]*object.Object{left, right} {
		reader, err := g.data.Open(version.Pieces, 0, version.Size)
		if err != nil {
			return false, err
		}
		defer reader.Close()
		readers[index] = clientBoundReader{source: reader, client: client}
	}
	stepBytes := min(left.Size, pacedBytes)
	scratch := buffer.Allocate(2 * int(stepBytes))
	defer scratch.Release()
	for remainingBytes := left.Size; remainingBytes > 0; remainingBytes -= stepBytes {
		length := min(remainingBytes, stepBytes)
		leftBytes, rightBytes := scratch.Bytes[:length], scratch.Bytes[length:2*length]
		_, leftErr := io.ReadFull(readers[0], leftBytes)
		_, rightErr := io.ReadFull(readers[1], rightBytes)
		if err := errors.Join(leftErr, rightErr); err != nil || !bytes.Equal(leftBytes, rightBytes) {
			return false, err
		}
	}
	return true, nil
}
