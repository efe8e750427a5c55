package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/sched"
)

func TestLongCopyKeepsTheConnectionOfAnyClientBusy(t *testing.T) {
	knownissue.Check(t, 105, waitForCopyProgress(t, 0, 200*time.Millisecond))
}

// The AWS SDK for C++, which pyarrow uses, gives up after 3 s without a byte.
func TestLongCopyReportsProgressWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	knownissue.Check(t, 105, waitForCopyProgress(t, GetDefaultOptions().ProgressInterval, 3*time.Second, "amz-sdk-invocation-id: id"))
}

// waitForCopyProgress returns nil if a copy that is in progress sends a byte within timeout.
func waitForCopyProgress(t *testing.T, interval, timeout time.Duration, headers ...string) error {
	f := startFixture(t, func(options *Options) { options.ProgressInterval = interval })
	// The store reports progress, and then waits.
	isCopying, released := make(chan struct{}), f.server.loops.NewSignal()
	f.store.setIntercept(func(string, object.Name) error {
		close(isCopying)
		released.Wait(sched.Forever)
		return nil
	})
	defer released.Notify()
	connection := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", "", append(headers, "x-amz-copy-source: /bucket/source")...))
	<-isCopying
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.reader.Peek(1)
	return err
}
