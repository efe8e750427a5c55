package valuelog

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
)

// maxCachedReadBytes limits the time that ReadCached spends on copying.
const maxCachedReadBytes = 256 << 10

// readMode selects where a read may find its bytes.
type readMode uint8

const (
	readAnywhere readMode = iota
	readPageCache
	readDevice
)

// Read returns the verified value of key, or localstore.ErrNotFound. It blocks its thread.
func (l *Log) Read(key []byte) (*buffer.Buffer, error) {
	value, _, err := l.readValue(key, readAnywhere)
	return value, err
}

// ReadCached is Read for a small value in the page cache. In any other case it returns nil without blocking.
func (l *Log) ReadCached(key []byte) *buffer.Buffer {
	value, _, _ := l.readValue(key, readPageCache)
	return value
}

// ReadUncached is Read from the device, even if the page cache has the value.
func (l *Log) ReadUncached(key []byte) (*buffer.Buffer, error) {
	value, _, err := l.readValue(key, readDevice)
	return value, err
}

func (l *Log) readValue(key []byte, mode readMode) (*buffer.Buffer, location, error) {
	source, holder, err := l.pinValue(key)
	if err != nil {
		return nil, source, err
	} else if source.length == 0 {
		return buffer.Wrap(nil), source, nil
	}
	defer l.users.Done()
	defer holder.readerCount.Add(-1)
	if mode == readPageCache && source.length > maxCachedReadBytes {
		return nil, source, errNotCached
	}
	value := buffer.Allocate(int(source.length))
	if err = l.readSegment(holder, value.Bytes, int64(source.offset), mode); err == nil && xxh3.Hash(value.Bytes) != source.checksum {
		err = fmt.Errorf("%w: the value at offset %d of %s fails its checksum", backendrpc.ErrCorrupt, source.offset, getSegmentName(source.segment))
	}
	if err != nil {
		value.Release()
		return nil, source, err
	}
	return value, source, nil
}

// readSegment fills data from offset of a pinned segment.
func (l *Log) readSegment(holder *segment, data []byte, offset int64, mode readMode) error {
	if mode == readDevice {
		return l.readDevice(getSegmentName(holder.number), data, offset)
	}
	switch reader, err := l.getReader(holder, mode == readPageCache); {
	case err != nil:
		return err
	case mode == readAnywhere:
		return readFully(reader, data, offset)
	case !reader.ReadCached(data, offset):
		return errNotCached
	}
	return nil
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

// getReader returns the Reader of a pinned segment.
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
		holder.reader, l.opened, opened = opened, append(l.opened, holder), nil
	}
	reader = holder.reader
	unused := l.takeExcessReaders()
	l.mutex.Unlock()
	if opened != nil {
		unused = append(unused, opened)
	}
	for _, closed := range unused {
		_ = closed.Close()
	}
	return reader, nil
}

// takeExcessReaders requires l.mutex. It detaches the oldest unused readers beyond Options.MaxOpenReaders, which the caller closes.
func (l *Log) takeExcessReaders() (excess []Reader) {
	excessCount := len(l.opened) - l.options.MaxOpenReaders
	l.opened = slices.DeleteFunc(l.opened, func(oldest *segment) bool {
		if len(excess) >= excessCount || oldest.readerCount.Load() > 0 {
			return false
		}
		excess, oldest.reader = append(excess, oldest.reader), nil
		return true
	})
	return excess
}
