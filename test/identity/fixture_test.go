// Package identity makes an operator's mistakes with names, addresses, directories and configuration files
// on real processes. Each must end in a clear refusal or a right result, and never in deleted data.
package identity

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

const (
	pollInterval = 50 * time.Millisecond
	// objectBatchSize spreads objects over every open volume.
	objectBatchSize = 20
)

type fixture struct {
	*clustertest.Cluster
	t      *testing.T
	client *s3client.Client
	// keys lists the acknowledged objects.
	keys []string
}

// createFixture returns a stopped cluster, whose processes may exit by themselves.
//
// It collects no volume unless options sets a shorter grace period. A restart seals the volumes, and padding leaves them under 67% live. So on a slow
// machine collection would move the objects that precede a snapshot, and a rollback to that snapshot would lose them (docs/recovery.md).
func createFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	configure := options.Configure
	options.Configure = func(settings *config.Config) {
		if settings.Collection.GracePeriod = "1h"; configure != nil {
			configure(settings)
		}
	}
	options.Gateways, options.OnExit = 1, func(*localcluster.Process, error) {}
	return &fixture{Cluster: clustertest.Create(t, options), t: t}
}

// startFixture returns a running cluster with objects.
func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	f := createFixture(t, options)
	f.StartAll()
	f.client = f.NewClient("bucket")
	f.createObjects()
	return f
}

// startCollectingFixture is startFixture with prompt collection, for the tests that lose and roll back no disk.
func startCollectingFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	configure := options.Configure
	options.Configure = func(settings *config.Config) {
		if settings.Collection.Interval, settings.Collection.GracePeriod = "200ms", "1s"; configure != nil {
			configure(settings)
		}
	}
	return startFixture(t, options)
}

func buildBody(key string) []byte { return []byte(strings.Repeat(key, 8192/len(key))) }

func (f *fixture) createObjects() {
	f.t.Helper()
	for range objectBatchSize {
		key := fmt.Sprintf("identity-%d", len(f.keys))
		var response s3client.Response
		require.NoError(f.t, f.client.Do(f.t.Context(), &s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: buildBody(key)}, &response))
		require.Equal(f.t, http.StatusOK, response.Status)
		f.keys = append(f.keys, key)
	}
}

func (f *fixture) requireObjects() {
	f.t.Helper()
	for _, key := range f.keys {
		var response s3client.Response
		require.NoError(f.t, f.client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: key}, &response))
		require.Equal(f.t, http.StatusOK, response.Status, key)
		require.Equal(f.t, buildBody(key), response.Body, key)
	}
}

// requireTwoCopies waits until fsck reads both copies of every object.
func (f *fixture) requireTwoCopies() {
	f.t.Helper()
	f.WaitForState("fsck finds two copies of every object", func() (bool, any) {
		output, err := f.RunCommand("fsck")
		return err == nil, fmt.Sprint(output, err)
	})
	f.requireObjects()
}

// requireNoWrongAnswer requires that an object is read correctly or not at all, and that its create does not succeed again.
func (f *fixture) requireNoWrongAnswer() {
	f.t.Helper()
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AttemptTimeout = f.GetEndpoints(), "bucket", 2*time.Second
	options.AccessKey, options.SecretKey = f.Config.S3.AccessKey, f.Config.S3.SecretKey
	client, err := s3client.New(options)
	require.NoError(f.t, err)
	defer client.Close()
	key := f.keys[len(f.keys)-1]
	for _, request := range []s3client.Request{{Method: http.MethodGet, Key: key}, {Method: http.MethodPut, Key: key, IfAbsent: true, Body: []byte("other")}} {
		var response s3client.Response
		request.SingleAttempt = true
		err := client.Do(f.t.Context(), &request, &response)
		if err == nil && response.Status < http.StatusInternalServerError && response.Status != http.StatusPreconditionFailed {
			require.Equal(f.t, buildBody(key), response.Body, "%s returned status %d", request.Method, response.Status)
		}
	}
}

// waitForProblem waits until the status has a problem of kind whose message contains expected.
func (f *fixture) waitForProblem(kind admin.ProblemKind, expected string) {
	f.t.Helper()
	f.WaitForState(fmt.Sprintf("the status has a problem %s with %q", kind, expected), func() (bool, any) {
		problems := f.GetAdminClient().ReadStatus().Problems
		return slices.ContainsFunc(problems, func(problem admin.Problem) bool {
			return problem.Kind == kind && strings.Contains(problem.Message, expected)
		}), problems
	})
}

// waitForExit waits until process has exited by itself, and requires expected in its last message.
func (f *fixture) waitForExit(process *localcluster.Process, expected string) {
	f.t.Helper()
	f.WaitForState(process.Name+" exits", func() (bool, any) { return !process.IsRunning(), process.ReadLogTail(5) })
	require.Contains(f.t, process.ReadLogTail(3), expected)
}

func (f *fixture) waitUntilReady(process *localcluster.Process) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.ReadyTimeout)
	defer cancel()
	require.NoError(f.t, process.WaitUntilReady(ctx))
}

// waitForStorageAddress waits until the map lists the storage server process.
func (f *fixture) waitForStorageAddress(process *localcluster.Process) {
	f.t.Helper()
	f.WaitForMap(func(current *clustermap.Map) bool {
		listed := current.FindStorageServer(process.Name)
		return listed != nil && listed.Address == process.Address
	})
}

// startVariant starts the node named name from a private copy of the configuration, after edit has changed that.
func (f *fixture) startVariant(name string, edit func(*config.Config, *config.Node), flags ...string) *localcluster.Process {
	f.t.Helper()
	settings, directory := *f.Config, f.t.TempDir()
	settings.Nodes = slices.Clone(settings.Nodes)
	node := &settings.Nodes[slices.IndexFunc(settings.Nodes, func(node config.Node) bool { return node.Name == name })]
	edit(&settings, node)
	path := filepath.Join(directory, config.FileName)
	require.NoError(f.t, settings.Save(path))
	process := &localcluster.Process{
		Node: *node, LogPath: filepath.Join(directory, "log"),
		Command: append([]string{f.Executable, string(node.Role), "--config", path, "--name", node.Name}, flags...),
	}
	require.NoError(f.t, process.Start())
	f.t.Cleanup(process.Kill)
	return process
}

// moveNode returns an edit that gives a node new addresses, and directory as its data_dir.
func moveNode(t *testing.T, directory string) func(*config.Config, *config.Node) {
	return func(_ *config.Config, node *config.Node) {
		host := clustertest.ReserveSubnet(t) + ".1"
		for _, address := range []*string{&node.Address, &node.MonitoringAddress, &node.S3Address} {
			if _, port, err := net.SplitHostPort(*address); err == nil {
				*address = net.JoinHostPort(host, port)
			}
		}
		node.DataDirectory = directory
	}
}

// copyDirectory returns the path of a snapshot, which a node does not recognize as a copy.
func (f *fixture) copyDirectory(path string) string {
	f.t.Helper()
	copyPath := filepath.Join(f.t.TempDir(), "copy")
	clustertest.SnapshotDirectory(f.t, path, copyPath)
	return copyPath
}

// unmountDisks kills processes and hides their directories, as failed mounts do. mount kills them again and undoes that.
func (f *fixture) unmountDisks(processes ...*localcluster.Process) (mount func()) {
	f.t.Helper()
	hiddenDirectory := f.t.TempDir()
	for _, process := range processes {
		process.Kill()
		require.NoError(f.t, os.Rename(process.DataDirectory, filepath.Join(hiddenDirectory, process.Name)))
	}
	return func() {
		for _, process := range processes {
			require.NoError(f.t, process.Wipe())
			require.NoError(f.t, os.Rename(filepath.Join(hiddenDirectory, process.Name), process.DataDirectory))
		}
	}
}

// startStopped starts the processes that are not running, without waiting for them.
func (f *fixture) startStopped() {
	f.t.Helper()
	for _, process := range f.Processes {
		if !process.IsRunning() {
			require.NoError(f.t, process.Start())
		}
	}
}

func containsLogLine(process *localcluster.Process, expected string) (found bool, log any) {
	tail := process.ReadLogTail(100)
	return strings.Contains(tail, expected), tail
}
