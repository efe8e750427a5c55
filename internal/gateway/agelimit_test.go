package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

func (f *fixture) setRequestAgeLimit(limit time.Duration) {
	f.publishMap(func(next *clustermap.Map) {
		draft := clustermap.NewDraft(next)
		draft.SetRequestAgeLimit(limit)
		next.RequestAgeLimit, next.MinStamp = draft.RequestAgeLimit, draft.MinStamp
	})
}

// A gateway holds a retry while its outcome expires, and the operator then raises the limit.
func TestRaisedAgeLimitAdmitsNoRetryWhoseOutcomeHasExpired(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setRequestAgeLimit(2 * time.Minute)
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))
		f.requirePut(newPut("key", "B", "", ifAbsent))
		f.data.afterWrite = func() {
			f.advanceTime(10 * time.Hour)
			f.setRequestAgeLimit(24 * time.Hour)
		}
		f.requirePutError(object.ErrUnavailable, newPut("key", "A", "refused", object.Conditions{IfMatch: "*"}))

		// The map's limit now applies, although the owner's own is one hour.
		f.data.afterWrite = func() { f.advanceTime(10 * time.Hour) }
		f.requirePut(newPut("other", "A", "", ifAbsent))
	})
}

func TestAgeCountsFromTheArrivalOfARequest(t *testing.T) {
	runForEachWriteKind(t, func(f *fixture, sendWrite func(object.Caller) (any, error)) {
		f.advanceTime(time.Minute)
		caller := object.Caller{IdempotencyKey: "id", ArrivedAt: f.watcher.GetMap().ClusterTime}
		f.advanceTime(time.Hour + time.Second)
		require.ErrorIs(f.t, getError(sendWrite(caller)), object.ErrUnavailable)
		require.ErrorIs(f.t, f.CreateBucket(caller, "other"), object.ErrUnavailable)
		caller.ArrivedAt = caller.ArrivedAt.Add(time.Second)
		require.NoError(f.t, getError(sendWrite(caller)))
	})
}

// The retry is decided in a bucket that exists only while the first attempt's body arrives.
func TestSlowPutNeverOutlastsTheHistoryOfItsBucket(t *testing.T) {
	for delay, expected := range map[time.Duration]error{59 * time.Minute: nil, 2 * time.Hour: object.ErrUnavailable} {
		runFixture(t, func(f *fixture) {
			f.setRequestAgeLimit(time.Hour)
			recreateBucket := func(requestID string) {
				f.removeBucket(requestID)
				f.addBucket()
			}
			f.data.afterWrite = func() {
				recreateBucket("first")
				f.requirePut(newPut("key", "slow", "id", unconditional))
				require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
				recreateBucket("second")
				f.requirePut(newPut("key", "later", "", unconditional))
				// The time passes only for the gateway, so no owner takes the request for too old.
				draft := clustermap.NewDraft(f.watcher.GetMap())
				draft.Version, draft.ClusterTime = draft.Version-1, draft.ClusterTime.Add(delay)
				draft.ExpireOutcomes(draft.ClusterTime.Add(-10 * time.Second))
				draft.UpdateBucketHistories()
				f.watcher.SetMap(&draft.Map)
			}
			require.ErrorIs(t, getError(f.PutObject(newPut("key", "slow", "id", unconditional))), expected)
			f.requireContent("key", "later")
		})
	}
}
