package s3_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxBurstWait is the wait of docs/overload.md. A machine that is too busy to serve a burst within it may refuse requests.
const maxBurstWait = 1500 * time.Millisecond

// requireBurstServed starts count calls at once, as part of a burst that began at startedAt. A call may get SlowDown only
// if the burst, with the repetitions of such calls, lasts for longer than maxBurstWait. Every call then succeeds in the end.
func requireBurstServed(t testing.TB, startedAt time.Time, count int, call func(index int) string) {
	t.Helper()
	isRefused := make([]bool, count)
	counts := runConcurrently(count, func(index int) string {
		code := call(index)
		for isRefused[index] = code == "SlowDown"; code == "SlowDown" && time.Since(startedAt) < time.Minute; {
			code = call(index)
		}
		return code
	})
	require.Equal(t, map[string]int{"OK": count}, counts)
	if duration := time.Since(startedAt); slices.Contains(isRefused, true) {
		require.Greater(t, duration, maxBurstWait, "a burst below the documented wait was refused")
		t.Logf("the burst took %v, and was partly refused", duration)
	}
}

func TestBurstOfOverwritesIsServedThroughAHandoff(t *testing.T) {
	f := startFaultFixture(t, nil, disableRetries)
	requireBurstServed(t, time.Now(), overwriterCount, f.newOverwriter())
	f.requireContent(overwrittenKey, []byte("Hello, World!"))
}
