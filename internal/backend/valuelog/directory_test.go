package valuelog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/simulator"
)

func TestSegmentRemovalIsPaced(t *testing.T) {
	path, name := t.TempDir(), getSegmentName(1)
	require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	require.NoError(t, os.Truncate(filepath.Join(path, name), freeBytesPerSecond))
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		require.NoError(t, NewDirectory(path, s.StartProcess("backend"), nil).Remove(name))
		require.InDelta(t, time.Second, s.Now(), float64(50*time.Millisecond))
	}))
	require.NoFileExists(t, filepath.Join(path, name))
}
