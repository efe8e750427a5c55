package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

// The rounds of a new cluster start again, so its pruning would delete the files of the earlier one (bug 940).
func TestClusterThatIsCreatedAgainCannotContinueTheArchive(t *testing.T) {
	t.Parallel()
	lost := startFixture(t, localcluster.Options{MetadataServers: 1})
	expected := lost.putObjects(lost.NewClient("packages"), "", 100, 200)
	lost.requireCommand("backup", "start", "--to", lost.directory)
	point := lost.createPoint()
	lost.KillAll()

	created := startFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) {
		settings.Cluster.ID, settings.Cluster.Secret = lost.Config.Cluster.ID, lost.Config.Cluster.Secret
	}})
	created.requireRefusal("an earlier cluster with this cluster.id", "backup", "start", "--to", lost.directory)
	lost.requirePoint(point, expected)
}

// An operator repeats the command to change a key or the interval (bug 941).
func TestOnlyTheFlagShortensThePeriodOfAnArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	startBackup := func(directory string, flags ...string) (keptDayCount int) {
		f.requireCommand(append([]string{"backup", "start", "--to", directory}, flags...)...)
		current, err := f.GetAdminClient().ReadMap()
		require.NoError(t, err)
		return int(current.Backup.Settings.Keep / (24 * time.Hour))
	}
	require.Equal(t, 90, startBackup(f.directory, "--keep", "90d"))
	require.Equal(t, 90, startBackup(f.directory, "--interval", "5m"))
	f.requireCommand("backup", "stop")
	require.Equal(t, 90, startBackup(f.directory))
	require.Equal(t, 60, startBackup(f.directory, "--keep", "60d", "--yes"))
	f.requireCommand("backup", "stop")
	require.Equal(t, 30, startBackup(f.directory+"-other"))
}

// Bug 1336.
func TestOmittedSettingsStayWithTheirArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{MetadataServers: 1})
	f.NewClient("packages")
	requireSettings := func(keptDayCount int, buckets []string, flags ...string) {
		f.requireCommand(append([]string{"backup", "start", "--to", f.directory}, flags...)...)
		current, err := f.GetAdminClient().ReadMap()
		require.NoError(t, err)
		settings := current.Backup.Settings
		require.Equal(t, []any{time.Duration(keptDayCount) * 24 * time.Hour, time.Hour}, []any{settings.Keep, settings.Interval})
		require.ElementsMatch(t, buckets, settings.Buckets)
	}
	requireSettings(7, []string{"packages"}, "--bucket", "packages", "--interval", "1h", "--keep", "7d")
	requireSettings(7, []string{"packages"})
	requireSettings(90, []string{"packages"}, "--keep", "90d")
	f.createPoint()
	f.requireCommand("backup", "stop")
	f.requireCommand("backup", "start", "--to", f.directory+"-other")
	f.requireCommand("backup", "stop")
	f.requireRefusal("--yes", "backup", "start", "--to", f.directory, "--keep", "60d")
	requireSettings(90, []string{"packages"})
	requireSettings(90, nil, "--all-buckets")
	f.createPoint()
}
