package valuelog

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
)

// maxCachedReadBytes limits the time that ReadCached spends on copying.
const maxCachedReadBytes = 256 << 10

// Read returns the verified value of key, or localstore.ErrNotFound. It blocks its thread.
func (l *Log) Read(key []byte) (*buffer.Buffer, error) {
	value, _, err := l.readValue(key, false)
	return value, err
}

// ReadCached is Read for a small value in the page cache. In any other case it returns nil without blocking.
func (l *Log) ReadCached(key []byte) *buffer.Buffer {
	value, _, _ := l.readValue(key, true)
	return value
}

func (l *Log) readValue(key []byte, isCachedOnly bool) (*buffer.Buffer, location, error) {
	source, holder, err := l.pinValue(key)
	if err != nil {
		return nil, source, err
	} else if source.length == 0 {
		return buffer.Wrap(nil), source, nil
	}
	defer l.users.Done()
	defer holder.readerCount.Add(-1)
	if isCachedOnly && source.length > maxCachedReadBytes {
		return nil, source, errNotCached
	}
	reader, err := l.getReader(holder, isCachedOnly)
	if err != nil {
		return nil, source, err
	}
	value := buffer.Allocate(int(source.length))
	if !isCachedOnly {
		err = readFully(reader, value.Bytes, int64(source.offset))
	} else if !reader.ReadCached(value.Bytes, int64(source.offset)) {
		err = errNotCached
	}
	if err == nil && xxh3.Hash(value.Bytes) != source.checksum {
		err = fmt.Errorf("%w: the value at offset %d of %s fails its checksum", backendrpc.ErrCorrupt, source.offset, getSegmentName(source.segment))
	}
	if err != nil {
		value.Release()
		return nil, source, err
	}
	return value, source, nil
}

// pinValue keeps the segment of a value that is not empty from being reused or closed.
func (l *Log) pinValue(key []byte) (location, *segment, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source, exists := l.index[string(key)]
	holder := l.segments[source.segment]
	switch {
	case l.isClosed:
		return source, nil, localstore.ErrClosed
	case !exists:
		return source, nil, localstore.ErrNotFound
	case source.length == 0:
		return source, nil, nil
	case holder == nil:
		return source, nil, fmt.Errorf("%w: the file %s is missing", backendrpc.ErrCorrupt, getSegmentName(source.segment))
	}
	holder.readerCount.Add(1)
	l.users.Add(1)
	return source, holder, nil
}

// getReader returns the Reader of a pinned segment. A file is opened by its first read, so that their number is not limited by descriptors.
func (l *Log) getReader(holder *segment, isCachedOnly bool) (Reader, error) {
	l.mutex.Lock()
	reader := holder.reader
	l.mutex.Unlock()
	if reader != nil {
		return reader, nil
	} else if isCachedOnly {
		return nil, errNotCached
	}
	opened, _, err := l.directory.OpenReader(getSegmentName(holder.number))
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	if holder.reader == nil {
		holder.reader = opened
	}
	reader = holder.reader
	l.mutex.Unlock()
	if reader != opened {
		_ = opened.Close()
	}
	return reader, nil
}
