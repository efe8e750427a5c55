package identity

import (
	"crypto/sha256"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// reloadClusterID follows a command that has changed the configuration file.
func (f *fixture) reloadClusterID() {
	f.t.Helper()
	settings, err := config.Load(f.ConfigPath)
	require.NoError(f.t, err)
	f.Config.Cluster.ID = settings.Cluster.ID
	f.ResetAdminClient()
}

// recoverStopped kills every process, and returns the output of 'tenure recover'.
func (f *fixture) recoverStopped(flags ...string) string {
	f.t.Helper()
	f.KillAll()
	output, err := f.RunCommand(append([]string{"recover", "--yes"}, flags...)...)
	require.NoError(f.t, err, output)
	f.reloadClusterID()
	return output
}

func (f *fixture) recoverAndStart(flags ...string) string {
	f.t.Helper()
	output := f.recoverStopped(flags...)
	f.StartAll()
	return output
}

// mergeDisks runs 'tenure merge-disks' once all backend servers wait.
func (f *fixture) mergeDisks() {
	f.t.Helper()
	f.WaitForState("all backend servers wait", func() (bool, any) {
		names := f.GetAdminClient().ReadProgress().ListWaitingBackendServers()
		return len(names) == len(f.GetProcesses(config.RoleBackend)), names
	})
	f.requireCommand("merge-disks", "--yes", "--wait", clustertest.ReadyTimeout.String())
}

// startRolledBackFixture returns a stopped cluster whose backend disks lack the objects that follow f.keys.
func startRolledBackFixture(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{MetadataServers: 2})
	earlierKeys, restore := f.keys, f.backUpDisks()
	f.StartAll()
	f.createObjects()
	f.KillAll()
	restore(config.RoleBackend)
	f.keys = earlierKeys
	return f
}

// hashFiles returns the digest of the configuration and of each file in a data directory, by path.
func (f *fixture) hashFiles() map[string][sha256.Size]byte {
	digests, roots := map[string][sha256.Size]byte{}, []string{f.ConfigPath}
	for _, process := range append(f.GetProcesses(config.RoleBackend), f.GetProcesses(config.RoleStorage)...) {
		roots = append(roots, process.DataDirectory)
	}
	for _, root := range roots {
		require.NoError(f.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "ballast" {
				return err
			}
			content, err := os.ReadFile(path)
			digests[path] = sha256.Sum256(content)
			return err
		}))
	}
	return digests
}

func TestRecoveryChangesNothingWithoutAConfirmation(t *testing.T) {
	t.Parallel()
	f := startRolledBackFixture(t)
	digests := f.hashFiles()
	output, err := f.RunCommand("recover", "--dry-run", "--yes")
	require.NoError(t, err)
	require.Contains(t, output, "has recorded writes to backend-1, backend-2, backend-3 that the remaining disks may lack")
	unconfirmed, err := f.RunCommand("recover")
	require.ErrorContains(t, err, "nothing was changed; pass --yes")
	require.Equal(t, output, unconfirmed)
	require.Equal(t, digests, f.hashFiles())

	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure recover'")
	_, err = f.RunCommand("recover", "--yes")
	require.ErrorContains(t, err, "directory is in use")
}

// A refused start writes to the backend disks, and must not make them look more recent.
func TestRecoveryDescribesSnapshotsEquallyAfterARefusedStart(t *testing.T) {
	t.Parallel()
	f := startRolledBackFixture(t)
	describeBackendDisks := func() []string {
		output, err := f.RunCommand("recover", "--dry-run")
		require.NoError(t, err)
		return regexp.MustCompile(`(?m)^backend-\d .*$`).FindAllString(output, -1)
	}
	expected := describeBackendDisks()
	require.Len(t, expected, len(f.GetProcesses(config.RoleBackend)))
	time.Sleep(time.Second) // A printed time has that resolution.
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure recover'")
	f.KillAll()
	require.Equal(t, expected, describeBackendDisks())
}

func TestRecoveryInStepsIsRepeatedAndAdmitsALateStorageDisk(t *testing.T) {
	t.Parallel()
	f := startRolledBackFixture(t)
	shared, late := t.TempDir(), f.FindProcess("storage-3")
	mount := f.unmountDisks(late)
	f.requireCommand("recover", "inspect", shared)
	_, err := f.RunCommand("recover", "plan", shared, "--yes")
	require.ErrorContains(t, err, "pass --absent storage-3")
	for range 2 {
		f.requireCommand("recover", "plan", shared, "--yes", "--absent", late.Name)
		f.requireCommand("recover", "apply", shared)
	}
	f.reloadClusterID()
	mount()
	f.startStopped()
	f.waitForExit(late, "the configuration has cluster.id")
	f.waitUntilReady(f.GetProcesses(config.RoleGateway)[0])
	f.requireObjects()
	f.KillAll()
	f.requireCommand("recover", "apply", shared)
	f.StartAll()
	f.createObjects()
	f.requireTwoCopies()
}

// The gateway has a bucket that the recovery gives up, and listens at an address that the command does not know.
func TestGatewayThatMissesARecoveryAnswersNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	restore := f.backUpDisks()
	f.StartAll()
	f.NewClient("abandoned")
	f.FindProcess("gateway-1").Kill()
	gateway := f.startVariant("gateway-1", moveNode(t, ""))
	f.waitUntilReady(gateway)
	f.KillAll()
	restore(config.RoleBackend)
	f.recoverAndStart()
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket = []string{"http://" + gateway.S3Address}, "abandoned"
	options.AccessKey, options.SecretKey = f.Config.S3.AccessKey, f.Config.S3.SecretKey
	client, err := s3client.New(options)
	require.NoError(t, err)
	defer client.Close()
	var response s3client.Response
	require.Error(t, client.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", SingleAttempt: true}, &response))
	require.Equal(t, http.StatusServiceUnavailable, response.Status)
	f.requireTwoCopies()
}

// The snapshots still order the loss map, which must not be committed a second time without an operator.
func TestSnapshotsFromBetweenARecoveryAndItsFirstStartAreRefused(t *testing.T) {
	t.Parallel()
	f := startRolledBackFixture(t)
	f.recoverStopped()
	restore := f.backUpDisks()
	f.StartAll()
	f.createObjects()
	f.KillAll()
	restore(config.RoleBackend)
	f.startStopped()
	f.waitForProblem(admin.KindNodeNotReady, rollbackMessage)
	f.requireNoWrongAnswer()
}

func TestMergeAndExclusionRefillADiskBesideADeadServer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	servers := f.GetProcesses(config.RoleBackend)
	servers[0].Kill()
	f.waitForExclusion(servers[0].Name)
	f.createObjects()
	require.NoError(t, servers[1].Wipe())
	require.NoError(t, servers[1].Start())
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure merge-disks'")
	output, err := f.RunCommand("merge-disks", "--yes", "--wait", clustertest.ReadyTimeout.String())
	require.NoError(t, err)
	require.Contains(t, output, "run 'tenure exclude backend-1'")
	f.requireCommand("exclude", servers[0].Name)
	f.requireObjects()
}

func TestBackupFromBeforeARecoveryIsRestored(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	taken := f.takeMarkedBackup("first")
	f.StartAll()
	f.createObjects()
	f.recoverAndStart()
	f.createObjects()
	f.restoreOnHosts(taken)
	f.StartAll()
	f.requireRestoredState()
	f.requireTwoCopies()
	require.Zero(t, f.readMap().LossAcceptedAt)
}
