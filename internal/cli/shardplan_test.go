package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

func runInit(t *testing.T, flags string) (status int, path, output string) {
	var printed strings.Builder
	path = filepath.Join(t.TempDir(), config.FileName)
	arguments := append([]string{"init", "--config", path, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3"}, strings.Fields(flags)...)
	status = Run("test", arguments, &printed, &printed)
	return status, path, printed.String()
}

func TestInitChoosesTheShardCountFromThePlannedSize(t *testing.T) {
	var manyHosts []string
	for index := range 40 {
		manyHosts = append(manyHosts, fmt.Sprint("127.0.1.", index+1))
	}
	for flags, expectedCount := range map[string]int{
		"": 256, "--planned-objects 1000": 256, "--planned-objects 30e9": 2048, "--planned-writes 1000000": 2048, "--shard-count 48": 48,
		"--metadata-hosts " + strings.Join(manyHosts, ","): 512,
	} {
		status, path, output := runInit(t, flags)
		require.Zero(t, status, output)
		settings, err := config.Load(path)
		require.NoError(t, err)
		require.Equal(t, expectedCount, settings.Cluster.ShardCount, flags)
		require.Contains(t, output, describeShardCount(expectedCount))
	}
	require.Equal(t, "2,048 shards allows about 30,720,000,000 objects, and 204 metadata servers with 1,632,000 writes/s", describeShardCount(2048))
}

func TestInitRefusesAnImpossiblePlan(t *testing.T) {
	for flags, expectedText := range map[string]string{
		"--planned-objects 1e12": "16,384 shards", "--planned-writes -1": "is invalid", "--planned-objects NaN": "is invalid",
		"--planned-objects 30e9 --shard-count 32": "[shard-count planned-objects]",
	} {
		status, path, output := runInit(t, flags)
		require.Equal(t, 1, status)
		require.Contains(t, output, expectedText)
		require.NoFileExists(t, path)
	}
}
