package sched_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

func TestBackoffDoublesUpToItsMaximumWithoutOverflow(t *testing.T) {
	backoff := sched.Backoff{MinDelay: 100, MaxDelay: 750}
	for retryCount, expected := range map[int]time.Duration{0: 100, 1: 200, 2: 400, 3: 750, 60: 750, 64: 750, math.MaxInt: 750} {
		require.Equal(t, expected, backoff.GetDelay(retryCount), "retry_count=%d", retryCount)
	}
}
