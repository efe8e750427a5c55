package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

func (g *Gateway) selectVolumeClass(write *pendingWrite) clustermap.VolumeClass {
	if write.Conditions.IfMatch != "" {
		return g.watcher.GetMap().GetVolatileClass(write.request.Bucket)
	}
	return g.watcher.GetMap().GetVolumeClass(write.request.Bucket, write.name.Key)
}

// digestedBody is the body of a request or of a copy.
type digestedBody interface {
	io.Reader
	GetDigests() (md5 [16]byte, checksum object.Checksum)
}

// observedBody passes the bytes that are read to crcs.
type observedBody struct {
	digestedBody
	crcs *checksum.CRCSet
}

func (b observedBody) Read(data []byte) (int, error) {
	count, err := b.digestedBody.Read(data)
	_, _ = b.crcs.Write(data[:count])
	return count, err
}

// measuredBody counts the bytes of a body of an unknown size.
type measuredBody struct {
	digestedBody
	size int64
}

func (b *measuredBody) Read(data []byte) (int, error) {
	count, err := b.digestedBody.Read(data)
	b.size += int64(count)
	return count, err
}

// storeBody returns once body is verified and has its synced copies (P1), or was discarded because write will not be accepted.
func (g *Gateway) storeBody(write *pendingWrite, body digestedBody, size int64) (err error) {
	write.hashing = g.startHashing(write, body)
	if write.needsCRCs {
		crcs := checksum.NewCRCSet()
		body = observedBody{body, crcs}
		defer func() { write.Details.CRCs = crcs.Encode() }()
	}
	var measured *measuredBody
	if size == object.UnknownSize {
		measured = &measuredBody{digestedBody: body}
		body = measured
	}
	switch {
	case write.isRefused():
		write.permit.Suspend()
		err = drainBody(body)
	case size > maxBufferedBytes && write.Conditions != (object.Conditions{}) && write.turn == nil: // An early read would miss the earlier writes (R34).
		err = g.storeLargeConditionalBody(write, body, size)
	default:
		err = g.storePieces(write, body, size)
	}
	if err != nil {
		return err
	}
	if measured != nil {
		size = measured.size
	}
	describeStoredBody(write, body, size)
	return nil
}

// describeStoredBody is describeBody for a body that has been stored or discarded.
func describeStoredBody(write *pendingWrite, body digestedBody, size int64) {
	if describeBody(write, body, size); write.discardCause != nil {
		write.omitBody(size, write.discardCause)
	}
}

func (g *Gateway) storePieces(write *pendingWrite, body io.Reader, size int64) error {
	pieces, err := g.writePieces(write, body, size)
	return g.acceptPieces(write, body, size, pieces, err)
}

// acceptPieces takes the result of storing body. It waits only if size exceeds maxDiscardedBytes.
func (g *Gateway) acceptPieces(write *pendingWrite, body io.Reader, size int64, pieces []object.Piece, err error) error {
	if write.Object.Pieces, write.discardCause = pieces, nil; err != nil && errors.Is(err, object.ErrInsufficientStorage) {
		return g.discardBody(write, body, size, err)
	}
	return err
}

// startStoring stores a body of at most pacedBytes under the write's permit. receiver must call finishStoring.
func (g *Gateway) startStoring(write *pendingWrite, body io.Reader, size int64, receiver sched.Receiver[object.Piece]) {
	now := g.endpoint.Runtime.Now()
	if err := g.data.CheckOutage(now - write.admissionWait); err != nil {
		write.permit.Suspend()
		receiver.HandleResult(object.Piece{}, err)
		return
	}
	write.storingGates, write.storingSince = write.getShard().findOwner(), now
	write.storingGates.storingCost.Add(int64(write.permit.Cost))
	g.data.StartWrite(body, size, g.selectVolumeClass(write), write.getDeadline(now), receiver)
}

// finishStoring returns the pieces of a body whose result is piece.
func (g *Gateway) finishStoring(write *pendingWrite, piece object.Piece) []object.Piece {
	if gates := write.storingGates; gates != nil {
		now := g.endpoint.Runtime.Now()
		gates.finishStoring(int64(write.permit.Cost), write.storingSince, now)
		write.storingGates, write.storageWait = nil, write.storageWait+now-write.storingSince
	}
	if piece.Length == 0 {
		return nil
	}
	write.pieceStorage[0] = piece
	return write.pieceStorage[:]
}

// writePieces waits for a small body's batch. A large body lasts as long as its client takes, so it is a transfer.
func (g *Gateway) writePieces(write *pendingWrite, body io.Reader, size int64) ([]object.Piece, error) {
	if size <= pacedBytes {
		piece, err := sched.WaitForResult(g.endpoint.Runtime, func(receiver sched.Receiver[object.Piece]) { g.startStoring(write, body, size, receiver) })
		return g.finishStoring(write, piece), err
	}
	write.permit.Suspend()
	write.admissionWait = 0 // The transfer has made progress since.
	pieces, err := g.data.Write(uploadReader{body, g.newWriteTransfer(g.admission.uploads, write)}, size, g.selectVolumeClass(write))
	if errors.Is(err, flow.ErrRefused) {
		g.recordRefusal(write.permit.Tenant, Bottleneck{Role: RoleStorage})
		return nil, object.ErrOverloaded
	}
	return pieces, err
}

// describeBody requires that body has been read to its end.
func describeBody(write *pendingWrite, body digestedBody, size int64) {
	write.Object.Size = size
	write.Object.ETag.Digest, write.Object.Attributes.Checksum = body.GetDigests()
	write.hashing.describeContent(write.name.Key, &write.Object)
}

func drainBody(body io.Reader) error {
	if _, err := io.Copy(io.Discard, body); err != nil {
		return fmt.Errorf("read the body: %w", err)
	}
	return nil
}

// omitBody gives write a pointer into volume 0, which no map lists. So the owner replays its outcome or refuses
// its condition if it can, and otherwise rejects the pointer (R19), after which commitWrite returns cause.
func (write *pendingWrite) omitBody(size int64, cause error) {
	write.Object.Pieces, write.discardCause = []object.Piece{{Length: size}}, cause
}

// DeleteObject deletes a key, if its conditions hold.
func (g *Gateway) DeleteObject(input *object.Write) error { return g.deleteKey(input, nil) }

// DeleteBatchEntry is DeleteObject for an entry of DeleteObjects.
func (g *Gateway) DeleteBatchEntry(input *object.Write, entry object.BatchEntry) error {
	return g.deleteKey(input, &entry)
}

func (g *Gateway) deleteKey(input *object.Write, entry *object.BatchEntry) error {
	scope, extension := requestScope{operation: object.NameDelete}, []byte(nil)
	if entry != nil {
		scope, extension = requestScope{operation: object.NameDeleteBatch, variantIndex: entry.VariantIndex}, binary.AppendUvarint(nil, entry.Fingerprint)
	}
	write, err := g.beginWrite(input, metadatarpc.OperationDelete, scope, 0)
	if err != nil {
		return err
	}
	defer write.permit.Release()
	if entry != nil && write.mayBeRetry { // Formats 1 to 3 used the ID of a single deletion. The map does not date the upgrade from format 3.
		write.ensureDetails().Format1RequestID = g.deriveRequestID(input, requestScope{operation: object.NameDelete})
	}
	write.setFingerprint(computeFingerprint(input, nil, nil), extension)
	if sent := write.findFormat1Input(input); sent != nil {
		write.format1.dated = computeFingerprint(sent, nil, nil)
	}
	_, err = g.commitWrite(write)
	return err
}
