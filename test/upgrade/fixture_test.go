package upgrade_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/envelope"
)

var previousBinary = flag.String("previous-binary", os.Getenv("TENURE_PREVIOUS_BINARY"),
	"the absolute path of the previous release, from which to roll to this tree; the default is this tree, limited to the previous version")

var previousVersion = flag.Uint("previous-version", uint(clusterversion.Previous), "the highest cluster version of the previous release")

const (
	rangeVariable = "TENURE_TEST_CLUSTER_VERSIONS"
	waitTimeout   = "1m"
)

type process = localcluster.Process

// release is the start of a command line, and the highest cluster version of that program.
type release struct {
	command    []string
	maxVersion clusterversion.Version
}

// fixture uses only commands and S3, since the test's own process is of one release.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// afterNext does not support the version of previous.
	previous, next, afterNext release
	// mayExit holds the processes that are expected to refuse.
	mayExit sync.Map
}

// buildVersionedRelease returns a function that gives this tree any range of versions.
func buildVersionedRelease(t *testing.T) func(minVersion, maxVersion clusterversion.Version) release {
	path := filepath.Join(t.TempDir(), "tenure")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", path,
		"-ldflags=-w -X tenure/internal/platform/clusterversion.rangeVariable="+rangeVariable, "tenure/cmd/tenure").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return func(minVersion, maxVersion clusterversion.Version) release {
		return release{[]string{"env", fmt.Sprintf("%s=%d-%d", rangeVariable, minVersion, maxVersion), path}, maxVersion}
	}
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	f, newRelease := &fixture{t: t}, buildVersionedRelease(t)
	if f.previous = newRelease(clusterversion.Oldest, clusterversion.Version(*previousVersion)); *previousBinary != "" {
		f.previous.command = []string{*previousBinary}
	}
	f.next = release{[]string{clustertest.BuildExecutable(t)}, clusterversion.Latest}
	f.afterNext = newRelease(clusterversion.Latest, clusterversion.Latest+1)
	options.OnExit = func(exited *process, err error) {
		if _, mayExit := f.mayExit.Load(exited); !mayExit {
			t.Errorf("%s exited unexpectedly: %v\n%s", exited.Name, err, exited.ReadLogTail(30))
		}
	}
	f.Cluster = clustertest.Create(t, options)
	for _, p := range f.Processes {
		f.installRelease(p, f.previous)
	}
	f.StartAll()
	return f
}

// installRelease takes effect at the next start of p.
func (f *fixture) installRelease(p *process, installed release) {
	p.Command = slices.Concat(installed.command, []string{string(p.Role), "--config", f.ConfigPath, "--name", p.Name})
}

func (f *fixture) newCommand(program release, arguments []string) *exec.Cmd {
	line := slices.Concat(program.command, arguments, []string{"--config", f.ConfigPath})
	return exec.CommandContext(f.t.Context(), line[0], line[1:]...)
}

// startCommand returns a function that kills the command.
func (f *fixture) startCommand(program release, arguments ...string) (stopCommand func()) {
	command := f.newCommand(program, arguments)
	require.NoError(f.t, command.Start())
	return func() {
		require.NoError(f.t, command.Process.Kill())
		require.ErrorContains(f.t, command.Wait(), "killed")
	}
}

// runCommand returns the standard output. The error includes the standard error.
func (f *fixture) runCommand(program release, arguments ...string) (string, error) {
	output, err := f.newCommand(program, arguments).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("tenure %q: %w: %s", arguments, err, exit.Stderr)
	}
	return string(output), err
}

func (f *fixture) requireCommand(program release, arguments ...string) string {
	output, err := f.runCommand(program, arguments...)
	require.NoError(f.t, err, output)
	return output
}

func (f *fixture) requireRefusal(program release, expected string, arguments ...string) {
	_, err := f.runCommand(program, arguments...)
	require.ErrorContains(f.t, err, expected)
}

func (f *fixture) readUpgrade(program release) (upgrade admin.Upgrade) {
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand(program, "upgrade", "status", "--json")), &upgrade))
	return upgrade
}

// restartNode follows the procedure of docs/operations.md, with the commands of operator.
func (f *fixture) restartNode(p *process, installed, operator release) {
	f.requireCommand(operator, "status", "--safe-to-stop", p.Name, "--wait", waitTimeout)
	require.NoError(f.t, p.Terminate(clustertest.ReadyTimeout))
	f.installRelease(p, installed)
	f.Restart(p)
	f.requireCommand(operator, "status", "--wait", waitTimeout)
}

// requireExit starts the stopped process p with a release that must refuse to run, and end its log with expected.
func (f *fixture) requireExit(p *process, installed release, expected string) {
	f.mayExit.Store(p, true)
	defer f.mayExit.Delete(p)
	f.installRelease(p, installed)
	require.NoError(f.t, p.Start())
	f.waitForExit(p, expected)
}

func (f *fixture) waitForExit(p *process, expected string) {
	f.WaitUntil(p.Name+" exits", func() bool { return !p.IsRunning() })
	require.Equal(f.t, 1, p.GetExitStatus())
	require.Contains(f.t, p.ReadLogTail(1), expected)
}

// waitForReadinessError returns once the running process p gives expected as the reason why it is not ready.
func (f *fixture) waitForReadinessError(p *process, expected string) {
	f.WaitForState(p.Name+" explains its refusal", func() (bool, any) {
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		err := p.WaitUntilReady(ctx)
		require.Error(f.t, err)
		return strings.Contains(err.Error(), expected), err
	})
}

// requireFormat checks the data directory of every storage and backend server apart from excluded.
func (f *fixture) requireFormat(version clusterversion.Version, excluded ...*process) {
	for _, p := range slices.Concat(f.GetProcesses(config.RoleStorage), f.GetProcesses(config.RoleBackend)) {
		if !slices.Contains(excluded, p) {
			require.Equal(f.t, datadir.GetFormat(version), f.readFormat(p), p.Name)
		}
	}
}

// waitForVersionMetrics waits until every node reports active as the cluster's version, and the highest version of installed.
func (f *fixture) waitForVersionMetrics(active clusterversion.Version, installed release) {
	for _, p := range f.Processes {
		f.WaitForState(p.Name+" reports its versions", func() (bool, any) {
			versions := [2]float64{f.ReadMetric(p, "tenure_cluster_version"), f.ReadMetric(p, "tenure_max_cluster_version")}
			return versions == [2]float64{float64(active), float64(installed.maxVersion)}, versions
		})
	}
}

// requireReadableValues fails if a node has met a stored value of a later version. It may have rebuilt that value, which no client notices.
func (f *fixture) requireReadableValues() {
	for _, p := range f.Processes {
		log, err := os.ReadFile(p.LogPath)
		require.NoError(f.t, err)
		for line := range strings.Lines(string(log)) {
			require.NotContains(f.t, line, envelope.ErrUnsupportedVersion.Error())
		}
	}
}

func (f *fixture) readFormat(p *process) int {
	var identity datadir.Identity
	encoded, err := os.ReadFile(filepath.Join(p.DataDirectory, "identity.json"))
	require.NoError(f.t, errors.Join(err, json.Unmarshal(encoded, &identity)))
	return identity.FormatVersion
}
