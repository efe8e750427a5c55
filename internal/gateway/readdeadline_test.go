package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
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

func TestCopyWhoseReadFailsAfterASlowLookupFailsAtItsDeadline(t *testing.T) {
	const lookupDelay, storageTimeout, maxDuration = 5 * time.Second, 10 * time.Second, 13 * time.Second
	var violation error
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("source", "body", "", unconditional))
		f.data.unreachableBody, f.data.waitForTimeout = "body", func() { f.Sleep(storageTimeout) }
		for _, server := range f.servers {
			server.process.Pause()
			f.process.Go(func() {
				f.Sleep(lookupDelay)
				server.process.Resume()
			})
		}
		startedAt := f.Now()
		_, err := f.CopyObject(&object.CopyInput{Write: *newWrite("copy", "", unconditional), Source: object.CopySource{Name: getName("source")}})
		require.ErrorIs(t, err, object.ErrUnavailable)
		if duration := f.Now() - startedAt; duration > maxDuration {
			violation = fmt.Errorf("the copy failed after %s, expected at most %s", duration, maxDuration)
		}
	})
	knownissue.Check(t, 1450, violation)
}
