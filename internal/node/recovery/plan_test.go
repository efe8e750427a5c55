package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// The plan would drain that server, and lock out its disk.
func TestReportOfAServerThatTheConfigurationLacksIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	reports := []Report{{Description: datadir.Description{Node: "storage-1"}}, {Description: datadir.Description{Node: "storage-2"}}}
	require.NoError(t, WriteReports(directory, reports))
	settings := &config.Config{Nodes: []config.Node{{Name: "storage-1"}}}
	_, err := ReadReports(directory, settings)
	require.ErrorContains(t, err, "the configuration lacks storage-2")

	settings.Nodes = append(settings.Nodes, config.Node{Name: "storage-2"})
	found, err := ReadReports(directory, settings)
	require.NoError(t, err)
	require.Equal(t, reports, found)
}
