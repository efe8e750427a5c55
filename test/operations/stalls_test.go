package operations

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

// openFullPipe returns the writing end of a pipe that blocks every write.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	require.NoError(t, err)
	return writer
}

func TestGatewayServesAndExitsWhileItsLogIsBlocked(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(settings *config.Config) { settings.Monitoring.LogLevel = "debug" }})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.ReadyTimeout/2)
	defer cancel()
	var commands []*exec.Cmd
	for _, gateway := range cluster.GetProcesses(config.RoleGateway) {
		gateway.Kill()
		command := exec.CommandContext(ctx, gateway.Command[0], gateway.Command[1:]...)
		command.Stderr = openFullPipe(t)
		require.NoError(t, command.Start())
		commands = append(commands, command)
		require.Eventually(t, func() bool {
			socket, err := net.Dial("tcp", gateway.S3Address)
			// The event loop logs the reset of this connection.
			return err == nil && socket.(*net.TCPConn).SetLinger(0) == nil && socket.Close() == nil
		}, clustertest.ReadyTimeout, 10*time.Millisecond)
	}
	require.NoError(t, cluster.NewClient("bucket").EnsureBucket(ctx))
	for _, command := range commands {
		require.NoError(t, command.Process.Signal(syscall.SIGINT))
	}
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
}

// Growing the table on demand would stall the event loop during the first burst of connections.
func TestNodesGrowTheirDescriptorTablesAtStart(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	pattern := regexp.MustCompile(`FDSize:\s+(\d+)`)
	for _, process := range clustertest.Start(t, localcluster.Options{}).Processes {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID()))
			require.NoError(collect, err)
			size, err := strconv.ParseUint(string(pattern.FindSubmatch(status)[1]), 10, 64)
			require.NoError(collect, err)
			require.GreaterOrEqual(collect, size, min(limit.Cur, 1<<16), process.Name)
		}, clustertest.ReadyTimeout/4, 10*time.Millisecond)
	}
}
