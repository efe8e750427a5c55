package operations

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// upPortCount is the number of ports that the default cluster uses.
const upPortCount = 26

// findBasePort returns the first of upPortCount free ports below the ephemeral range.
func findBasePort(t *testing.T) int {
	for range 100 {
		basePort, freeCount := 26100+upPortCount*rand.IntN(36), 0
		for offset := range upPortCount {
			if listener, err := net.Listen("tcp", config.JoinAddress("127.0.0.1", basePort+offset)); err == nil {
				require.NoError(t, listener.Close())
				freeCount++
			}
		}
		if freeCount == upPortCount {
			return basePort
		}
	}
	t.Fatal("found no free range of ports")
	return 0
}

// backgroundCommand is a child process whose output goes to a file.
type backgroundCommand struct {
	*exec.Cmd
	outputPath string
}

func startCommand(t *testing.T, command ...string) backgroundCommand {
	output, err := os.CreateTemp(t.TempDir(), "output")
	require.NoError(t, err)
	defer output.Close()
	started := backgroundCommand{Cmd: exec.Command(command[0], command[1:]...), outputPath: output.Name()}
	started.Stdout, started.Stderr, started.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, started.Start())
	t.Cleanup(func() {
		_ = started.Process.Signal(syscall.SIGINT)
		_ = started.Wait()
		if t.Failed() {
			t.Logf("output of %v:\n%s", command, started.readOutput())
		}
	})
	return started
}

func (c backgroundCommand) readOutput() string {
	content, _ := os.ReadFile(c.outputPath)
	return string(content)
}

func (c backgroundCommand) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "the output contains "+expected, func() bool { return strings.Contains(c.readOutput(), expected) })
}

func startUp(t *testing.T, directory string, flags ...string) (backgroundCommand, localcluster.Description) {
	up := startCommand(t, append([]string{clustertest.BuildExecutable(t), "up", "--dir", directory}, flags...)...)
	up.waitForOutput(t, "Tenure is ready")
	var description localcluster.Description
	path := filepath.Join(directory, localcluster.DescriptionFileName)
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &description))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	return up, description
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(clustertest.BuildExecutable(t), arguments...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), expected)
}

func hasRunningNode(description localcluster.Description) bool {
	for _, process := range description.Processes {
		if datadir.FindLockHolder(process.DataDirectory) != 0 {
			return true
		}
	}
	return false
}

func TestUpKeepsDataAndLeavesNoProcess(t *testing.T) {
	directory, basePort := t.TempDir(), findBasePort(t)
	up, description := startUp(t, directory, "--backend", "widecolumn", "--base-port", strconv.Itoa(basePort))
	require.Equal(t, []string{fmt.Sprintf("127.0.0.1:%d", basePort), fmt.Sprintf("127.0.0.1:%d", basePort+1)}, description.Endpoints)
	require.Len(t, description.Processes, 11)
	client := newClient(t, description.Endpoints, "bucket", description.AccessKey, description.SecretKey)
	require.NoError(t, client.EnsureBucket(t.Context()))
	keys := createObjects(t, client, 20)
	require.Equal(t, http.StatusPreconditionFailed, createObject(t, client, keys[0]))
	requireFailure(t, fmt.Sprintf("in use by process %d", up.Process.Pid), "up", "--dir", directory)
	requireFailure(t, "pass another --base-port", "up", "--dir", t.TempDir(), "--base-port", strconv.Itoa(basePort))

	t.Run("printed example", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip("curl is not installed")
		}
		up.waitForOutput(t, "s3 $AWS_ENDPOINT_URL")
		output, err := exec.Command("sh", "-ec", regexp.MustCompile(`(?s)export .*`).FindString(up.readOutput())).CombinedOutput()
		require.NoError(t, err, string(output))
		require.Regexp(t, `(?s)^ 200\n 200\n.*PreconditionFailed.* 412\nfirst 200\n$`, string(output))
	})

	killed := description.Processes[5]
	require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	up.waitForOutput(t, killed.Name+" exited (signal: killed) and is not restarted")
	startCommand(t, killed.Command...).waitForOutput(t, "node started")
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())
	require.False(t, hasRunningNode(description))
	require.NoFileExists(t, filepath.Join(directory, localcluster.DescriptionFileName))

	requireFailure(t, "created with --backend widecolumn", "up", "--dir", directory, "--backend", "ordered")
	requireFailure(t, "run 'tenure drain storage-3'", "up", "--dir", directory, "--storage-servers", "2")
	up, restarted := startUp(t, directory)
	require.Equal(t, description.Endpoints, restarted.Endpoints)
	requireObjects(t, client, keys...)

	require.NoError(t, up.Process.Kill())
	clustertest.WaitUntil(t, "the kernel has killed every node", func() bool { return !hasRunningNode(restarted) })

	for _, process := range restarted.Processes {
		require.NoError(t, os.RemoveAll(process.DataDirectory))
	}
	requireFailure(t, "every backend directory is missing or empty", "up", "--dir", directory)
}

func TestInvalidArgumentsNameTheFix(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cluster.toml")
	requireFailure(t, "--storage-servers 1 is invalid; use 2 to", "up", "--dir", directory, "--storage-servers", "1")
	requireFailure(t, "use ordered or widecolumn", "up", "--dir", directory, "--backend", "etcd")
	requireFailure(t, "pass --hosts", "init", "--config", path)
	requireFailure(t, "backend nodes are on 2 distinct hosts", "init", "--config", path, "--hosts", "127.0.0.1,127.0.0.2")
	requireFailure(t, "pass --config", "status", "--config", path)
	requireFailure(t, "usage: tenure locate BUCKET KEY", "locate", "bucket")
	requireFailure(t, `unknown command "remove"`, "key", "remove")
	require.NoFileExists(t, path)
}
