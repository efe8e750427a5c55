package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestCopyWhoseGatewayIsCutOffAfterItsLookupFailsAtItsDeadline(t *testing.T) {
	const storageTimeout, maxDuration = 10 * time.Second, 13 * time.Second
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("source", "body", "", unconditional))
		f.data.unreachableBody, f.data.waitForTimeout = "body", func() {
			for _, server := range f.servers {
				server.process.Pause()
			}
			f.Sleep(storageTimeout)
		}
		startedAt := f.Now()
		_, err := f.CopyObject(&object.CopyInput{Write: *newWrite("copy", "", unconditional), Source: object.CopySource{Name: getName("source")}})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.LessOrEqual(t, f.Now()-startedAt, maxDuration)
	})
}
