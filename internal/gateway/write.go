package gateway

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func (g *Gateway) selectVolumeClass(write *pendingWrite) clustermap.VolumeClass {
	if write.Conditions.IfMatch != "" {
		return clustermap.ClassVolatile
	}
	return g.watcher.GetMap().GetVolumeClass(write.request.Bucket, write.name.Key)
}

// PutObject stores an object from a request body.
func (g *Gateway) PutObject(input *object.PutInput) (object.WriteResult, error) {
	write, err := g.beginWrite(&input.Write, metadatarpc.OperationPut, requestScope{operation: namePut})
	if err == nil {
		err = g.storeBody(write, input.Body, input.Size)
	}
	if err != nil {
		return object.WriteResult{}, err
	}
	write.Object.Attributes.Headers = input.Headers
	write.Object.Creator.Fingerprint = computeBodyFingerprint(&input.Write, input.Headers, write.Object.ETag, object.PartName{})
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

// storeBody returns once body is verified and has two synced copies (P1), or was discarded for lack of space.
func (g *Gateway) storeBody(write *pendingWrite, body object.Body, size int64) (err error) {
	version := &write.Object
	write.spaceErr = nil
	if version.Pieces, err = g.data.Write(body, size, g.selectVolumeClass(write)); errors.Is(err, object.ErrInsufficientStorage) {
		err = g.discardBody(write, body, size, err)
	}
	if err != nil {
		return err
	}
	version.Size = size
	version.ETag.Digest, version.Attributes.Checksum = body.GetDigests()
	return nil
}

// DeleteObject deletes a key, if its conditions hold.
func (g *Gateway) DeleteObject(input *object.Write) error {
	write, err := g.beginWrite(input, metadatarpc.OperationDelete, requestScope{operation: nameDelete})
	if err != nil {
		return err
	}
	write.Object.Creator.Fingerprint = computeFingerprint(input, nil, nil)
	_, err = g.commitWrite(write)
	return err
}
