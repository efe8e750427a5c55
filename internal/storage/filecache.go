package storage

import (
	"container/list"
	"errors"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

type fileKey struct {
	volume clustermap.VolumeID
	extent uint64
}

// getRecords returns every record that the extent can have.
func (k fileKey) getRecords() record.Set { return record.Set{{Extent: k.extent, End: record.MaxIndex}} }

type cachedFile struct {
	File
	key       fileKey
	userCount int
	// element is nil once the file is detached from the cache. Its last user then closes it.
	element *list.Element
}

// fileCache keeps the most recently used extents open. It exceeds capacity
// only by the number of files that are in use.
type fileCache struct {
	runtime  sched.Runtime
	disk     Disk
	capacity int

	mutex   sync.Mutex
	files   map[fileKey]*cachedFile
	recency list.List // Of *cachedFile, least recently used first.
}

// useFile calls operation with the open extent. A task of the event loop may call it.
func (c *fileCache) useFile(key fileKey, create bool, operation func(File) error) error {
	file := c.acquireFile(key, nil)
	if file == nil {
		var err error
		if file, err = c.openFile(key, create); err != nil {
			return err
		}
	}
	err := operation(file.File)
	if c.releaseFile(file) {
		c.runtime.Go(func() { _ = file.Close() })
	}
	return err
}

// releaseFile ends one use of file, and reports whether the caller must close it.
func (c *fileCache) releaseFile(file *cachedFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file.userCount--
	return file.userCount == 0 && file.element == nil
}

// detachUnlinkedFiles removes the files that have lost their names from the cache. They stay open
// until the caller passes them to closeDetachedFiles, because they may hold the only copy of a record.
func (c *fileCache) detachUnlinkedFiles() (detached []*cachedFile) {
	c.mutex.Lock()
	files := make([]*cachedFile, 0, len(c.files))
	for element := c.recency.Front(); element != nil; element = element.Next() {
		files = append(files, element.Value.(*cachedFile))
	}
	c.mutex.Unlock()
	for _, file := range files {
		if !errors.Is(file.CheckName(), ErrUnlinked) {
			continue
		}
		c.mutex.Lock()
		if c.files[file.key] == file { // Otherwise it was closed meanwhile.
			c.recency.Remove(file.element)
			delete(c.files, file.key)
			file.element, file.userCount, detached = nil, file.userCount+1, append(detached, file)
		}
		c.mutex.Unlock()
	}
	return detached
}

// closeDetachedFiles releases files, which detachUnlinkedFiles has returned.
func (c *fileCache) closeDetachedFiles(files ...*cachedFile) {
	for _, file := range files {
		if c.releaseFile(file) {
			_ = file.Close()
		}
	}
}

// openFile acquires a file that is not cached. Opening and closing may wait for the disk, so they run in a goroutine.
func (c *fileCache) openFile(key fileKey, create bool) (file *cachedFile, err error) {
	err = sched.RunInGoroutine(c.runtime, func() error {
		opened, err := c.disk.OpenExtent(key.volume, key.extent, create)
		if diskio.ClassifyError(err) == diskio.ClassTransient { // Connections may have taken the descriptors of this cache's share.
			c.closeFiles(func(*cachedFile) bool { return true }, false)
			opened, err = c.disk.OpenExtent(key.volume, key.extent, create)
		}
		if err != nil {
			return err
		}
		if file = c.acquireFile(key, opened); file.File != opened {
			_ = opened.Close() // A concurrent call opened the file first.
		}
		c.closeFiles(func(*cachedFile) bool { return len(c.files) > c.capacity }, true)
		return nil
	})
	return file, err
}

// acquireFile returns the cached file of key. If there is none, it caches opened unless that is nil.
func (c *fileCache) acquireFile(key fileKey, opened File) *cachedFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[key]
	if file == nil {
		if opened == nil {
			return nil
		}
		file = &cachedFile{File: opened, key: key}
		file.element = c.recency.PushBack(file)
		c.files[key] = file
	}
	file.userCount++
	c.recency.MoveToBack(file.element)
	return file
}

// closeFiles closes the unused files that isSelected accepts, least recently used first.
func (c *fileCache) closeFiles(isSelected func(*cachedFile) bool, stopAtFirstRejected bool) {
	var closing []File
	c.mutex.Lock()
	for element := c.recency.Front(); element != nil; {
		file := element.Value.(*cachedFile)
		element = element.Next()
		if selected := isSelected(file); selected && file.userCount == 0 {
			c.recency.Remove(file.element)
			delete(c.files, file.key)
			closing = append(closing, file.File)
		} else if !selected && stopAtFirstRejected {
			break
		}
	}
	c.mutex.Unlock()
	for _, file := range closing {
		_ = file.Close() // Every acknowledged write was synced, so an error loses nothing.
	}
}
