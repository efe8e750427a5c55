package extent

import (
	"bytes"
	"slices"
	"sync"

	"tenure/internal/object"
	"tenure/internal/platform/envelope"
)

const (
	cacheShardCount = 32
	// cacheEntryOverhead estimates the memory of an entry beside its body.
	cacheEntryOverhead = 160
	maxCacheHitCount   = 3
	// maxRangeShareDivisor limits the range whose segments are cached to a share of the capacity, so that one download cannot replace everything.
	maxRangeShareDivisor = 16
	// recentMissCount is the number of missed segments that a shard remembers. With the default capacity, they would fill it twice.
	recentMissCount = 16
)

// bodyCache holds small bodies, and the segments of large ones, by pointer. A pointer's bytes never change, so an entry is never stale.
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
	// recentMisses is a ring, whose oldest element is at nextMissIndex.
	recentMisses  [recentMissCount]object.Piece
	nextMissIndex int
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

// areSegmentsCacheable reports whether a read of length bytes may use getSegment and offerSegment.
func (c *bodyCache) areSegmentsCacheable(length int64) bool {
	return length <= c.shardBytes*cacheShardCount/maxRangeShareDivisor
}

// getSegment returns the read-only bytes of selected, or nil.
func (c *bodyCache) getSegment(selected segment) []byte {
	return c.getBody(selected.getCacheKey(), true)
}

// offerSegment keeps a copy of data if selected was offered recently. Most large bodies are read once, and a copy of those would only evict others.
func (c *bodyCache) offerSegment(selected segment, data []byte) {
	key := selected.getCacheKey()
	if key.Length <= c.shardBytes/4 && c.getShard(key).recordMiss(key) {
		c.addBody(key, bytes.Clone(data))
	}
}

// getCacheKey equals the piece if s covers all of it.
func (s segment) getCacheKey() object.Piece {
	key := s.piece
	key.Offset, key.Length = key.Offset+s.offset, s.length
	return key
}

// recordMiss reports whether key is among the recent misses.
func (s *cacheShard) recordMiss(key object.Piece) (isRepeated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRepeated = slices.Contains(s.recentMisses[:], key); !isRepeated {
		s.recentMisses[s.nextMissIndex], s.nextMissIndex = key, (s.nextMissIndex+1)%recentMissCount
	}
	return isRepeated
}

func (c *bodyCache) getShard(piece object.Piece) *cacheShard {
	return &c.shards[(uint64(piece.Checksum)^uint64(piece.Offset/chunkPayloadBytes))%cacheShardCount]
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
