package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// bodyHashing says what a write takes from the SHA-256 of the body that is being stored.
type bodyHashing struct {
	body                            object.HashingBody
	checksContent, hasContentDigest bool
	// sourceDigest, if known, is the body's ContentDigest, which then needs no hash.
	sourceDigest object.ContentDigest
}

// startHashing makes body compute its SHA-256, if it can, and write needs that for a ContentDigest (R28) or under the gateway's map (R41).
// An omitted content check costs only time, since the owner then asks for it.
func (g *Gateway) startHashing(write *pendingWrite, body digestedBody) (hashing bodyHashing) {
	if hashing.body, _ = body.(object.HashingBody); hashing.body == nil {
		return hashing
	}
	if write.Operation == metadatarpc.OperationPut {
		bucket := g.watcher.GetMap().FindBucket(write.request.Bucket)
		hashing.checksContent = bucket != nil && bucket.IsContentAddressed(write.name.Key)
	}
	hashing.hasContentDigest = write.Object.ETag.Suffix == 0 && g.endpoint.GetClusterVersion().IsActive(object.DigestVersion)
	if copied, isCopy := body.(*digestingBody); isCopy {
		hashing.sourceDigest = copied.sourceDigest
	}
	if hashing.checksContent || hashing.hasContentDigest && !hashing.sourceDigest.IsKnown() {
		hashing.body.RequireSHA256()
	}
	return hashing
}

// describeContent requires that the body has been read to its end. It replaces earlier results, since a copy may store several bodies.
func (h bodyHashing) describeContent(key string, content *object.Object) {
	content.ContentCheck, content.ContentDigest = object.ContentUnchecked, object.ContentDigest{}
	if h.checksContent {
		content.ContentCheck = object.CheckContent(key, h.body.GetSHA256())
	}
	if !h.hasContentDigest {
		return
	}
	if content.ContentDigest = h.sourceDigest; !h.sourceDigest.IsKnown() {
		content.ContentDigest = object.TruncateSHA256(h.body.GetSHA256())
	}
}

// commitCheckedContent commits a put or a completion whose owner has asked whether its stored bytes have the SHA-256 in its key (R41).
func (g *Gateway) commitCheckedContent(write *pendingWrite) (metadatarpc.Outcome, error) {
	if write.discardCause != nil {
		return metadatarpc.Outcome{}, write.discardCause
	}
	for range maxComparisonAttempts {
		// Even after a failure the owner may decide the write, as it does if a part no longer exists.
		checkErr := g.checkStoredContent(write)
		if isRequestAbandoned(checkErr) {
			return metadatarpc.Outcome{}, checkErr
		}
		if outcome, err := g.commitPointer(write); outcome.Status != metadatarpc.StatusNeedsContentCheck {
			return outcome, err
		}
		if errors.Is(checkErr, object.ErrDataLost) {
			return metadatarpc.Outcome{}, checkErr
		} else if checkErr != nil {
			return metadatarpc.Outcome{}, fmt.Errorf("%w: read the body for its SHA-256: %s", object.ErrUnavailable, checkErr.Error())
		}
	}
	return metadatarpc.Outcome{}, fmt.Errorf("%w: the parts were replaced %d times while their SHA-256 was computed", object.ErrUnavailable, maxComparisonAttempts)
}

// checkStoredContent sets the ContentCheck of write, unless it fails.
func (g *Gateway) checkStoredContent(write *pendingWrite) error {
	content, partsDigest, client, err := g.getStoredContent(write)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if content.Size > 0 {
		memory, err := g.reserveReaders(write, 1, content.Size)
		if err != nil {
			return err
		}
		defer memory.release()
		reader, err := g.data.Open(content.Pieces, 0, content.Size)
		if err != nil {
			return err
		}
		defer reader.Close()
		if _, err := io.Copy(hash, clientBoundReader{source: reader, client: client}); err != nil {
			return err
		}
	}
	write.Object.ContentCheck, write.ensureDetails().CheckedParts = object.CheckContent(write.name.Key, [sha256.Size]byte(hash.Sum(nil))), partsDigest
	return nil
}
