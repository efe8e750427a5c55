// Package clustertest starts real clusters for tests.
//
// Every node gets its own address in a random loopback subnet, and dials from
// it. So clusters never compete for ports, and a proxy can tell its callers apart.
package clustertest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/eventloop"
)

const (
	// ReadyTimeout limits each wait for a node or a cluster.
	ReadyTimeout = time.Minute
	basePort     = 26000
)

// Cluster is a local cluster that fails its test if a process exits unexpectedly.
type Cluster struct {
	*localcluster.Cluster
	t           testing.TB
	connectOnce sync.Once
	adminClient *admin.Client
}

// Start returns a ready cluster that stops when the test ends. The zero Options select the defaults of `tenure up`.
func Start(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	cluster := Create(t, options)
	cluster.StartAll()
	return cluster
}

// Create is Start without starting any process.
func Create(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Executable, options.BasePort = BuildExecutable(t), basePort
	configure := options.Configure
	options.Configure = func(settings *config.Config) {
		settings.Monitoring.Pprof = true
		assignAddresses(settings, ReserveSubnet(t))
		if _, isBenchmark := t.(*testing.B); !isBenchmark { // Clusters that run at the same time must not all choose the same cores.
			for index := range settings.Nodes {
				settings.Nodes[index].MaxProcs = 3
			}
		}
		if configure != nil {
			configure(settings)
		}
	}
	if options.OnExit == nil {
		options.OnExit = func(process *localcluster.Process, err error) {
			t.Errorf("%s exited unexpectedly: %v\n%s", process.Name, err, process.ReadLogTail(100))
		}
	}
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		require.NoError(t, os.Setenv(eventloop.WatchdogVariable, "1")) // Parallel tests cannot use t.Setenv.
	}
	opened, err := localcluster.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		opened.KillAll()
		for _, process := range opened.Processes {
			checkLoopStalls(t, process)
		}
		if t.Failed() {
			for _, process := range opened.Processes {
				t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail(30))
			}
		}
		require.NoError(t, opened.Close())
	})
	return &Cluster{Cluster: opened, t: t}
}

// checkLoopStalls fails the test if a task has stalled an event loop of process.
func checkLoopStalls(t testing.TB, process *localcluster.Process) {
	log, _ := os.ReadFile(process.LogPath) // A process that never started has none.
	for line := range bytes.Lines(log) {
		var record struct{ Msg, Cause, Stack string }
		if bytes.Contains(line, []byte(eventloop.StallMessage)) && json.Unmarshal(line, &record) == nil {
			t.Errorf("%s: %s: %s\n%s", process.Name, record.Msg, record.Cause, record.Stack)
			return
		}
	}
}

// ReserveSubnet returns the first three components of a loopback subnet, such as "127.12.34". Until
// the test ends, a listener on the subnet's last address keeps every other test from choosing it.
func ReserveSubnet(t testing.TB) string {
	for {
		subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
		listener, err := net.Listen("tcp", fmt.Sprintf("%s.255:%d", subnet, basePort))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return subnet
	}
}

func assignAddresses(settings *config.Config, subnet string) {
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		for _, address := range []*string{&node.Address, &node.MonitoringAddress, &node.S3Address, &node.GRPCAddress} {
			if _, port, err := net.SplitHostPort(*address); err == nil {
				*address = fmt.Sprintf("%s.%d:%s", subnet, 1+index%254, port)
			}
		}
	}
}

// StartAll starts every process that is not running, and waits until the cluster is ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), ReadyTimeout)
	defer cancel()
	require.NoError(c.t, c.Start(ctx))
}

// Restart kills process if it is running, starts it, and waits until it is ready.
func (c *Cluster) Restart(process *localcluster.Process) {
	c.t.Helper()
	process.Kill()
	require.NoError(c.t, process.Start())
	ctx, cancel := context.WithTimeout(c.t.Context(), ReadyTimeout)
	defer cancel()
	require.NoError(c.t, process.WaitUntilReady(ctx))
}

// RunCommand runs `tenure arguments...` against the cluster, and returns its standard output.
// The error includes the standard error.
func (c *Cluster) RunCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), c.Executable, arguments...)
	command.Env = append(os.Environ(), "TENURE_CONFIG="+c.ConfigPath)
	output, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("tenure %s: %w: %s", strings.Join(arguments, " "), err, exit.Stderr)
	}
	return string(output), err
}

// BuildExecutable returns the path of a current tenure binary. TENURE_TEST_BINARY
// selects another one, such as a build with the race detector.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("TENURE_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module's directory: %w", err)
	}
	root := strings.TrimSpace(string(output))
	// The test cache tracks the directories that a test reads, so this invalidates cached results when a source changes.
	for _, name := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	// The tests of several packages build concurrently.
	lock, err := os.Open(filepath.Join(root, "cmd"))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "test", "tenure")
	if output, err := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-o", path, "./cmd/tenure").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tenure: %w\n%s", err, output)
	}
	return path, nil
})
