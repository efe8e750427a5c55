package identity

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// rollBackDisks writes objects, and then starts the cluster with earlier copies of every disk of role. mount undoes that.
func (f *fixture) rollBackDisks(role config.Role) (mount func()) {
	f.t.Helper()
	f.KillAll()
	processes, copyPaths := f.GetProcesses(role), map[string]string{}
	for _, process := range processes {
		copyPaths[process.Name] = f.copyDirectory(process.DataDirectory)
	}
	for range 2 { // The second start records a map version that the first has produced.
		f.StartAll()
		f.createObjects()
		f.KillAll()
	}
	mount = f.unmountDisks(processes...)
	for _, process := range processes {
		require.NoError(f.t, os.Rename(copyPaths[process.Name], process.DataDirectory))
	}
	f.startStopped()
	return mount
}

func TestRolledBackDisksOfOneRoleAreRefused(t *testing.T) {
	t.Parallel()
	for role, expected := range map[config.Role]admin.Problem{
		config.RoleBackend: {Kind: admin.KindNodeNotReady, Message: "the backend disks were rolled back"},
		config.RoleStorage: {Kind: admin.KindNameRefused, Message: "data_dir was rolled back"},
	} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			mount := f.rollBackDisks(role)
			f.waitForProblem(expected.Kind, expected.Message)
			f.requireNoWrongAnswer()
			mount()
			f.StartAll()
			f.requireTwoCopies()
		})
	}
}

func TestRecoveryStartsFromRolledBackBackend(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	earlierKeys := f.keys
	f.rollBackDisks(config.RoleBackend)
	f.waitForProblem(admin.KindNodeNotReady, "run 'tenure recover'")
	require.Contains(t, f.recoverAndStart(), "The backend disks end at cluster map")
	f.WaitForHealth()
	f.keys = earlierKeys
	f.createObjects()
	f.requireTwoCopies()
}
