package metadata

import (
	"errors"
	"time"

	"tenure/internal/platform/sched"
)

var errAttemptTimedOut = errors.New("the sender no longer waits for this attempt")

// attemptTimer measures a page read against the time for which its sender waits.
type attemptTimer struct {
	runtime   sched.Runtime
	startedAt time.Duration
	timeout   time.Duration
}

// startAttemptTimer treats a timeout of 0 as no limit.
func startAttemptTimer(runtime sched.Runtime, timeout time.Duration) attemptTimer {
	if timeout <= 0 {
		timeout = sched.Forever
	}
	return attemptTimer{runtime: runtime, startedAt: runtime.Now(), timeout: timeout}
}

// omitElapsedTime returns a timer that starts now, and expires with t.
func (t attemptTimer) omitElapsedTime() attemptTimer {
	now := t.runtime.Now()
	return attemptTimer{runtime: t.runtime, startedAt: now, timeout: t.timeout - (now - t.startedAt)}
}

// isReplyDue reports whether a partial page should be sent now. Half of the timeout is left for R5 and the reply.
func (t attemptTimer) isReplyDue() bool { return t.runtime.Now()-t.startedAt >= t.timeout/2 }

func (t attemptTimer) checkTimeout() error {
	if t.runtime.Now()-t.startedAt >= t.timeout {
		return errAttemptTimedOut
	}
	return nil
}
