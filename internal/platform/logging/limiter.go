// Package logging keeps log records from slowing requests: it limits their rate, and writes them in the background.
package logging

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const interval = time.Second

// Limiter passes one record per second. Its zero value is ready for concurrent use.
type Limiter struct {
	nextTime, suppressedCount atomic.Int64
}

// Log logs a record with the number of those that it has suppressed since the last. now is a monotonic, non-negative time.
func (l *Limiter) Log(logger *slog.Logger, level slog.Level, now time.Duration, message string, attributes ...any) {
	if !logger.Enabled(context.Background(), level) {
		return
	}
	if next := l.nextTime.Load(); int64(now) < next || !l.nextTime.CompareAndSwap(next, int64(now+interval)) {
		l.suppressedCount.Add(1)
		return
	}
	if count := l.suppressedCount.Swap(0); count > 0 {
		logger = logger.With("suppressed_count", count)
	}
	logger.Log(context.Background(), level, message, attributes...)
}
