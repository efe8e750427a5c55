package retries_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
)

const historyFileName = "history.json"

var fixtureName = flag.String("write-fixture", "", "store a cluster of the release in TENURE_TEST_BINARY as testdata/NAME.tar.gz")

// writeFixture stores a killed cluster with the history of its client.
func writeFixture(t *testing.T, path string) {
	require.NoFileExists(t, path, "a fixture never changes")
	c := startClient(t)
	if *fixtureName == "format-1" {
		c.writeFormat1History()
	} else {
		c.writeHistory()
	}
	c.KillAll()
	encoded, err := json.MarshalIndent(c.history, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, historyFileName), encoded, 0o600))
	output, err := exec.Command("tar", "-C", c.Directory, "--sparse", "--owner=0", "--group=0", "--exclude=logs", "--exclude=cluster.json", "-czf", path, ".").CombinedOutput()
	require.NoError(t, err, string(output))
}

// The fixture's cluster time has stood still, so its outcomes are within the retry window.
func TestRetriesAcrossAnUpgradeGetTheirFirstOutcomes(t *testing.T) {
	t.Parallel()
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName+".tar.gz"))
		return
	}
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := clustertest.UnpackCluster(t, path)
			c := &client{Cluster: clustertest.Start(t, localcluster.Options{Directory: directory}), t: t}
			encoded, err := os.ReadFile(filepath.Join(directory, historyFileName))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(encoded, &c.history))
			if filepath.Base(path) == "format-1.tar.gz" { // readState reads lifecycle rules, which the first release lacks.
				rules := fmt.Sprintf(lifecycleXML, 2)
				c.sendAsRoot("PUT", "/bucket?lifecycle", rules, formatContentMD5(rules))
			}
			c.requireReplays()
			c.revokeGrants("--read", "other")
			c.requireReplays()
		})
	}
}
