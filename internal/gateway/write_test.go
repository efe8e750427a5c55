package gateway_test

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

var unconditional object.Conditions

func TestConditions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "", object.Conditions{IfMatch: "*"}))
		first := f.requirePut(newPut("key", "A", "", ifAbsent))
		require.Equal(t, object.ETag{Digest: md5.Sum([]byte("A"))}, first.ETag)
		f.requirePutError(object.ErrPreconditionFailed, newPut("key", "A", "", ifAbsent))
		second := f.requirePut(newPut("key", "B", "", ifMatch(first)))
		third := f.requirePut(newPut("key", "A", "", ifMatch(second)))
		require.NotEqual(t, first.ETag, third.ETag)
		f.requirePutError(object.ErrPreconditionFailed, newPut("key", "C", "", ifMatch(first)))
		require.ErrorIs(t, f.DeleteObject(newWrite("key", "", ifMatch(second))), object.ErrPreconditionFailed)
		f.requireContent("key", "A")
		require.NoError(t, f.DeleteObject(newWrite("key", "", ifMatch(third))))
		require.ErrorIs(t, f.DeleteObject(newWrite("key", "", ifMatch(third))), object.ErrNoSuchKey)
		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		f.requireAbsent("key")
	})
}

func TestRacingReplacesOfFlushedKeyHaveOneWinner(t *testing.T) {
	runFixture(t, func(f *fixture) {
		created := f.requirePut(newPut("key", "0", "", ifAbsent))
		f.Sleep(3 * time.Second)
		owner, _ := f.findOwner("key")
		readCount := 0
		owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "get" && call.Partition.Class == backend.ClassIndex {
				readCount++
				defer owner.process.Sleep(5 * time.Millisecond)
			}
			return execute()
		}
		var winners []string
		require.NoError(t, sched.RunParallel(f.process, 32, 32, func(number int) error {
			content := fmt.Sprint("writer ", number)
			if _, err := f.PutObject(newPut("key", content, "", ifMatch(created))); err == nil {
				winners = append(winners, content)
			}
			return nil
		}))
		require.Positive(t, readCount)
		require.Len(t, winners, 1)
		f.requireContent("key", winners[0])
	})
}

func TestRetriesGetOriginalOutcomes(t *testing.T) {
	handoffs := map[string]func(*fixture){
		"none":     func(*fixture) {},
		"takeover": func(f *fixture) { f.takeOver("key") },
		"release":  func(f *fixture) { f.publishMap(f.releaseShard("key")) },
	}
	for name, handOff := range handoffs {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				require.NoError(t, f.DeleteObject(newWrite("key", "early delete", unconditional)))
				created := f.requirePut(newPut("key", "A", "create", ifAbsent))
				require.Equal(t, created, f.requirePut(newPut("key", "A", "create", ifAbsent)))
				f.requirePutError(object.ErrPreconditionFailed, newPut("key", "X", "loser", ifAbsent))
				replaced := f.requirePut(newPut("key", "B", "replace", ifMatch(created)))
				require.NoError(t, f.DeleteObject(newWrite("key", "delete", ifMatch(replaced))))
				handOff(f)
				require.Equal(t, created, f.requirePut(newPut("key", "A", "create", ifAbsent)))
				require.Equal(t, replaced, f.requirePut(newPut("key", "B", "replace", ifMatch(created))))
				f.requirePutError(object.ErrPreconditionFailed, newPut("key", "X", "loser", ifAbsent))
				f.requirePutError(object.ErrRequestMismatch, newPut("key", "other", "create", ifAbsent))
				f.requireAbsent("key")
				f.requirePut(newPut("key", "C", "", ifAbsent))
				require.NoError(t, f.DeleteObject(newWrite("key", "early delete", unconditional)))
				require.NoError(t, f.DeleteObject(newWrite("key", "delete", ifMatch(replaced))))
				f.requireContent("key", "C")
			})
		})
	}
}

// advanceTime waits for the flushes before it adds duration to the cluster time, and for the merges afterwards.
func (f *fixture) advanceTime(duration time.Duration) {
	f.Sleep(5 * time.Second)
	f.publishMap(func(next *clustermap.Map) { next.ClusterTime = next.ClusterTime.Add(duration) })
	f.Sleep(5 * time.Second)
}

// The retry is stamped at the end of the window plus one advance of cluster time, and is delayed by the whole margin.
func TestLatestRetryFindsItsOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		options := metadata.GetDefaultOptions()
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
		f.requirePut(newPut("key", "B", "", ifAbsent))
		f.advanceTime(options.RetryWindow + 4*time.Second)
		f.data.afterWrite = func() { f.advanceTime(options.RequestAgeLimit) }
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
	})
}

func TestOutcomesLastForRetryWindowAndThenExpire(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
		f.requirePut(newPut("key", "B", "", ifAbsent))
		f.advanceTime(119 * time.Minute)
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
		f.advanceTime(10 * time.Hour)
		f.requirePut(newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
	})
}

func TestRequestOlderThanMarginIsRefused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.data.afterWrite = func() {
			f.publishMap(func(next *clustermap.Map) { next.ClusterTime = next.ClusterTime.Add(61 * time.Minute) })
		}
		f.requirePutError(object.ErrUnavailable, newPut("key", "A", "", ifAbsent))
		f.requireAbsent("key")
	})
}

func TestWriteRules(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) {
			next.Buckets[0].WriteRules = []clustermap.WriteRule{{Prefix: "once/", Kind: clustermap.RuleCreateOnly}, {Prefix: "guarded/", Kind: clustermap.RuleConditionalOnly}}
		})
		created := f.requirePut(newPut("once/a", "A", "", unconditional))
		f.requirePutError(object.ErrPreconditionFailed, newPut("once/a", "B", "", ifAbsent))
		f.requirePutError(object.ErrCreateOnly, newPut("once/a", "B", "", unconditional))
		f.requirePutError(object.ErrCreateOnly, newPut("once/a", "B", "", ifMatch(created)))
		deletion := newWrite("once/a", "", unconditional)
		require.ErrorIs(t, f.DeleteObject(deletion), object.ErrCreateOnly)
		deletion.Administrator = true
		require.NoError(t, f.DeleteObject(deletion))

		f.requirePutError(object.ErrConditionRequired, newPut("guarded/a", "A", "", unconditional))
		created = f.requirePut(newPut("guarded/a", "A", "", ifAbsent))
		f.requirePutError(object.ErrConditionRequired, newPut("guarded/a", "B", "", object.Conditions{IfMatch: "*"}))
		f.requirePut(newPut("guarded/a", "B", "", ifMatch(created)))
	})
}

func TestCopyRetryConsultsOutcomeBeforeSource(t *testing.T) {
	runFixture(t, func(f *fixture) {
		newCopy := func(requestID string) *object.CopyInput {
			return &object.CopyInput{Write: *newWrite("copy", requestID, ifAbsent), Source: object.CopySource{Name: getName("source")}}
		}
		require.ErrorIs(t, getError(f.CopyObject(newCopy("early"))), object.ErrNoSuchKey)
		source := f.requirePut(newPut("source", "content", "", ifAbsent))
		require.ErrorIs(t, getError(f.CopyObject(newCopy("early"))), object.ErrNoSuchKey)
		copied := f.requireResult(f.CopyObject(newCopy("second")))
		require.Equal(t, source.ETag, copied.ETag)
		require.NoError(t, f.DeleteObject(newWrite("source", "", unconditional)))
		require.Equal(t, copied, f.requireResult(f.CopyObject(newCopy("second"))))
		f.requireContent("copy", "content")
	})
}

func TestCopyOntoItselfKeepsPiecesAndResetsDate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "content", "", ifAbsent))
		before := f.requireContent("key", "content")
		f.Sleep(2 * time.Second)
		headers := []object.Header{{Name: "x-amz-meta-a", Value: "b"}}
		f.requireResult(f.CopyObject(&object.CopyInput{Write: *newWrite("key", "", unconditional), Headers: headers, Source: object.CopySource{Name: getName("key")}}))
		after := f.requireContent("key", "content")
		require.Equal(t, before.Pieces, after.Pieces)
		require.Equal(t, headers, after.Attributes.Headers)
		require.Greater(t, after.ModifiedAt, before.ModifiedAt)
	})
}
