package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

func TestReplaceRepeatsNoRecentETagOfADeletedBucket(t *testing.T) {
	var violation error
	runFixture(t, func(f *fixture) {
		stale := f.requirePut(newPut("key", "A", "", ifAbsent))
		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		f.removeBucket("deletion")
		f.addBucket()
		current := f.requirePut(newPut("key", "B", "", ifAbsent))
		if f.requirePut(newPut("key", "A", "", ifMatch(current))).ETag == stale.ETag {
			violation = fmt.Errorf("the replace repeated etag=%s, which the key had before its bucket was created again", stale.ETag)
		}
	})
	knownissue.Check(t, 1419, violation)
}
