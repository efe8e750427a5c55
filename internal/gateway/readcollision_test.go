package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestFailedReadDoesNotContinueInAnotherVersionWithTheSameETag(t *testing.T) {
	const oldContent, newContent = firstCollidingContent, secondCollidingContent
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", oldContent, "", unconditional))
		version := f.requireContent("key", oldContent)
		f.requirePut(newPut("key", newContent, "", unconditional))
		f.data.unreachableBody, f.data.waitForTimeout = oldContent, func() {}
		require.ErrorIs(t, getError(f.OpenObject(getName("key"), version, 0, version.Size)), object.ErrSuperseded)
	})
}
