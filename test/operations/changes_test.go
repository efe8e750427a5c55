package operations

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// runConcurrently runs the commands at once, and returns the number that succeeded.
func runConcurrently(cluster *clustertest.Cluster, commands ...[]string) (successCount int) {
	var group sync.WaitGroup
	failures := make([]error, len(commands))
	for index, arguments := range commands {
		group.Go(func() { _, failures[index] = cluster.RunCommand(arguments...) })
	}
	group.Wait()
	for _, err := range failures {
		if err == nil {
			successCount++
		}
	}
	return successCount
}

func TestConcurrentCommandsLoseNoChange(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	cluster.NewClient("cache")
	var setRules, createKeys [][]string
	for index := range 8 {
		setRules = append(setRules, []string{"rule", "set", fmt.Sprintf("cache/%d/", index), "create-only"})
		createKeys = append(createKeys, []string{"key", "create", "--id", "contended", "--admin"})
	}
	assert.Equal(t, len(setRules), runConcurrently(cluster, setRules...))
	assert.Equal(t, len(setRules), strings.Count(runCommand(t, cluster, "rule", "list"), "create-only"))
	assert.Equal(t, 1, runConcurrently(cluster, createKeys...), "only the printed secret of one creation can be valid")
	for range 8 {
		runCommand(t, cluster, "key", "create", "--id", "revoked", "--read", "cache")
		runConcurrently(cluster, []string{"key", "delete", "revoked"}, []string{"key", "update", "revoked", "--admin"})
		require.NotContains(t, runCommand(t, cluster, "key", "list"), "revoked")
	}
}

// runWithInput returns the standard output and the standard error of a command that must succeed.
func runWithInput(t *testing.T, cluster *clustertest.Cluster, input string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), cluster.Executable, arguments...)
	command.Env, command.Stdin = append(os.Environ(), "TENURE_CONFIG="+cluster.ConfigPath), strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return string(output)
}

func TestAdministrativeChangesAreLoggedAtEveryLevelWithoutSecrets(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, Configure: func(settings *config.Config) { settings.Monitoring.LogLevel = "error" }})
	cluster.NewClient("cache")
	const importedSecret = "EXAMPLE/imported+secret"
	output := runWithInput(t, cluster, importedSecret+"\n", "key", "create", "--id", "runner", "--secret-stdin", "--read", "cache", "--write", "cahce", "--expires", "2999-01-01")
	require.Equal(t, "tenure: warning: bucket \"cahce\" does not exist; the grant applies once it is created\nAWS_ACCESS_KEY_ID=runner\n", output)
	rotatedSecret := readJSON[map[string]string](t, cluster, "key", "rotate", "runner")["secret_key"]
	require.Regexp(t, `runner .* 2999-01-01T00:00:00Z; the previous secret at 2`, runCommand(t, cluster, "key", "list"))
	requireCommandError(t, cluster, "pass --overlap 0", "key", "rotate", "runner")
	requireCommandError(t, cluster, "is not in the future", "key", "update", "runner", "--expires", "2001-01-01")
	requireCommandError(t, cluster, "is invalid", "key", "create", "--id", "a/b", "--admin")
	require.Equal(t, "BUCKET  PREFIX\n", runCommand(t, cluster, "public", "list"))
	runCommand(t, cluster, "public", "set", "cache/simple/")
	runCommand(t, cluster, "public", "set", "cache")
	require.Contains(t, runWithInput(t, cluster, "", "public", "delete", "cache/simple/"), "still public")
	requireCommandError(t, cluster, "has no public access", "public", "delete", "cache/simple/")
	runCommand(t, cluster, "key", "delete", "runner")

	log := cluster.FindController().ReadLogTail(100)
	for _, expected := range []string{
		`"create_bucket".*"actor":"` + cluster.Config.S3.AccessKey + `","name":"cache","outcome":"applied"`,
		`"create_access_key".*"actor":"[^"]+@[^"]+","name":"runner","permissions":"read .*cahce.*"expires":"2999-01-01T00:00:00Z","outcome":"applied"`,
		`"rotate_access_key".*"overlap":"24h0m0s","outcome":"controller.rotation_in_progress"`,
		`"set_public_prefix".*"prefix":"simple/","outcome":"applied"`,
		`"delete_access_key".*"outcome":"applied"`,
	} {
		require.Regexp(t, expected, log)
	}
	for _, secret := range []string{importedSecret, rotatedSecret, cluster.Config.Cluster.Secret, cluster.Config.S3.SecretKey} {
		require.NotContains(t, log, secret)
	}
}
