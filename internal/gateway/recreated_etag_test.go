package gateway_test

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/object/pipeline"
	"tenure/internal/simulation/simulator"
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

// Bug 1720. A query that waits for the write's turn costs a chain one round trip for each write.
func TestPipelinedWriteSearchesADeletedBucketOnceBeforeItsTurn(t *testing.T) {
	for _, requestID := range []string{"", "id"} {
		runFixture(t, func(f *fixture) {
			f.requirePut(newPut("key", "A", "", ifAbsent))
			f.deleteKeyAndRecreateBucket(1)
			replace := newPut("key", "A", requestID, ifMatch(f.requirePut(newPut("key", "B", "", ifAbsent))))
			order, callCount, earlyCallCount := pipeline.New(f.process), 0, 0
			earlierTurn := order.AddTurn(replace.Bucket, replace.Key)
			replace.Turn = order.AddTurn(replace.Bucket, replace.Key)
			f.SetRequestObserver(func(message simulator.Message) {
				if message.Source == f.process {
					callCount++
				}
			})
			f.process.Go(func() {
				f.process.Sleep(100 * time.Millisecond)
				earlyCallCount = callCount
				earlierTurn.Finish()
			})
			require.NotZero(t, f.requirePut(replace).ETag.Suffix, "requestID=%q", requestID)
			require.Equal(t, 1, earlyCallCount, "requestID=%q", requestID)
			require.Equal(t, 2, callCount, "requestID=%q", requestID)
		})
	}
}
