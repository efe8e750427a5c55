package metadata

import (
	"sync/atomic"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// hotBodySlotCount limits the memory of hotBodies to this many times metadatarpc.MaxHotBodyBytes.
const hotBodySlotCount = 256

// hotBodies holds the latest bodies of keys that change often, so that a gateway gets a new version's
// bytes with its lookup. A gateway files them under their piece, whose bytes never change, so an old entry is harmless.
type hotBodies [hotBodySlotCount]atomic.Pointer[hotBody]

type hotBody struct {
	keyHash uint64
	body    metadatarpc.HotBody
	// sent has a bit for each metadatarpc.ReaderID that has the body. So many readers of one key cost its owner no bandwidth.
	sent [metadatarpc.MaxReaderID/64 + 1]atomic.Uint64
}

func (h *hotBodies) getSlot(keyHash uint64) *atomic.Pointer[hotBody] {
	return &h[(keyHash>>32)%hotBodySlotCount]
}

// addBody keeps content, the bytes of pieces, unless it is empty or too large. writer has the body already.
func (h *hotBodies) addBody(keyHash uint64, pieces []object.Piece, content []byte, writer metadatarpc.ReaderID) {
	if len(pieces) == 1 && len(content) > 0 && len(content) <= metadatarpc.MaxHotBodyBytes {
		entry := &hotBody{keyHash: keyHash, body: metadatarpc.HotBody{Piece: pieces[0], Bytes: content}}
		entry.markSent(writer)
		h.getSlot(keyHash).Store(entry)
	}
}

// takeBody returns nil unless the key has a body that reader has not received.
func (h *hotBodies) takeBody(keyHash uint64, reader metadatarpc.ReaderID) *metadatarpc.HotBody {
	if entry := h.getSlot(keyHash).Load(); entry != nil && entry.keyHash == keyHash && entry.markSent(reader) {
		return &entry.body
	}
	return nil
}

// markSent reports whether reader is valid and was not marked before.
func (b *hotBody) markSent(reader metadatarpc.ReaderID) bool {
	if reader == 0 || reader > metadatarpc.MaxReaderID {
		return false
	}
	bit := uint64(1) << (reader % 64)
	return b.sent[reader/64].Or(bit)&bit == 0
}
