package collector

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	markFileVersion = 1
	// markFileBytes limits the marks of one file. A file is in memory from its first due mark to its last.
	markFileBytes = 32 << 10
	// markKeyFormat holds the fields of a markFileName.
	markKeyFormat = "%08x/%016x-%016x-%016x-%08x-%016x"
	// maxLoadedFileCount limits the files of one scope that one round reads.
	maxLoadedFileCount = 8
	// A shard's files are listed again after minListInterval, which doubles up to maxListInterval.
	// That finds the files of the previous owner, and those whose put or deletion had an unknown outcome.
	minListInterval = 2 * time.Second
	maxListInterval = 10 * time.Minute
)

// markFileName identifies and describes a write-once backend value that holds sorted marks of one scope.
type markFileName struct {
	bucket clustermap.BucketID
	// first and last are the write times of the first and the last mark.
	first, last, storedAt clustermap.ClusterTime
	markCount             int64
	random                uint64
}

func (n markFileName) formatKey() string {
	return fmt.Sprintf(markKeyFormat, uint32(n.bucket), n.first, n.last, n.storedAt, n.markCount, n.random)
}

func parseMarkKey(key string) (n markFileName, err error) {
	_, err = fmt.Sscanf(key, markKeyFormat, &n.bucket, &n.first, &n.last, &n.storedAt, &n.markCount, &n.random)
	return n, err
}

// markFile is a stored file. Once isLoaded is set, remaining has those of its marks that were not due yet.
type markFile struct {
	markFileName
	isLoaded  bool
	remaining markList
}

// shardFiles is what an owner knows of the stored marks of one shard. It is not safe for concurrent use.
// Marks only steer eviction, so they need no fence: one that is lost costs a miss, and one that is repeated a lookup.
type shardFiles struct {
	store     backend.Backend
	partition backend.Partition
	files     []*markFile
	// obsoleteKeys are to be deleted.
	obsoleteKeys []string
	// listedAt is the time of the last list, or of the shard's arrival while listInterval is 0.
	listedAt, listInterval time.Duration
	// isListed is set once a list has succeeded.
	isListed bool
	// evictedMarkCount counts the marks that takeMarks has discarded because the cutoff had passed their whole file.
	evictedMarkCount int64
}

func newShardFiles(store backend.Backend, shard clustermap.ShardID, now time.Duration) *shardFiles {
	// In the ordered model, this name follows that of the shard's index, and so is in the same slot.
	return &shardFiles{store: store, partition: backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(shard, "/hits")}, listedAt: now}
}

// listIfDue adds the files that s does not know. Without hasCache it only looks for garbage, and so rarely.
func (s *shardFiles) listIfDue(now time.Duration, hasCache bool) error {
	if elapsed := now - s.listedAt; elapsed < s.listInterval || !hasCache && elapsed < maxListInterval {
		return nil
	}
	s.listedAt, s.listInterval = now, min(max(2*s.listInterval, minListInterval), maxListInterval)
	keys, err := backend.ListAll(s.store, s.partition, "", "")
	s.isListed = s.isListed || err == nil
	isKnown := make(map[markFileName]bool, len(s.files))
	for _, file := range s.files {
		isKnown[file.markFileName] = true
	}
	for _, key := range keys {
		if name, err := parseMarkKey(key); err == nil && !isKnown[name] && !slices.Contains(s.obsoleteKeys, key) {
			s.files = append(s.files, &markFile{markFileName: name})
		}
	}
	return err
}

// storeMarks puts the marks of bucket in new files, and returns those that it could not store.
func (s *shardFiles) storeMarks(runtime sched.Runtime, bucket clustermap.BucketID, marks markList, now clustermap.ClusterTime) (unstored markList, err error) {
	slices.SortFunc(marks, compareMarks)
	for marks = slices.Compact(marks); len(marks) > 0; {
		count := 0
		for byteCount := int64(0); count < len(marks) && byteCount < markFileBytes; count++ {
			byteCount += marks[count].getBytes()
		}
		name := markFileName{bucket, marks[0].WrittenAt, marks[count-1].WrittenAt, now, int64(count), runtime.Random()}
		payload, err := (&storedMarks{marks[:count]}).MarshalMsg(nil)
		if err == nil {
			err = s.store.Put(s.partition, name.formatKey(), envelope.Wrap(markFileVersion, payload))
		}
		if err != nil {
			return marks, err
		}
		s.files, marks = append(s.files, &markFile{markFileName: name}), marks[count:]
	}
	return nil, nil
}

// loadFile treats a file that is absent or damaged as empty.
func (s *shardFiles) loadFile(file *markFile) error {
	value, err := backend.GetReferenced(s.store, s.partition, file.formatKey(), true)
	if file.isLoaded = err == nil || errors.Is(err, backend.ErrMissing); err != nil {
		return err
	}
	var stored storedMarks
	payload, err := envelope.Unwrap(markFileVersion, value)
	if err == nil {
		_, err = msgp.Skip(payload) // Proves that the declared length is backed by input.
	}
	if err == nil {
		_, err = stored.UnmarshalMsg(payload)
	}
	if err == nil {
		file.remaining = stored.Marks
	}
	return err
}

// takeMarks removes and returns the marks of bucket from cutoff up to end. It may leave those from takenBefore on for the next call.
func (s *shardFiles) takeMarks(bucket clustermap.BucketID, cutoff, end clustermap.ClusterTime) (taken markList, takenBefore clustermap.ClusterTime, err error) {
	var due []*markFile
	for _, file := range s.files {
		if file.bucket == bucket && file.first < max(cutoff, end) {
			due = append(due, file)
		}
	}
	slices.SortStableFunc(due, func(left, right *markFile) int { return cmp.Compare(left.first, right.first) })
	takenBefore, loadedCount := end, 0
	for _, file := range due {
		if file.last < cutoff && !file.isLoaded {
			file.isLoaded, s.evictedMarkCount = true, s.evictedMarkCount+file.markCount
		} else if !file.isLoaded && loadedCount < maxLoadedFileCount && err == nil {
			loadedCount++
			if loadErr := s.loadFile(file); !errors.Is(loadErr, backend.ErrMissing) {
				err = loadErr
			}
		}
		if !file.isLoaded {
			takenBefore = min(takenBefore, file.first)
		}
		for ; len(file.remaining) > 0 && file.remaining[0].WrittenAt < max(cutoff, end); file.remaining = file.remaining[1:] {
			taken = append(taken, file.remaining[0])
		}
	}
	s.discardFiles(func(file *markFile) bool { return file.isLoaded && len(file.remaining) == 0 })
	return taken, takenBefore, err
}

// discardFiles calls isObsolete for each file in order.
func (s *shardFiles) discardFiles(isObsolete func(*markFile) bool) {
	s.files = slices.DeleteFunc(s.files, func(file *markFile) bool {
		if !isObsolete(file) {
			return false
		}
		s.obsoleteKeys = append(s.obsoleteKeys, file.formatKey())
		return true
	})
}

// deleteObsoleteFiles leaves the files that it cannot delete to a later list.
func (s *shardFiles) deleteObsoleteFiles() (err error) {
	for keys := range slices.Chunk(s.obsoleteKeys, backend.DeletionChunkSize) {
		err = cmp.Or(err, s.store.Delete(s.partition, keys...))
	}
	s.obsoleteKeys = nil
	return err
}
