package extent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/flow"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// segment is length bytes of piece, starting at offset within it. It spans at most chunkRecordCount records.
type segment struct {
	piece          object.Piece
	offset, length int64
}

// getSegment returns the first segment of the length bytes at offset within piece, of at most maxRecordCount records.
func getSegment(piece object.Piece, offset, length, maxRecordCount int64) segment {
	limit := maxRecordCount*record.PayloadSize - (piece.Offset+offset)%record.PayloadSize
	return segment{piece: piece, offset: offset, length: min(length, piece.Length-offset, limit)}
}

func (s segment) getRequest() storagerpc.ReadRequest {
	start := s.piece.Offset + s.offset
	return storagerpc.ReadRequest{
		Address:     record.Address{Volume: s.piece.Volume, Extent: s.piece.Extent, Index: start / record.PayloadSize},
		RecordCount: record.GetCount(start%record.PayloadSize + s.length),
	}
}

// extractPayload fills data with the segment's bytes, and verifies Piece.Checksum if they cover it.
func (s segment) extractPayload(data, records []byte) error {
	record.GetPayload(data, records, int((s.piece.Offset+s.offset)%record.PayloadSize))
	covered := min(s.piece.Length, smallBodyBytes)
	if s.offset == 0 && s.length >= covered && envelope.ComputeChecksum(data[:covered]) != s.piece.Checksum {
		return fmt.Errorf("%w: the records are valid, but do not match piece %+v", ErrCorrupt, s.piece)
	}
	return nil
}

// validatePiece returns an error if no server can have the bytes of piece.
func validatePiece(piece object.Piece) error {
	const maxOffset = record.MaxIndex * record.PayloadSize
	if piece.Volume == clustermap.LostVolumeID && piece.Length > 0 {
		return fmt.Errorf("%w: the version was restored without its bytes", object.ErrDataLost)
	}
	if piece.Offset < 0 || piece.Length <= 0 || piece.Length > maxOffset-piece.Offset {
		return fmt.Errorf("%w: piece %+v is outside any extent", ErrCorrupt, piece)
	}
	return nil
}

// Open returns a reader of length bytes at offset within the concatenation of
// pieces. It fetches the first bytes before it returns, so most failures come
// before a response has begun. The reader returns only verified bytes, and
// implements io.WriterTo. Its volumes are not deleted until the caller closes it.
func (c *Client) Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error) {
	return c.OpenLimited(pieces, offset, length, nil)
}

// OpenLimited is Open for a large range, each of whose segments is a step of limiter, unless that is nil.
func (c *Client) OpenLimited(pieces []object.Piece, offset, length int64, limiter flow.TransferLimiter) (io.ReadCloser, error) {
	var size int64
	for _, piece := range pieces {
		if err := validatePiece(piece); err != nil {
			return nil, err
		}
		size += piece.Length
	}
	if offset < 0 || length < 0 || length > size-offset {
		return nil, fmt.Errorf("read a body: offset=%d length=%d is outside size=%d", offset, length, size)
	}
	if length == 0 {
		return &memoryReader{}, nil
	}
	if len(pieces) == 1 && c.cache.isCacheable(pieces[0]) {
		body, err := c.readCached(pieces[0])
		if err != nil {
			return nil, err
		}
		return newMemoryReader(body[offset : offset+length]), nil
	}
	reader := &streamReader{client: c, limiter: limiter, pieces: pieces, offset: offset, unrequestedBytes: length, usesCache: c.cache.areSegmentsCacheable(length)}
	err := reader.loadSegment()
	// A segment that was requested ahead may fail, and is then read again much later.
	if loadedBytes := int64(len(reader.unread)); err == nil && loadedBytes < length {
		reader.leasedVolumes, err = c.reader.leasePieces(pieces, offset+loadedBytes, length-loadedBytes)
	}
	if err != nil {
		_ = reader.Close()
		return nil, err
	}
	return reader, nil
}

// OpenCached is Open for a body in the cache, and returns nil for any other. It never waits.
func (c *Client) OpenCached(pieces []object.Piece, offset, length int64) io.ReadCloser {
	if len(pieces) != 1 || !c.cache.isCacheable(pieces[0]) || offset < 0 || length <= 0 || length > pieces[0].Length-offset {
		return nil
	}
	if body := c.cache.getBody(pieces[0], false); body != nil {
		return newMemoryReader(body[offset : offset+length])
	}
	return nil
}

func (c *Client) readCached(piece object.Piece) ([]byte, error) {
	if body := c.cache.getBody(piece, true); body != nil {
		return body, nil
	}
	whole := segment{piece: piece, length: piece.Length}
	started, err := c.reader.startFetch(whole.getRequest(), nil)
	if err != nil {
		return nil, err
	}
	records, err := c.reader.finishFetch(started, false)
	if err != nil {
		return nil, err
	}
	defer records.Release()
	body := make([]byte, piece.Length)
	if err := whole.extractPayload(body, records.Bytes); err != nil {
		return nil, err
	}
	c.cache.addBody(piece, body)
	return body, nil
}

type memoryReader struct{ bytes.Reader }

func newMemoryReader(data []byte) *memoryReader {
	reader := &memoryReader{}
	reader.Reset(data)
	return reader
}

func (*memoryReader) Close() error { return nil }

// minSegmentRecordCount covers Piece.Checksum at any alignment.
const minSegmentRecordCount = smallBodyBytes/record.PayloadSize + 2

type pendingSegment struct {
	segment
	// Either fetch or cached is set.
	fetch  *fetch
	cached []byte
	// memoryBytes is the share of memoryBudgets.readAhead that the segment holds.
	memoryBytes int64
	// waitsForLastReplica is set by ResumeRead.
	waitsForLastReplica bool
}

// streamReader reads segments ahead as far as the client's memory budget
// allows. Without budget it continues with one small segment at a time, so slow
// consumers cannot stall the others.
type streamReader struct {
	client *Client
	// limiter may be nil.
	limiter   flow.TransferLimiter
	usesCache bool
	// The next segment to request starts at offset within the concatenation of pieces.
	pieces           []object.Piece
	offset           int64
	unrequestedBytes int64
	pending          []pendingSegment
	leasedVolumes    []clustermap.VolumeID

	current            *buffer.Buffer
	currentMemoryBytes int64
	unread             []byte
	err                error
}

func (r *streamReader) requestSegments() error {
	c := r.client
	for r.unrequestedBytes > 0 && len(r.pending) < c.options.StreamDepth {
		for r.offset >= r.pieces[0].Length {
			r.offset, r.pieces = r.offset-r.pieces[0].Length, r.pieces[1:]
		}
		next := pendingSegment{segment: getSegment(r.pieces[0], r.offset, r.unrequestedBytes, chunkRecordCount)}
		switch capacity := int64(buffer.GetCapacity(int(next.getRequest().RecordCount) * record.Size)); {
		case len(r.pending) == 0 && next.getRequest().RecordCount <= minSegmentRecordCount: // It would be read without budget too.
		case c.memory.readAhead.acquireMemory(getAccessKey(r.limiter), capacity, 0):
			next.memoryBytes = capacity
		case len(r.pending) > 0:
			return nil
		default:
			next.segment = getSegment(r.pieces[0], r.offset, r.unrequestedBytes, minSegmentRecordCount)
		}
		if isStarted, err := r.startSegment(&next); !isStarted {
			c.memory.readAhead.releaseMemory(getAccessKey(r.limiter), next.memoryBytes)
			return err
		}
		r.pending = append(r.pending, next)
		r.offset, r.unrequestedBytes = r.offset+next.length, r.unrequestedBytes-next.length
	}
	return nil
}

// startSegment returns false and no error if the limiter has no room for reading ahead.
func (r *streamReader) startSegment(next *pendingSegment) (isStarted bool, err error) {
	if r.usesCache {
		next.cached = r.client.cache.getSegment(next.segment)
	}
	var permit *flow.Permit
	switch {
	case r.limiter == nil:
	case len(r.pending) == 0:
		permit, err = r.limiter.StartStep(int(next.length))
	default:
		permit = r.limiter.TryStartStep(int(next.length))
	}
	if r.limiter != nil && permit == nil {
		return false, err
	}
	if next.cached != nil { // It still is a step, since only the first may be refused. Its latency says nothing about the storage servers.
		permit.Suspend()
		return true, nil
	}
	next.fetch, err = r.client.reader.startFetch(next.getRequest(), permit)
	return next.fetch != nil, err
}

// loadSegment makes the next segment's bytes unread, or returns io.EOF.
func (r *streamReader) loadSegment() error {
	r.releaseCurrent()
	if err := r.requestSegments(); err != nil {
		return err
	}
	if len(r.pending) == 0 {
		return io.EOF
	}
	next := r.pending[0]
	if next.cached != nil {
		r.pending[0] = pendingSegment{} // An evicted segment must not stay in memory without its budget.
		r.pending, r.currentMemoryBytes, r.unread = r.pending[1:], next.memoryBytes, next.cached
		return nil
	}
	records, err := r.client.reader.finishFetch(next.fetch, next.waitsForLastReplica)
	if errors.Is(err, errOneReplicaDeleted) {
		return err // next stays pending for ResumeRead.
	}
	r.pending, r.currentMemoryBytes = r.pending[1:], next.memoryBytes
	if err != nil {
		return err
	}
	r.current = records
	data := records.Bytes[:next.length] // The payloads move toward the start of their own buffer.
	if err := next.extractPayload(data, records.Bytes); err != nil {
		return err
	}
	if r.unread = data; r.usesCache {
		r.client.cache.offerSegment(next.segment, data)
	}
	return nil
}

// ResumeRead clears the error of the last read and returns true, if a held replica may still return its bytes.
// The next read waits for that replica for up to OperationTimeout.
func (r *streamReader) ResumeRead() bool {
	if !errors.Is(r.err, errOneReplicaDeleted) {
		return false
	}
	r.err, r.pending[0].waitsForLastReplica = nil, true
	return true
}

func (r *streamReader) releaseCurrent() {
	r.current.Release()
	r.client.memory.readAhead.releaseMemory(getAccessKey(r.limiter), r.currentMemoryBytes)
	r.current, r.currentMemoryBytes, r.unread = nil, 0, nil
}

func (r *streamReader) hasUnread() bool {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.loadSegment()
	}
	return r.err == nil
}

func (r *streamReader) Read(data []byte) (int, error) {
	if !r.hasUnread() {
		return 0, r.err
	}
	count := copy(data, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *streamReader) WriteTo(writer io.Writer) (int64, error) {
	var total int64
	for r.hasUnread() {
		count, err := writer.Write(r.unread)
		if total, r.unread = total+int64(count), r.unread[count:]; err != nil {
			return total, err
		}
	}
	if errors.Is(r.err, io.EOF) {
		return total, nil
	}
	return total, r.err
}

func (r *streamReader) Close() error {
	r.releaseCurrent()
	for _, abandoned := range r.pending {
		r.client.memory.readAhead.releaseMemory(getAccessKey(r.limiter), abandoned.memoryBytes)
	}
	r.client.reader.leases.releaseVolumes(r.leasedVolumes)
	r.pending, r.leasedVolumes, r.err = nil, nil, fs.ErrClosed
	return nil
}
