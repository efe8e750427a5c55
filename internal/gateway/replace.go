package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

// maxBufferedBytes is the size up to which a replace's body is read before it is stored, and
// above which a conditional write's upload lasts longer than a read of its key.
const maxBufferedBytes = 1 << 20

var (
	errConditionHolds = errors.New("the condition holds, so the owner needs the body")
	errConditionFalse = errors.New("the condition is false, so the body is not needed")
)

// reserveReplaceBuffer reports whether input is a replace that putReplace can serve now.
func (g *Gateway) reserveReplaceBuffer(input *object.PutInput) bool {
	return input.Conditions.NamesETag() && input.Size > 0 && input.Size <= maxBufferedBytes && g.replaceMemory.Acquire(input.Size, 0)
}

// putReplace stores the body of a replace only if it is likely to succeed. Otherwise it first sends
// the write without a body, which the owner refuses as any other (R5, R15), or rejects if its condition holds.
func (g *Gateway) putReplace(write *pendingWrite, input *object.PutInput) (outcome metadatarpc.Outcome, err error) {
	defer g.replaceMemory.Release(input.Size)
	if input.Size > pacedBytes {
		write.permit.Suspend() // The body may still be arriving.
	}
	write.hashing = g.startHashing(write, input.Body)
	body, err := readSmallBody(input.Body, input.Size)
	if err != nil {
		return outcome, err
	}
	defer body.Release()
	describeBody(write, input.Body, input.Size)
	write.setPutFingerprint(input)
	predicted := g.contention.predictReplace(clustermap.HashKey(write.request.Bucket, write.name.Key), input.Conditions.IfMatch)
	// The If-Match of a refused pipelined write may never have been the key's ETag, and becomes it when the client sends its chain again.
	defer func() {
		predicted.release(err == nil || write.turn == nil && errors.Is(err, object.ErrPreconditionFailed))
	}()
	if predicted.isStale {
		if predicted.delay > 0 {
			write.permit.Suspend()
			g.endpoint.Runtime.Sleep(predicted.delay)
		}
		write.omitBody(input.Size, errConditionHolds)
		if outcome, err = g.commitWrite(write); !errors.Is(err, errConditionHolds) {
			return outcome, err
		}
	}
	if err = g.storePieces(write, write.describeSuccessor(bytes.NewReader(body.Bytes)), input.Size); err != nil {
		return outcome, err
	}
	if predicted.isHot && input.Size <= metadatarpc.MaxHotBodyBytes && (write.turn == nil || !write.turn.HasSuccessor()) {
		write.HotBody, write.Reader = body.Bytes, g.readerID
	}
	return g.commitWrite(write)
}

// readSmallBody reads body to io.EOF, which is when a request body has verified its digests.
func readSmallBody(body io.Reader, size int64) (*buffer.Buffer, error) {
	data := buffer.Allocate(int(size))
	for filled := int64(0); filled <= size; {
		// The last call reads into a spare byte, which a body of the declared size leaves alone.
		target := data.Bytes[filled:]
		if len(target) == 0 {
			target = make([]byte, 1)
		}
		count, err := body.Read(target)
		if filled += int64(count); errors.Is(err, io.EOF) && filled == size {
			return data, nil
		} else if err != nil {
			return nil, fmt.Errorf("read the body: %w", err)
		}
	}
	return nil, fmt.Errorf("read the body: it is longer than its declared size=%d", size)
}

// abortableBody fails with errConditionFalse once a read of the key has shown that a condition is false.
type abortableBody struct {
	io.Reader
	// refusal is 0, or the status that the condition got.
	refusal atomic.Uint32
}

func (b *abortableBody) Read(data []byte) (int, error) {
	if b.refusal.Load() != 0 {
		return 0, errConditionFalse
	}
	return b.Reader.Read(data)
}

// storeLargeConditionalBody reads the key while the upload begins, so it delays no write. If the condition is false, it
// reads the rest of the body only for its fingerprint. The read is confirmed (R5), and the owner records the refusal (R15).
func (g *Gateway) storeLargeConditionalBody(write *pendingWrite, body io.Reader, size int64) error {
	source, name, conditions := &abortableBody{Reader: body}, write.name, write.Conditions
	g.endpoint.Runtime.GoOnLoop(func() {
		if current, err := g.HeadObject(name); err == nil || errors.Is(err, object.ErrNoSuchKey) {
			if status := metadatarpc.EvaluateConditions(conditions, current); status != metadatarpc.StatusOK {
				source.refusal.Store(uint32(status))
			}
		}
	})
	if err := g.storePieces(write, source, size); !errors.Is(err, errConditionFalse) {
		return err
	}
	write.setRefusal(metadatarpc.Status(source.refusal.Load()))
	return drainBody(body)
}
