package gateway_test

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// deleteKeyAndRecreateBucket leaves the ETags of "key" in the oldest of deletionCount predecessors.
func (f *fixture) deleteKeyAndRecreateBucket(deletionCount int) {
	f.deleteKey("key")
	for index := range deletionCount {
		f.removeBucket(fmt.Sprint("deletion-", index))
		f.addBucket()
	}
}

// Bug 1419. With five predecessors, an owner gets one query for several.
func TestReplaceRepeatsNoRecentETagOfADeletedBucket(t *testing.T) {
	for _, deletionCount := range []int{1, 5} {
		for _, hasRequestIDs := range []bool{false, true} {
			runFixture(t, func(f *fixture) {
				stale := f.requirePut(newPut("key", "A", "", ifAbsent))
				f.deleteKeyAndRecreateBucket(deletionCount)
				current := f.requirePut(newPut("key", "B", "", ifAbsent))
				for _, content := range []string{"C", "A", "D"} {
					replace := newPut("key", content, "", ifMatch(current))
					if hasRequestIDs {
						replace.IdempotencyKey = content
					}
					current = f.requirePut(replace)
					require.Equal(t, content != "A", current.ETag == object.ETag{Digest: md5.Sum([]byte(content))}, "content=%s etag=%s", content, current.ETag)
					f.requirePutError(object.ErrPreconditionFailed, newPut("key", "stale", "", ifMatch(stale)))
				}
			})
		}
	}
}

func TestPatchAndCompletionRepeatNoRecentETagOfADeletedBucket(t *testing.T) {
	runFixture(t, func(f *fixture) {
		uploaded := f.uploadHashedPart("key", "part", ifAbsent)
		stored := f.requirePut(newPut("key", "[1]", "", unconditional))
		f.deleteKeyAndRecreateBucket(1)
		f.requirePut(newPut("key", "[]", "", ifAbsent))
		patched := f.requireResult(f.appendElement("key", 1))
		require.NotEqual(t, stored.ETag, patched.ETag)
		require.NotEqual(t, uploaded.ETag, f.uploadHashedPart("key", "part", ifMatch(patched)).ETag)
	})
}

func TestCreateRepeatsAnETagOfADeletedBucketOnlyWithIdenticalBytes(t *testing.T) {
	for _, content := range []string{firstCollidingContent, secondCollidingContent} {
		runFixture(t, func(f *fixture) {
			stale := f.requirePut(newHashedPut("key", firstCollidingContent, ifAbsent))
			f.deleteKeyAndRecreateBucket(1)
			require.Equal(t, content == firstCollidingContent, f.requirePut(newHashedPut("key", content, ifAbsent)).ETag == stale.ETag)
		})
	}
}
