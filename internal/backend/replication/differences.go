package replication

import (
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

// maxPageDigestCount limits the pages that one backendrpc.Diff compares.
const maxPageDigestCount = 64

// computePageDigest returns the digest of the first backendrpc.MaxPageEntries values from start on, and the start of
// the next page, or "" if no value follows. Tombstones affect neither, since replicas purge them at different times.
func (g *group) computePageDigest(start string) (digest uint64, nextStart string) {
	defer sched.YieldToRequests()
	valueCount, lastKey, isFull := 0, "", false
	visit := func(key string, state keyState) bool {
		if !state.stamp.HasValue() {
			return true
		}
		if isFull = valueCount == backendrpc.MaxPageEntries; !isFull {
			digest, valueCount, lastKey = digest+hashEntry(xxh3.HashString(key), state), valueCount+1, key
		}
		return !isFull
	}
	for {
		if start = g.scanPage(start, visit); isFull {
			return digest, lastKey + "\x00"
		} else if start == "" {
			return digest, ""
		}
	}
}

// listPageDigests returns the digests of up to pageCount successive pages from start on.
func (g *group) listPageDigests(start string, pageCount int) []uint64 {
	digests := make([]uint64, pageCount)
	for index := range digests {
		if digests[index], start = g.computePageDigest(start); start == "" {
			return digests[:index+1]
		}
	}
	return digests
}

// listDifferences implements backendrpc.Diff. The caller has held every value that it omits.
func (g *group) listDifferences(request *backendrpc.DiffRequest) *backendrpc.DiffReply {
	reply := &backendrpc.DiffReply{}
	if g.getBuckets() == request.Buckets { // Most differences are puts that have reached only one of the replicas yet.
		return reply
	}
	start := request.Start
	for index, expected := range request.PageDigests {
		digest, nextStart := g.computePageDigest(start)
		if digest != expected {
			break
		}
		if start = nextStart; start == "" || index == len(request.PageDigests)-1 {
			return &backendrpc.DiffReply{NextStart: start}
		}
	}
	reply.NextStart = g.scanPage(start, func(key string, state keyState) bool {
		if state.stamp.HasValue() && g.buckets[state.bucket] != request.Buckets[state.bucket] {
			reply.Entries = append(reply.Entries, backendrpc.Entry{Key: key, Stamp: state.stamp})
		}
		return true
	})
	return reply
}
