package logging

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterPassesOneRecordPerSecondAndCountsTheOthers(t *testing.T) {
	var output strings.Builder
	var limiter Limiter
	for index := range 15 {
		limiter.Log(slog.New(slog.NewTextHandler(&output, nil)), slog.LevelWarn, time.Duration(index)*100*time.Millisecond, "failure", "index", index)
	}
	require.Regexp(t, `^.* msg=failure index=0\n.* msg=failure suppressed_count=9 index=10\n$`, output.String())
}
