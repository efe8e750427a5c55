package metadata

import (
	"bytes"
	"container/heap"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const seekConcurrency = 32

// iteratorHeap orders the positioned iterators of several shards by key.
type iteratorHeap []*index.Iterator

func (h iteratorHeap) Len() int           { return len(h) }
func (h iteratorHeap) Less(a, b int) bool { return bytes.Compare(h[a].Key(), h[b].Key()) < 0 }
func (h iteratorHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *iteratorHeap) Push(value any)    { *h = append(*h, value.(*index.Iterator)) }

func (h *iteratorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// listing merges one page from the snapshots of several shards.
type listing struct {
	*metadatarpc.List
	runtime   sched.Runtime
	bucket    clustermap.BucketID
	iterators iteratorHeap
}

func readListPage(runtime sched.Runtime, views []shardView, request *metadatarpc.Request) (*metadatarpc.Reply, error) {
	merge := &listing{List: request.List, runtime: runtime, bucket: request.Bucket}
	upper := index.GetPrefixEnd(merge.encodePrefix(merge.Prefix))
	for _, view := range views {
		iterator := view.snapshot.NewIterator(upper, false)
		defer iterator.Close()
		merge.iterators = append(merge.iterators, iterator)
	}
	page := &metadatarpc.Page{}
	err := merge.seekIterators(merge.getLowerBound(), true)
	for err == nil && len(merge.iterators) > 0 {
		if page.Truncated = len(page.ListEntries) >= min(merge.Limit, maxPageEntries); page.Truncated {
			break
		}
		err = merge.appendNextEntry(page)
	}
	return newPageReply(page), err
}

// encodePrefix returns the common prefix of the index keys of all keys that start with keyPrefix.
func (l *listing) encodePrefix(keyPrefix string) []byte {
	if l.Uploads {
		return appendUploadPrefix(nil, l.bucket, keyPrefix)
	}
	return appendObjectKey(nil, l.bucket, keyPrefix)
}

// findCommonPrefix returns the prefix that the delimiter rolls key up into.
func (l *listing) findCommonPrefix(key string) (string, bool) {
	if l.Delimiter == "" || !strings.HasPrefix(key, l.Prefix) {
		return "", false
	}
	offset := strings.Index(key[len(l.Prefix):], l.Delimiter)
	if offset < 0 {
		return "", false
	}
	return key[:len(l.Prefix)+offset+len(l.Delimiter)], true
}

func (l *listing) getLowerBound() []byte {
	commonPrefix, rolledUp := l.findCommonPrefix(l.After)
	switch {
	case l.After == "" || l.After < l.Prefix:
		return l.encodePrefix(l.Prefix)
	case rolledUp:
		return index.GetPrefixEnd(l.encodePrefix(commonPrefix))
	case !l.Uploads:
		return append(l.encodePrefix(l.After), 0)
	case l.AfterUploadID == "":
		return index.GetPrefixEnd(getUploadKey(l.bucket, l.After, ""))
	default:
		return append(getUploadKey(l.bucket, l.After, l.AfterUploadID), 0)
	}
}

// seekIterators moves the iterators that are below target, or all of them at first, in parallel.
func (l *listing) seekIterators(target []byte, first bool) error {
	var moving []*index.Iterator
	if first {
		moving, l.iterators = l.iterators, nil
	}
	for len(l.iterators) > 0 && bytes.Compare(l.iterators[0].Key(), target) < 0 {
		moving = append(moving, heap.Pop(&l.iterators).(*index.Iterator))
	}
	positioned := make([]bool, len(moving))
	err := sched.RunParallel(l.runtime, len(moving), seekConcurrency, func(position int) error {
		positioned[position] = moving[position].SeekGE(target)
		return moving[position].Err()
	})
	for position, iterator := range moving {
		if positioned[position] {
			heap.Push(&l.iterators, iterator)
		}
	}
	return err
}

func (l *listing) appendNextEntry(page *metadatarpc.Page) error {
	lowest := l.iterators[0]
	entry, err := decodeEntry(lowest.Key(), lowest.Value())
	if err != nil {
		return err
	}
	if commonPrefix, rolledUp := l.findCommonPrefix(entry.Key); rolledUp {
		page.ListEntries = append(page.ListEntries, object.ListEntry{Key: commonPrefix, IsPrefix: true})
		return l.seekIterators(index.GetPrefixEnd(l.encodePrefix(commonPrefix)), false)
	}
	page.ListEntries = append(page.ListEntries, object.ListEntry{
		Key: entry.Key, UploadID: entry.UploadID, Size: entry.Object.Size, ETag: entry.Object.ETag, ModifiedAt: entry.Object.ModifiedAt,
	})
	if lowest.Next() {
		heap.Fix(&l.iterators, 0)
	} else {
		heap.Pop(&l.iterators)
	}
	return lowest.Err()
}
