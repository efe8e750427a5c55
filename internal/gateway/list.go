package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// ListEntries merges one page from all owners. It includes every write that was acknowledged before it began.
func (g *Gateway) ListEntries(input *object.ListInput) (entries []object.ListEntry, truncated bool, err error) {
	err = g.runInBucket(input.Bucket, func(bucket clustermap.BucketID, deadline time.Duration) (accepted bool, err error) {
		entries, accepted, err = g.collectEntries(bucket, input, deadline)
		return accepted, err
	})
	if err != nil {
		return nil, false, err
	}
	return entries[:min(len(entries), input.Limit)], len(entries) > input.Limit, nil
}

// collectEntries returns more than input.Limit entries, or all that exist.
func (g *Gateway) collectEntries(bucket clustermap.BucketID, input *object.ListInput, deadline time.Duration) (entries []object.ListEntry, accepted bool, err error) {
	list := metadatarpc.List{Prefix: input.Prefix, Delimiter: input.Delimiter, After: input.After, AfterUploadID: input.AfterUploadID, Uploads: input.Uploads}
	shardCount := len(g.watcher.GetMap().Shards)
	for round := 0; len(entries) <= input.Limit; round++ {
		missingCount := input.Limit + 1 - len(entries)
		replies, err := g.router.Broadcast(func(shards []clustermap.ShardID) *metadatarpc.Request {
			ownerList := list
			ownerList.Limit = missingCount
			if round == 0 {
				// Keys are hashed, so an owner rarely holds much more than its share of a page.
				ownerList.Limit = min(missingCount, missingCount*len(shards)*5/(shardCount*4)+32)
			}
			return &metadatarpc.Request{Bucket: bucket, Shards: shards, List: &ownerList}
		}, deadline)
		if err != nil || slices.ContainsFunc(replies, func(reply *metadatarpc.Reply) bool { return reply.Status != metadatarpc.StatusOK }) {
			return nil, false, err
		}
		merged, complete := mergePages(replies)
		if entries = append(entries, merged...); complete {
			break
		}
		last := entries[len(entries)-1]
		list.After, list.AfterUploadID = last.Key, last.UploadID
	}
	return entries, true, nil
}

// mergePages returns the entries up to the lowest point at which an owner's page was truncated.
func mergePages(replies []*metadatarpc.Reply) (merged []object.ListEntry, complete bool) {
	var bound *object.ListEntry
	for _, reply := range replies {
		page := reply.Page.ListEntries
		merged = append(merged, page...)
		if reply.Page.Truncated && (bound == nil || compareEntries(page[len(page)-1], *bound) < 0) {
			bound = &page[len(page)-1]
		}
	}
	if bound != nil {
		merged = slices.DeleteFunc(merged, func(entry object.ListEntry) bool { return compareEntries(entry, *bound) > 0 })
	}
	slices.SortFunc(merged, compareEntries)
	return slices.Compact(merged), bound == nil
}

func compareEntries(a, b object.ListEntry) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.UploadID, b.UploadID))
}
