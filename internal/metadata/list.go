package metadata

import (
	"strings"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// listing reads one page from the snapshots of several shards.
type listing struct {
	*metadatarpc.List
	bucket clustermap.BucketID
	shards shardMerger
	page   metadatarpc.Page
	// keyCount counts the entries of page that are not common prefixes.
	keyCount int
}

func readListPage(views []shardView, request *metadatarpc.Request, timer attemptTimer, freeBytes *atomic.Int64) (*metadatarpc.Reply, error) {
	l := &listing{List: request.List, bucket: request.Bucket, shards: shardMerger{timer: timer, freeBytes: freeBytes}}
	defer l.shards.releaseMemory()
	if l.Limit <= 0 {
		return newPageReply(&l.page), nil
	}
	prefix := l.encodePrefix(l.Prefix)
	if !l.Uploads && l.Delimiter == string(index.DirectorySeparator) {
		l.shards.directoryPrefix = prefix
	}
	iterators := make([]*index.Iterator, len(views))
	for position, view := range views {
		iterators[position] = view.snapshot.NewIterator(index.GetPrefixEnd(prefix), false)
		iterators[position].LimitSkips(l.SkipLimit)
		defer iterators[position].Close()
	}
	err := l.shards.start(iterators, l.getLowerBound())
	if err == nil {
		err = l.fillPage()
	}
	return newPageReply(&l.page), err
}

func (l *listing) fillPage() error {
	for {
		lowest, err := l.shards.findLowest()
		if lowest == nil {
			return err
		}
		entryCount := len(l.page.ListEntries)
		switch {
		case entryCount > 0 && (entryCount >= min(l.Limit, maxPageEntries) || l.keyCount >= l.KeyLimit || l.shards.timer.isReplyDue()):
			l.page.Truncated = true
			return nil
		case lowest.IsPaused():
			l.page.Truncated, l.page.Skipped = true, parseListedKey(lowest.Key())
			return nil
		}
		if err := l.appendEntry(lowest); err != nil {
			return err
		}
	}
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
	case rolledUp && !l.IsAfterSkipped:
		return index.GetPrefixEnd(l.encodePrefix(commonPrefix))
	case !l.Uploads:
		return append(l.encodePrefix(l.After), 0)
	case l.AfterUploadID == "":
		return index.GetPrefixEnd(getUploadKey(l.bucket, l.After, ""))
	default:
		return append(getUploadKey(l.bucket, l.After, l.AfterUploadID), 0)
	}
}

func (l *listing) appendEntry(lowest *index.Iterator) error {
	entry, err := decodeEntry(lowest.Key(), lowest.Value())
	if err != nil {
		return err
	}
	if commonPrefix, rolledUp := l.findCommonPrefix(entry.Key); rolledUp {
		l.page.ListEntries = append(l.page.ListEntries, object.ListEntry{Key: commonPrefix, IsPrefix: true})
		return l.shards.skipTo(index.GetPrefixEnd(l.encodePrefix(commonPrefix)))
	}
	l.keyCount++
	l.page.ListEntries = append(l.page.ListEntries, object.ListEntry{
		Key: entry.Key, UploadID: entry.UploadID, Size: entry.Object.Size, ETag: entry.Object.ETag, ModifiedAt: entry.Object.ModifiedAt,
		ChecksumAlgorithm: entry.Object.Attributes.Checksum.Algorithm, IsChecksumComposite: entry.Object.Attributes.Checksum.Composite,
	})
	return l.shards.advanceLowest()
}
