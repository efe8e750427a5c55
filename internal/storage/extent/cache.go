package extent

import (
	"sync"

	"tenure/internal/object"
	"tenure/internal/platform/envelope"
)

const (
	cacheShardCount = 32
	// cacheEntryOverhead estimates the memory of an entry beside its body.
	cacheEntryOverhead = 160
	maxCacheHitCount   = 3
)

// bodyCache holds small bodies by pointer. A pointer's bytes never change, so an entry is never stale.
type bodyCache struct {
	shardBytes int64
	shards     [cacheShardCount]cacheShard
}

// cacheShard evicts by the clock algorithm: an entry that had hits goes round the queue again.
type cacheShard struct {
	mutex               sync.Mutex
	entries             map[object.Piece]*cacheEntry
	oldest, newest      *cacheEntry
	usedBytes           int64
	hitCount, missCount uint64
}

type cacheEntry struct {
	piece    object.Piece
	body     []byte
	next     *cacheEntry
	hitCount int
}

func newBodyCache(capacityBytes int64) *bodyCache {
	cache := &bodyCache{shardBytes: capacityBytes / cacheShardCount}
	for index := range cache.shards {
		cache.shards[index].entries = map[object.Piece]*cacheEntry{}
	}
	return cache
}

func (c *bodyCache) isCacheable(piece object.Piece) bool {
	return piece.Length <= min(smallBodyBytes, c.shardBytes/4)
}

func (c *bodyCache) getShard(piece object.Piece) *cacheShard {
	return &c.shards[(uint64(piece.Checksum)^uint64(piece.Offset))%cacheShardCount]
}

// getBody returns a read-only body, or nil.
func (c *bodyCache) getBody(piece object.Piece, countsMiss bool) []byte {
	shard := c.getShard(piece)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	entry := shard.entries[piece]
	if entry == nil {
		if countsMiss {
			shard.missCount++
		}
		return nil
	}
	shard.hitCount++
	entry.hitCount = min(entry.hitCount+1, maxCacheHitCount)
	return entry.body
}

// addBody keeps body, which must not change afterwards.
func (c *bodyCache) addBody(piece object.Piece, body []byte) {
	shard := c.getShard(piece)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries[piece] != nil {
		return
	}
	shard.usedBytes += piece.Length + cacheEntryOverhead
	for shard.usedBytes > c.shardBytes && shard.oldest != nil {
		evicted := shard.oldest
		shard.oldest, evicted.next = evicted.next, nil
		if evicted.hitCount > 0 {
			evicted.hitCount--
			shard.enqueueEntry(evicted)
			continue
		}
		delete(shard.entries, evicted.piece)
		shard.usedBytes -= evicted.piece.Length + cacheEntryOverhead
	}
	entry := &cacheEntry{piece: piece, body: body}
	shard.entries[piece] = entry
	shard.enqueueEntry(entry)
}

func (s *cacheShard) enqueueEntry(entry *cacheEntry) {
	if s.oldest == nil {
		s.oldest = entry
	} else {
		s.newest.next = entry
	}
	s.newest = entry
}

func (c *bodyCache) addStatistics(statistics *Statistics) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		statistics.CacheHitCount += shard.hitCount
		statistics.CacheMissCount += shard.missCount
		statistics.CacheBytes += shard.usedBytes
		shard.mutex.Unlock()
	}
}

// CacheBody keeps body, which must not change afterwards, for reads of piece. It ignores a body that does not match piece.
func (c *Client) CacheBody(piece object.Piece, body []byte) {
	if c.cache.isCacheable(piece) && int64(len(body)) == piece.Length && envelope.ComputeChecksum(body) == piece.Checksum {
		c.cache.addBody(piece, body)
	}
}
