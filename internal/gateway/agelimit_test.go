package gateway_test

import (
	"testing"
	"time"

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
