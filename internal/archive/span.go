package archive

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"tenure/internal/archive/store"
)

const (
	checksumBytes = 8
	// MaxBodySpanBytes limits each span of a body.
	MaxBodySpanBytes = 8 << 20
	// maxSpanBytes also fits a block with the entry of the largest object.
	maxSpanBytes = 64 << 20
	// ReadSpans reads across up to maxSkippedBytes between two spans, until a request has maxRequestBytes.
	maxSkippedBytes = 64 << 10
	maxRequestBytes = 16 << 20
)

// GetEnd returns the offset after the span's checksum.
func (s Span) GetEnd() int64 { return s.Offset + s.Length + checksumBytes }

// computeChecksum depends on the location, so bytes of another file or offset fail it.
func (s Span) computeChecksum(payload []byte) uint64 {
	return xxh3.HashSeed(payload, s.File.Nonce+uint64(s.Offset))
}

// ReadSpans returns the verified bytes of each of spans. Those that are close to each other in a file share one request.
func ReadSpans(source store.Store, spans []Span) ([][]byte, error) {
	payloads, order := make([][]byte, len(spans)), make([]int, len(spans))
	for index, span := range spans {
		if order[index] = index; span.Offset < 0 || span.Length < 0 || span.Length > maxSpanBytes {
			return nil, fmt.Errorf("read %s: %w: a span has offset=%d length=%d", span.File.GetName(), ErrDamaged, span.Offset, span.Length)
		}
	}
	slices.SortFunc(order, func(left, right int) int { return compareSpans(spans[left], spans[right]) })
	for len(order) > 0 {
		first, count := spans[order[0]], 1
		end := first.GetEnd()
		for ; count < len(order); count++ {
			next := spans[order[count]]
			if next.File != first.File || next.Offset > end+maxSkippedBytes || next.GetEnd()-first.Offset > maxRequestBytes {
				break
			}
			end = max(end, next.GetEnd())
		}
		content, err := source.Get(first.File.GetName(), first.Offset, end-first.Offset)
		if err != nil {
			return nil, err
		}
		for _, index := range order[:count] {
			span := spans[index]
			stored := content[span.Offset-first.Offset:]
			if payloads[index] = stored[:span.Length:span.Length]; binary.LittleEndian.Uint64(stored[span.Length:]) != span.computeChecksum(payloads[index]) {
				return nil, fmt.Errorf("read %s: %w: the %d bytes at offset=%d fail their checksum", span.File.GetName(), ErrDamaged, span.Length, span.Offset)
			}
		}
		order = order[count:]
	}
	return payloads, nil
}

func compareSpans(left, right Span) int {
	if order := compareFiles(left.File, right.File); order != 0 {
		return order
	}
	return int(left.Offset - right.Offset)
}

func decodeSpan(source store.Store, span Span, record msgp.Unmarshaler) error {
	payloads, err := ReadSpans(source, []Span{span})
	if err != nil {
		return err
	}
	if _, err := record.UnmarshalMsg(payloads[0]); err != nil {
		return fmt.Errorf("read %s: %w: decode offset=%d: %w", span.File.GetName(), ErrDamaged, span.Offset, err)
	}
	return nil
}

// OpenBody returns a reader of the concatenation of spans, which holds one of them in memory. For many small bodies, use ReadSpans.
func OpenBody(source store.Store, spans []Span) io.Reader {
	return &bodyReader{source: source, spans: spans}
}

type bodyReader struct {
	source store.Store
	spans  []Span
	unread []byte
}

func (r *bodyReader) Read(destination []byte) (int, error) {
	for len(r.unread) == 0 {
		if len(r.spans) == 0 {
			return 0, io.EOF
		}
		payloads, err := ReadSpans(r.source, r.spans[:1])
		if err != nil {
			return 0, err
		}
		r.unread, r.spans = payloads[0], r.spans[1:]
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
