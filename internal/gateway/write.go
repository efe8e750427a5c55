package gateway

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// maxUploadAttempts limits how often a body is moved because its volume was condemned before the commit.
const maxUploadAttempts = 3

// pendingWrite is a write and its envelope, in one allocation.
type pendingWrite struct {
	metadatarpc.Write
	name    object.Name
	request metadatarpc.Request
}

// beginWrite stamps a request with its ID and the cluster time of its arrival (R16).
func (g *Gateway) beginWrite(input *object.Write, name operationName, operation metadatarpc.Operation) (*pendingWrite, error) {
	if _, err := g.resolveBucket(input.Bucket); err != nil {
		return nil, err
	}
	write := &pendingWrite{name: input.Name, Write: metadatarpc.Write{
		Operation: operation, Stamp: g.watcher.GetMap().ClusterTime, Administrator: input.Administrator, Conditions: input.Conditions,
	}}
	write.Object.Creator.ID = g.deriveRequestID(input, name)
	write.request.Write = &write.Write
	return write, nil
}

// commitWrite returns the outcome of write. It never deletes the write's pieces (R17).
func (g *Gateway) commitWrite(write *pendingWrite) (metadatarpc.Outcome, error) {
	for attempt := 1; ; attempt++ {
		reply, err := g.callOwner(write.name, &write.request)
		if err != nil {
			return metadatarpc.Outcome{}, err
		}
		if reply.Status == metadatarpc.StatusStampExpired {
			g.watcher.RequestRefresh()
		}
		if reply.Status != metadatarpc.StatusVolumeRejected || attempt == maxUploadAttempts {
			return reply.Outcome, reply.Status.GetError()
		}
		if err := g.movePieces(write, reply.MapVersion); err != nil {
			return metadatarpc.Outcome{}, fmt.Errorf("%w: move the body out of a condemned volume: %w", object.ErrUnavailable, err)
		}
	}
}

// movePieces uploads the body again from its first copy, since the client's stream is consumed (R19).
func (g *Gateway) movePieces(write *pendingWrite, ownerVersion clustermap.Version) error {
	g.watcher.WaitForVersion(ownerVersion, g.options.HoldTimeout)
	reader, err := g.data.Open(write.Object.Pieces, 0, write.Object.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	pieces, err := g.data.Write(reader, write.Object.Size, selectVolumeClass(write.Conditions))
	if err == nil {
		write.Object.Pieces = pieces
	}
	return err
}

func selectVolumeClass(conditions object.Conditions) clustermap.VolumeClass {
	if conditions.IfMatch != "" {
		return clustermap.ClassVolatile
	}
	return clustermap.ClassStable
}

// PutObject stores an object or a part, from a request body or by copy.
func (g *Gateway) PutObject(input *object.PutInput) (object.WriteResult, error) {
	if input.Source != nil {
		return g.copyObject(input)
	}
	write, err := g.beginPut(input, namePut, namePutPart)
	if err == nil {
		err = g.storeBody(write, input.Body, input.Size)
	}
	if err != nil {
		return object.WriteResult{}, err
	}
	content := appendPutTarget(append(make([]byte, 0, 64), write.Object.ETag.Digest[:]...), input)
	write.Object.Creator.Fingerprint = computeFingerprint(&input.Write, input.Headers, content)
	outcome, err := g.commitWrite(write)
	return outcome.Result, err
}

func (g *Gateway) beginPut(input *object.PutInput, objectName, partName operationName) (*pendingWrite, error) {
	name, operation := objectName, metadatarpc.OperationPut
	if input.UploadID != "" {
		name, operation = partName, metadatarpc.OperationPutPart
	}
	write, err := g.beginWrite(&input.Write, name, operation)
	if err != nil {
		return nil, err
	}
	if input.UploadID == "" {
		write.Object.Attributes.Headers = input.Headers
	}
	if input.UploadID != "" || input.Source != nil {
		write.Details = &metadatarpc.WriteDetails{UploadID: input.UploadID, PartNumber: input.PartNumber}
	}
	return write, nil
}

// storeBody returns once body is verified and has two synced copies (P1).
func (g *Gateway) storeBody(write *pendingWrite, body object.Body, size int64) (err error) {
	version := &write.Object
	if version.Pieces, err = g.data.Write(body, size, selectVolumeClass(write.Conditions)); err != nil {
		return err
	}
	version.Size = size
	version.ETag.Digest, version.Attributes.Checksum = body.GetDigests()
	return nil
}

// DeleteObject deletes a key, if its conditions hold.
func (g *Gateway) DeleteObject(input *object.Write) error {
	write, err := g.beginWrite(input, nameDelete, metadatarpc.OperationDelete)
	if err != nil {
		return err
	}
	write.Object.Creator.Fingerprint = computeFingerprint(input, nil, nil)
	_, err = g.commitWrite(write)
	return err
}
