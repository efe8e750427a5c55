package metadata

import (
	"container/list"
	"sync"
	"time"

	"tenure/internal/platform/sched"
)

const (
	// documentIdleTimeout is how long a document stays in memory after its last patch, unless another needs the room.
	documentIdleTimeout = 5 * time.Second
	// documentWaitTimeout limits each wait for memory, during which the other writes of the key wait too.
	documentWaitTimeout = time.Second
	// loadingShareDivisor is the ratio of the whole capacity to the part for bodies that are being read.
	loadingShareDivisor = 4
	// headroomDivisor is the ratio of a memoryPool's capacity to the most that a large document leaves for smaller ones.
	headroomDivisor = 8
)

type memoryPool struct{ capacityBytes, usedBytes int64 }

// hasRoom reports whether byteCount fits, and leaves as much again or the whole headroom. Anything fits into an empty pool.
func (p *memoryPool) hasRoom(byteCount int64) bool {
	return p.usedBytes == 0 || p.usedBytes+byteCount+min(byteCount, p.capacityBytes/headroomDivisor) <= p.capacityBytes
}

// documentCache bounds the memory of an owner's patched documents, and keeps those that no group uses.
// A document's parsed size is known only from its body, so bodies that are being read have a pool of their own.
type documentCache struct {
	runtime  sched.Runtime
	released sched.Condition

	mutex           sync.Mutex
	loading, parsed memoryPool
	// idle holds values of type *cachedDocument, the least recently used first.
	idle     list.List
	elements map[patchTarget]*list.Element
}

func newDocumentCache(runtime sched.Runtime, capacityBytes int64) *documentCache {
	loadingBytes := capacityBytes / loadingShareDivisor
	return &documentCache{
		runtime: runtime, elements: map[patchTarget]*list.Element{},
		loading: memoryPool{capacityBytes: loadingBytes}, parsed: memoryPool{capacityBytes: capacityBytes - loadingBytes},
	}
}

// takeDocument returns the key's document, which may be empty. It is not evicted until putDocument.
func (c *documentCache) takeDocument(target patchTarget) *cachedDocument {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[target]
	if element == nil {
		return &cachedDocument{cache: c, target: target}
	}
	delete(c.elements, target)
	return c.idle.Remove(element).(*cachedDocument)
}

func (c *documentCache) putDocument(document *cachedDocument) {
	c.mutex.Lock()
	if document.usedAt = c.runtime.Now(); document.memoryBytes > 0 {
		c.elements[document.target] = c.idle.PushBack(document)
	}
	c.mutex.Unlock()
	c.released.Broadcast()
}

// evictWhile removes idle documents, the oldest first, while isNeeded. The caller holds the mutex.
func (c *documentCache) evictWhile(isNeeded func(oldest *cachedDocument) bool) {
	for c.idle.Len() > 0 && isNeeded(c.idle.Front().Value.(*cachedDocument)) {
		evicted := c.idle.Remove(c.idle.Front()).(*cachedDocument)
		delete(c.elements, evicted.target)
		c.parsed.usedBytes -= evicted.memoryBytes
		evicted.text, evicted.parsed = nil, nil // Groups refer to evicted until their commit.
	}
}

func (c *documentCache) evictExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictWhile(func(oldest *cachedDocument) bool { return c.runtime.Now()-oldest.usedAt >= documentIdleTimeout })
}

// waitForMemory takes byteCount from pool, or returns errOverloaded. A small request does not queue behind a large one.
func (c *documentCache) waitForMemory(pool *memoryPool, byteCount int64) error {
	isReserved := c.released.WaitUntil(c.runtime, documentWaitTimeout, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.evictWhile(func(*cachedDocument) bool { return pool == &c.parsed && !pool.hasRoom(byteCount) })
		if !pool.hasRoom(byteCount) {
			return false
		}
		pool.usedBytes += byteCount
		return true
	})
	if !isReserved {
		return errOverloaded
	}
	return nil
}

func (c *documentCache) releaseMemory(pool *memoryPool, byteCount int64) {
	c.mutex.Lock()
	pool.usedBytes -= byteCount
	c.mutex.Unlock()
	c.released.Broadcast()
}

// growDocument raises the memory of a taken document to memoryBytes, or returns errOverloaded. It may use the headroom, and never waits.
func (c *documentCache) growDocument(document *cachedDocument, memoryBytes int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addedBytes := max(0, memoryBytes-document.memoryBytes)
	isFull := func(*cachedDocument) bool {
		return addedBytes > 0 && c.parsed.usedBytes > document.memoryBytes && c.parsed.usedBytes+addedBytes > c.parsed.capacityBytes
	}
	if c.evictWhile(isFull); isFull(nil) {
		return errOverloaded
	}
	c.parsed.usedBytes, document.memoryBytes = c.parsed.usedBytes+addedBytes, document.memoryBytes+addedBytes
	return nil
}
