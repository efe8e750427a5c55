package identity

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomRestoresAndRollbacks")
	seedCount = flag.Uint64("seed-count", 2, "the number of its seeds")
)

// historyFixture plays an operator with one backup, and a supervisor that restarts every node.
type historyFixture struct {
	*fixture
	random       *rand.Rand
	backupPaths  map[string]string
	backedUpKeys []string
	// backupClusterID differs from the configuration's after a recovery or a restore.
	backupClusterID string
}

func (f *historyFixture) drawProcess(role config.Role) *localcluster.Process {
	processes := f.GetProcesses(role)
	return processes[f.random.IntN(len(processes))]
}

// superviseUntilHealthy also restarts the nodes that exit because they have seen an abandoned history.
func (f *historyFixture) superviseUntilHealthy() {
	f.WaitForState("the cluster is healthy", func() (bool, any) {
		f.startStopped()
		output, err := f.RunCommand("status", "--wait", "1s")
		if err == nil { // A gateway of an abandoned history counts as ready until its next read of the map.
			err = f.client.Do(f.t.Context(), &s3client.Request{Method: http.MethodHead, Key: f.keys[0], SingleAttempt: true}, &s3client.Response{})
		}
		return err == nil, fmt.Sprint(output, err)
	})
	f.ResetAdminClient()
}

func (f *historyFixture) takeBackup() {
	f.KillAll()
	f.backedUpKeys, f.backupClusterID = slices.Clone(f.keys), f.Config.Cluster.ID
	for _, process := range slices.Concat(f.GetProcesses(config.RoleBackend), f.GetProcesses(config.RoleStorage)) {
		f.backupPaths[process.Name] = f.copyDirectory(process.DataDirectory)
	}
}

// mountBackup stops the processes of roles and a random part of the others, and gives the former their backups. undo returns their current disks.
func (f *historyFixture) mountBackup(roles ...config.Role) (undo func()) {
	var processes []*localcluster.Process
	for _, process := range f.Processes {
		if slices.Contains(roles, process.Role) {
			processes = append(processes, process)
		} else if f.random.IntN(2) == 0 {
			process.Kill()
		}
	}
	undo = f.unmountDisks(processes...)
	for _, process := range processes {
		require.NoError(f.t, os.Rename(f.copyDirectory(f.backupPaths[process.Name]), process.DataDirectory))
	}
	return undo
}

func (f *historyFixture) hasBackupOfOtherCluster() bool {
	return f.backupClusterID != f.Config.Cluster.ID
}

func (f *historyFixture) replaceAndDrainServers() {
	require.NoError(f.t, f.drawProcess(config.RoleStorage).Wipe())
	f.superviseUntilHealthy()
	drained := f.drawProcess(config.RoleStorage).Name
	f.requireCommand("drain", drained, "--wait", clustertest.ReadyTimeout.String())
	f.requireCommand("drain", drained, "--cancel")
}

func (f *historyFixture) undoBackendRollback() {
	undo := f.mountBackup(config.RoleBackend)
	f.startStopped()
	f.requireNoWrongAnswer()
	undo()
}

func (f *historyFixture) undoStorageRollback() {
	undo := f.mountBackup(config.RoleStorage)
	f.startStopped()
	if f.hasBackupOfOtherCluster() {
		f.waitForExit(f.GetProcesses(config.RoleStorage)[0], "has missed a 'tenure restore'")
	} else {
		f.waitForProblem(admin.KindNameRefused, "")
	}
	f.requireNoWrongAnswer()
	undo()
}

// restoreBackup misses only gateways: a metadata server that keeps running makes the others wait.
func (f *historyFixture) restoreBackup() {
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		process.Kill()
	}
	f.mountBackup(config.RoleBackend, config.RoleStorage)
	f.keys = slices.Clone(f.backedUpKeys)
	if f.hasBackupOfOtherCluster() {
		f.KillAll()
		f.requireCommand("restore", "--unverified", strings.Join(slices.Sorted(maps.Keys(f.backupPaths)), ","))
		f.reloadClusterID()
	}
}

func (f *historyFixture) acceptBackendRollback() {
	f.mountBackup(config.RoleBackend)
	f.keys = slices.Clone(f.backedUpKeys)
	f.recoverStopped()
}

// After each step every object of the current history has two copies, and the keys of abandoned ones can be created again.
func TestRandomRestoresAndRollbacks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := &historyFixture{random: rand.New(rand.NewPCG(seed, 0)), backupPaths: map[string]string{}}
			f.fixture = startFixture(t, localcluster.Options{MetadataServers: 2, StorageServers: 4, Configure: func(settings *config.Config) {
				settings.S3.CacheSize, settings.Collection.GracePeriod = "0", "1h" // An accepted loss would include the collected volumes.
			}})
			steps := []func(){f.takeBackup, f.replaceAndDrainServers, f.undoBackendRollback, f.undoStorageRollback, f.restoreBackup, f.acceptBackendRollback}
			for _, index := range append([]int{0}, f.random.Perm(len(steps))...) {
				t.Logf("step %d", index)
				steps[index]()
				f.superviseUntilHealthy()
				f.createObjects()
				f.requireTwoCopies()
			}
		})
	}
}
