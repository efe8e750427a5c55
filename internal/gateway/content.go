package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// startContentCheck returns body if write needs its SHA-256 under the gateway's map, and body will compute that. Otherwise it returns nil.
// A wrong nil costs only time, since the owner then asks for the check (R41).
func (g *Gateway) startContentCheck(write *pendingWrite, body digestedBody) object.HashingBody {
	hashing, canHash := body.(object.HashingBody)
	if !canHash || write.Operation != metadatarpc.OperationPut {
		return nil
	}
	if bucket := g.watcher.GetMap().FindBucket(write.request.Bucket); bucket == nil || !bucket.IsContentAddressed(write.name.Key) {
		return nil
	}
	hashing.RequireSHA256()
	return hashing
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
