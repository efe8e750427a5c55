package gateway_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

func TestFailedReadDoesNotContinueInAnotherVersionWithTheSameETag(t *testing.T) {
	const oldContent, newContent = firstCollidingContent, secondCollidingContent
	var violation error
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", oldContent, "", unconditional))
		version := f.requireContent("key", oldContent)
		f.requirePut(newPut("key", newContent, "", unconditional))
		f.data.unreachableBody, f.data.waitForTimeout = oldContent, func() {}
		reader, err := f.OpenObject(getName("key"), version, 0, version.Size)
		if err != nil {
			require.ErrorIs(t, err, object.ErrSuperseded)
			return
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		violation = fmt.Errorf("a read of the old version returned %q, expected %q or an error", content, oldContent)
	})
	knownissue.Check(t, 1404, violation)
}
