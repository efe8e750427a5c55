package operations

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
)

func TestRestoreOnOneMachine(t *testing.T) {
	directory, executable := t.TempDir(), clustertest.BuildExecutable(t)
	runScript := func(script string) {
		command := exec.CommandContext(t.Context(), "bash", "-ec", `tenure() { "$EXECUTABLE" "$@"; }`+"\n"+script)
		command.Dir, command.Env = directory, append(os.Environ(), "EXECUTABLE="+executable)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s\n%s", script, output)
	}
	originalPath, drillPath := filepath.Join(directory, "tenure-data"), filepath.Join(directory, "drill")
	up, description := startUp(t, originalPath, "--base-port", strconv.Itoa(findBasePort(t)))
	client := newClient(t, description.Endpoints, "bucket", description.AccessKey, description.SecretKey)
	require.NoError(t, client.EnsureBucket(t.Context()))
	keys := createObjects(t, client, 20)
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())
	requireFailure(t, "storage-1 was not unpacked", "restore", "--config", originalPath)

	runScript(regexp.MustCompile("(?s)## All directories on one machine.*?```sh\n(.*?)```").FindStringSubmatch(readRepositoryFile(t, "docs/backup.md"))[1])
	startUp(t, filepath.Join(directory, "restored"))
	requireObjects(t, client, keys...)
	require.Equal(t, http.StatusOK, createObject(t, client, "later"))

	runScript("mkdir drill && tar -C drill -xf first.tar")
	requireFailure(t, "run 'tenure restore --config", "up", "--dir", drillPath)
	requireFailure(t, "pass --drill", "restore", "--config", drillPath)
	runScript("tenure restore --config drill --drill")
	_, description = startUp(t, drillPath, "--base-port", strconv.Itoa(findBasePort(t)))
	drillClient := newClient(t, description.Endpoints, "bucket", description.AccessKey, description.SecretKey)
	requireObjects(t, drillClient, keys...)
	require.Equal(t, http.StatusOK, createObject(t, drillClient, "later"))
	requireObjects(t, client, "later")
}
