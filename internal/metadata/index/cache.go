package index

import "sync"

const (
	cacheStripeCount = 16
	// cachePageCount is the number of pages in a full stripe.
	cachePageCount = 32
	// minCachePageCount is the number of pages that a stripe keeps however large the summaries are.
	minCachePageCount = cachePageCount / 4
	// cacheItemOverheadBytes approximates the map slot and the cachePage.keys element of one item.
	cacheItemOverheadBytes = 72
)

// cacheKey names an item of an immutable run, so no item is ever invalidated.
type cacheKey struct {
	// id is run.cacheID for a record, and segment.cacheID for a block.
	id uint64
	// item is the key hash for a record, and the block index for a block.
	item uint64
}

// cache is a bounded map of immutable byte strings. Items are packed into pages
// that hold no pointers, so the cache adds no work to garbage collection. Pages
// are evicted oldest first and never reused, so returned slices stay valid. A hit
// in the older half moves the item to the newest page, which approximates LRU.
type cache struct {
	stripes [cacheStripeCount]cacheStripe
}

type cacheStripe struct {
	mutex     sync.Mutex
	pageBytes int
	locations map[cacheKey]cacheLocation
	// pages is a ring in which page number n has the index n % cachePageCount.
	pages            [cachePageCount]cachePage
	newestPageNumber uint32
	// pageLimit is the number of pages that may be in use, from minCachePageCount to cachePageCount.
	pageLimit uint32
}

type cachePage struct {
	data []byte
	keys []cacheKey
}

type cacheLocation struct{ pageNumber, start, end uint32 }

func newCache(capacityBytes int) *cache {
	created := &cache{}
	for index := range created.stripes {
		created.stripes[index].pageBytes = capacityBytes / cacheStripeCount / cachePageCount
		created.stripes[index].pageLimit = cachePageCount
		created.stripes[index].locations = map[cacheKey]cacheLocation{}
	}
	return created
}

func (c *cache) getStripe(key cacheKey) *cacheStripe {
	return &c.stripes[(key.id+key.item)%cacheStripeCount]
}

// getItem returns the item with the given key, or nil.
func (c *cache) getItem(key cacheKey) []byte {
	stripe := c.getStripe(key)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	location, found := stripe.locations[key]
	if !found {
		return nil
	}
	item := stripe.pages[location.pageNumber%cachePageCount].data[location.start:location.end:location.end]
	if stripe.newestPageNumber-location.pageNumber >= stripe.pageLimit/2 {
		stripe.appendItem(key, item)
	}
	return item
}

// putItem stores a copy of item, unless it is larger than a page.
func (c *cache) putItem(key cacheKey, item []byte) {
	stripe := c.getStripe(key)
	if len(item) > stripe.pageBytes {
		return
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.appendItem(key, item)
}

// yieldMemory lowers the cache's capacity by byteCount from its full size, down to a quarter of that.
func (c *cache) yieldMemory(byteCount int64) {
	for index := range c.stripes {
		stripe := &c.stripes[index]
		yieldedCount := byteCount / int64(max(1, stripe.pageBytes*cacheStripeCount))
		stripe.mutex.Lock()
		stripe.pageLimit = uint32(max(minCachePageCount, cachePageCount-yieldedCount))
		for age := stripe.pageLimit; age < cachePageCount; age++ {
			stripe.evictPage(stripe.newestPageNumber - age)
		}
		stripe.mutex.Unlock()
	}
}

func (s *cacheStripe) evictPage(number uint32) {
	page := &s.pages[number%cachePageCount]
	for _, evicted := range page.keys {
		if s.locations[evicted].pageNumber == number {
			delete(s.locations, evicted)
		}
	}
	*page = cachePage{}
}

func (s *cacheStripe) appendItem(key cacheKey, item []byte) {
	page := &s.pages[s.newestPageNumber%cachePageCount]
	if len(page.data)+len(page.keys)*cacheItemOverheadBytes+len(item) > s.pageBytes {
		// The next page is expected to have the same proportions, and a little more room spares it a growth by a quarter.
		next := cachePage{data: make([]byte, 0, len(page.data)*33/32), keys: make([]cacheKey, 0, len(page.keys)*33/32)}
		s.newestPageNumber++
		s.evictPage(s.newestPageNumber - s.pageLimit)
		page = &s.pages[s.newestPageNumber%cachePageCount]
		*page = next
	}
	// Growth by append leaves earlier slices of the page valid.
	start := len(page.data)
	page.data, page.keys = append(page.data, item...), append(page.keys, key)
	s.locations[key] = cacheLocation{pageNumber: s.newestPageNumber, start: uint32(start), end: uint32(len(page.data))}
}
