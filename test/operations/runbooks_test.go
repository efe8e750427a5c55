package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// readSnippet returns the first shell block under heading.
func readSnippet(t *testing.T, page, heading string) string {
	_, section, _ := strings.Cut(readRepositoryFile(t, page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	match := regexp.MustCompile("```sh\n([^`]*)```").FindStringSubmatch(section)
	require.NotNil(t, match, "%s has no shell block under %q", page, heading)
	return match[1]
}

// Bug 1392. The user 65534 stands for that of the service.
func TestExportedSecretsBelongToTheOwnerOfTheConfiguration(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write files for another user")
	}
	const serviceUser = 65534
	cluster := clustertest.Create(t, localcluster.Options{})
	require.NoError(t, os.Chown(cluster.ConfigPath, serviceUser, -1))
	snippet := strings.ReplaceAll(readSnippet(t, "docs/security.md", "Secrets in files"), "/etc/tenure", filepath.Dir(cluster.ConfigPath))
	command := exec.CommandContext(t.Context(), "sh", "-c", `tenure() { "$0" "$@"; }; `+snippet, cluster.Executable)
	command.Env = append(os.Environ(), "TENURE_CONFIG="+cluster.ConfigPath)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, name := range []string{"secrets", "secrets/cluster.secret"} {
		info, err := os.Stat(filepath.Join(filepath.Dir(cluster.ConfigPath), name))
		require.NoError(t, err)
		require.EqualValues(t, serviceUser, info.Sys().(*syscall.Stat_t).Uid, name)
	}
}

// Bug 1394.
func TestLostMachineIsReplacedAsTheManualSays(t *testing.T) {
	t.Parallel()
	started, wait, _ := strings.Cut(readSnippet(t, "docs/operations.md", "Replace a failed disk or machine"), "&&")
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 3})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, 20)
	for _, role := range config.GetRoles() {
		require.NoError(t, cluster.FindProcess(string(role)+"-3").Wipe())
	}
	for _, match := range regexp.MustCompile(`@(\S+)`).FindAllStringSubmatch(started, -1) {
		require.NoError(t, cluster.FindProcess(match[1]).Start())
	}
	runCommand(t, cluster, strings.Fields(strings.Replace(wait, "1h", waitTimeout.String(), 1))[1:]...)
	requireTwoCopies(t, cluster, len(keys))
}

// Bug 1396. Without the backend, every step of a metadata server's stop lasts until its timeout.
func TestNodeExitsWithinThirtySecondsOfSIGTERM(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	cluster.NewClient("cache")
	runCommand(t, cluster, "bucket", "set", "cache", "--cache-size", "1GiB")
	for _, process := range cluster.GetProcesses(config.RoleBackend) {
		process.Kill()
	}
	require.NoError(t, cluster.FindProcess("metadata-1").Terminate(30*time.Second))
}
