package gateway_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// These texts have the same MD5.
const (
	firstCollidingContent  = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	secondCollidingContent = "TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
)

func TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5(t *testing.T) {
	for name, overwrite := range map[string]func(*fixture){
		"unconditional put": func(f *fixture) { f.requirePut(newPut("key", secondCollidingContent, "", unconditional)) },
		"delete and create": func(f *fixture) {
			require.NoError(f.t, f.DeleteObject(newWrite("key", "", unconditional)))
			f.requirePut(newPut("key", secondCollidingContent, "", ifAbsent))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			runFixture(t, func(f *fixture) {
				stale := f.requirePut(newPut("key", firstCollidingContent, "", ifAbsent))
				overwrite(f)
				f.requireContent("key", secondCollidingContent)
				if _, err := f.PutObject(newPut("key", "third", "", ifMatch(stale))); !errors.Is(err, object.ErrPreconditionFailed) {
					require.NoError(t, err)
					violation = fmt.Errorf("P2: a replace with the stale etag=%s succeeded, expected 412", stale.ETag)
				}
			})
			knownissue.Check(t, 1314, violation)
		})
	}
}
