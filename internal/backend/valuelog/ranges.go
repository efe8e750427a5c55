package valuelog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/platform/buffer"
)

// A lookup in the index needs one block of a value that holds 16. The first read of a range verifies the whole
// value, and keeps a checksum of each of its pages in memory. Later ones read and verify only the pages of their range.

// pageBytes is the size of the parts of a value, from its start, that have a checksum each.
const pageBytes = 4 << 10

func computePageChecksums(pages []byte) []uint32 {
	checksums := make([]uint32, 0, (len(pages)+pageBytes-1)/pageBytes)
	for page := range slices.Chunk(pages, pageBytes) {
		checksums = append(checksums, uint32(xxh3.Hash(page)))
	}
	return checksums
}

// ReadCachedRange returns the range that selected names, if key's value has checksum, is small, and
// is in the page cache. In any other case, damage included, it returns nil without blocking.
func (l *Log) ReadCachedRange(key []byte, checksum uint64, selected backend.GetOptions) *buffer.Buffer {
	source, holder, _ := l.pinValue(key)
	if holder == nil {
		return nil
	}
	defer l.users.Done()
	defer holder.readerCount.Add(-1)
	length := int(source.length)
	if source.checksum != checksum || length > maxCachedReadBytes || selected.Offset >= length {
		return nil
	}
	l.mutex.Lock()
	checksums := holder.pageChecksums[source.offset]
	l.mutex.Unlock()
	start, end := 0, length
	if checksums != nil {
		start = selected.Offset / pageBytes * pageBytes
	}
	if checksums != nil && selected.Length > 0 {
		end = min(length, (selected.Offset+selected.Length+pageBytes-1)/pageBytes*pageBytes)
	}
	pages := buffer.Allocate(end - start)
	defer pages.Release()
	if l.readSegment(holder, pages.Bytes, int64(source.offset)+int64(start), readPageCache) != nil {
		return nil
	}
	if actual := computePageChecksums(pages.Bytes); checksums == nil && xxh3.Hash(pages.Bytes) == checksum {
		l.storePageChecksums(holder, source.offset, actual)
	} else if checksums == nil || !slices.Equal(actual, checksums[start/pageBytes:][:len(actual)]) {
		return nil
	}
	selected.Offset -= start
	return buffer.Clone(selected.ClipValue(pages.Bytes))
}

func (l *Log) storePageChecksums(holder *segment, offset uint32, checksums []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if holder.pageChecksums == nil {
		holder.pageChecksums = map[uint32][]uint32{}
	}
	holder.pageChecksums[offset] = checksums
}
