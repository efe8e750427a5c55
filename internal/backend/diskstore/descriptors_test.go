package diskstore

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortageOfDescriptorsInMaintenanceIsNoFailureOfTheDisk(t *testing.T) {
	monitor := &spaceMonitor{logger: slog.New(slog.DiscardHandler)}
	monitor.ReportError(fmt.Errorf("write a checkpoint: %w", syscall.EMFILE))
	require.Empty(t, monitor.getUsage().BackgroundError)
	monitor.ReportError(fmt.Errorf("write a checkpoint: %w", syscall.EIO))
	require.NotEmpty(t, monitor.getUsage().BackgroundError)
}
