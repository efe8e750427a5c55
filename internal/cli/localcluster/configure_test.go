package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

func TestNodesKeepTheirNamesAfterOthersWereRemoved(t *testing.T) {
	for _, role := range config.GetRoles() {
		t.Run(string(role), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "tenure.toml")
			settings, err := prepareConfig(path, Options{Gateways: 5, MetadataServers: 5, StorageServers: 5, BackendServers: 5})
			require.NoError(t, err)
			settings.Nodes = slices.DeleteFunc(settings.Nodes, func(node config.Node) bool {
				return node.Name == config.FormatNodeName(role, 0) || node.Name == config.FormatNodeName(role, 2)
			})
			require.NoError(t, settings.Save(path))
			requireNodes := func(options Options, expectedIndexes ...int) {
				settings, err := prepareConfig(path, options)
				require.NoError(t, err)
				require.Len(t, settings.GetNodes(role), len(expectedIndexes))
				for position, node := range settings.GetNodes(role) {
					require.Equal(t, config.FormatNodeName(role, expectedIndexes[position]), node.Name)
				}
			}
			requireNodes(Options{}, 1, 3, 4)
			requireNodes(Options{Gateways: 4, MetadataServers: 4, StorageServers: 4, BackendServers: 4}, 1, 3, 4, 5)
			if role.IsStateful() {
				require.NoError(t, os.Mkdir(filepath.Join(filepath.Dir(path), config.FormatNodeName(role, 5)), 0o700))
				_, err = prepareConfig(path, Options{StorageServers: 3, BackendServers: 3})
				require.ErrorContains(t, err, "omits "+config.FormatNodeName(role, 5))
			}
		})
	}
}

func TestTLSStaysUntilItIsTurnedOffAndKeepsItsCertificates(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tenure.toml")
	prepareTLS := func(hasTLS *bool) config.TLS {
		settings, err := prepareConfig(path, Options{HasTLS: hasTLS})
		require.NoError(t, err)
		return settings.TLS
	}
	require.False(t, prepareTLS(nil).Enabled)
	enabled := prepareTLS(new(true))
	require.True(t, enabled.Enabled)
	require.Equal(t, enabled, prepareTLS(nil))
	require.False(t, prepareTLS(new(false)).Enabled)
	require.Equal(t, enabled, prepareTLS(new(true)))
}
