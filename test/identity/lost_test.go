package identity

import (
	"fmt"
	"net/http"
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

// startLossFixture returns the servers of the first object, and the keys of all objects that only they hold.
func startLossFixture(t *testing.T, storageCount int) (f *fixture, servers []*localcluster.Process, keys []string) {
	t.Helper()
	f = startFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: storageCount, Configure: func(settings *config.Config) {
		settings.S3.CacheSize, settings.Collection.Interval = "0", "200ms"
	}})
	names := f.locateCopies(f.keys[0])
	for _, key := range f.keys {
		if slices.Equal(f.locateCopies(key), names) {
			keys = append(keys, key)
		}
	}
	return f, []*localcluster.Process{f.FindProcess(names[0]), f.FindProcess(names[1])}, keys
}

// locateCopies returns the sorted names of the servers that hold key.
func (f *fixture) locateCopies(key string) []string {
	location, err := f.GetAdminClient().Locate("bucket", key)
	require.NoError(f.t, err)
	copies := location.Version.Pieces[0].Copies
	return slices.Sorted(slices.Values([]string{copies[0].Server, copies[1].Server}))
}

func (f *fixture) sendRequest(request s3client.Request) (response s3client.Response) {
	f.t.Helper()
	require.NoError(f.t, f.client.Do(f.t.Context(), &request, &response))
	return response
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err, output)
	return output
}

func (f *fixture) declareLost(servers []*localcluster.Process) string {
	f.t.Helper()
	arguments := []string{"drain", "--lost", "--wait", clustertest.ReadyTimeout.String()}
	for _, server := range servers {
		arguments = append(arguments, server.Name)
	}
	return f.requireCommand(arguments...)
}

// waitForRefill waits until every piece that is not lost has two good copies. The end of 'drain --lost' does not wait for an emptied server's catch-up.
func (f *fixture) waitForRefill() {
	f.t.Helper()
	f.WaitForState("only the lost pieces lack a copy", func() (bool, any) {
		report, err := f.GetAdminClient().CheckPointers(4, func(admin.CheckReport) {})
		return err == nil && report.CountProblems() == report.LostCount, fmt.Sprint(report, err)
	})
}

// requireReportedLoss requires that the status, fsck and reads name the loss of exactly keys, and that their keys stay taken.
func (f *fixture) requireReportedLoss(keys []string) {
	f.t.Helper()
	f.waitForProblem(admin.KindVolumesLost, "tenure fsck")
	f.WaitForState("fsck lists exactly the lost keys", func() (bool, any) {
		report, err := f.GetAdminClient().CheckPointers(4, func(admin.CheckReport) {})
		var listed []string
		for _, problem := range report.ListLost() {
			listed = append(listed, problem.Key)
		}
		return err == nil && slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(keys))), fmt.Sprint(report, err)
	})
	output, err := f.RunCommand("fsck", "--delete-lost")
	require.ErrorContains(f.t, err, fmt.Sprintf("This deletes %d objects", len(keys)))
	for _, key := range keys {
		require.Contains(f.t, output, `"`+key+`"`)
		f.WaitForState("a read names the loss", func() (bool, any) {
			err := f.client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: key, SingleAttempt: true}, &s3client.Response{})
			require.Error(f.t, err)
			return strings.Contains(err.Error(), "status 500 DataLost"), err
		})
		require.Equal(f.t, http.StatusPreconditionFailed, f.sendRequest(s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true}).Status)
	}
}

// requireRecreation requires that keys are absent, creates them again, and requires a healthy cluster with every object.
func (f *fixture) requireRecreation(keys []string) {
	f.t.Helper()
	f.WaitForHealth()
	for _, key := range keys {
		require.Equal(f.t, http.StatusNotFound, f.sendRequest(s3client.Request{Method: http.MethodGet, Key: key}).Status)
		require.Equal(f.t, http.StatusOK, f.sendRequest(s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: buildBody(key)}).Status)
	}
	f.requireTwoCopies()
}

func TestLostDisksOfDeadServers(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 4)
	// Two more objects on those servers: one is overwritten after fsck has listed it, and the create of the other is retried.
	var creates []s3client.Request
	for index := 0; len(creates) < 2; index++ {
		key := fmt.Sprint("extra-", index)
		create := s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, ID: key, Body: buildBody(key)}
		require.Equal(t, http.StatusOK, f.sendRequest(create).Status)
		if f.keys = append(f.keys, key); slices.Equal(f.locateCopies(key), []string{servers[0].Name, servers[1].Name}) {
			creates, keys = append(creates, create), append(keys, key)
		}
	}
	f.unmountDisks(servers...)

	_, err := f.RunCommand("drain", servers[0].Name, "--lost", "--wait", "3s")
	require.ErrorContains(t, err, "pass --lost if the disk of "+servers[1].Name+" is permanently lost")
	require.Contains(t, f.declareLost(servers), servers[1].Name+" is drained")
	f.requireReportedLoss(keys)

	report, err := f.GetAdminClient().CheckPointers(4, func(admin.CheckReport) {})
	require.NoError(t, err)
	overwrite := s3client.Request{Method: http.MethodPut, Key: creates[0].Key, Body: creates[0].Body}
	require.Equal(t, http.StatusOK, f.sendRequest(overwrite).Status)
	deletedCount, err := f.GetAdminClient().DeleteLost(report.ListLost(), 4)
	require.NoError(t, err)
	require.EqualValues(t, len(keys)-1, deletedCount)
	require.Equal(t, http.StatusOK, f.sendRequest(creates[1]).Status, "the retry must get its outcome, and store nothing")
	f.requireRecreation(slices.DeleteFunc(keys, func(key string) bool { return key == overwrite.Key }))
}

func TestLostDisksOfEmptiedServers(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 3)
	f.requireCommand("rule", "set", "bucket/", "create-only")
	f.unmountDisks(servers...)
	f.startStopped()
	f.waitForProblem(admin.KindNameRefused, "--lost' if both are lost")
	f.waitForProblem(admin.KindVolumesUnavailable, "no complete, reachable copy")
	f.WaitForState("the status names both servers", func() (bool, any) {
		unread := f.GetAdminClient().ReadStatus().ListUnreadServers()
		return len(unread) == 2, unread
	})

	require.Contains(t, f.declareLost(servers), servers[1].Name+" is back in service")
	f.requireReportedLoss(keys)
	f.waitForRefill()
	require.Contains(t, f.requireCommand("fsck", "--delete-lost", "--yes"), fmt.Sprintf("Deleted %d of %[1]d", len(keys)))
	require.Contains(t, f.FindProcess("metadata-1").ReadLogTail(1000), keys[0])
	f.requireRecreation(keys)
}

func TestCacheDeletesItsLostObjects(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 4)
	f.requireCommand("bucket", "set", "bucket", "--cache-size", "1GiB", "--yes")
	f.unmountDisks(servers...)
	f.declareLost(servers)
	f.requireRecreation(keys)
}

func TestLostDisksAfterARollbackOfAllStorageServers(t *testing.T) {
	t.Parallel()
	f, _, _ := startLossFixture(t, 3)
	earlierCount := len(f.keys)
	f.rollBackDisks(config.RoleStorage)
	f.waitForProblem(admin.KindNameRefused, "data_dir was rolled back")
	f.WaitForState("the status names all servers", func() (bool, any) {
		unread := f.GetAdminClient().ReadStatus().ListUnreadServers()
		return len(unread) == 3, unread
	})
	f.declareLost(f.GetProcesses(config.RoleStorage))
	f.requireReportedLoss(f.keys[earlierCount:])
	f.requireCommand("fsck", "--delete-lost", "--yes")
	f.requireRecreation(f.keys[earlierCount:])
}

func TestDiskThatReturnsAfterItWasDeclaredLostRestoresItsObjects(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 4)
	mount := f.unmountDisks(servers[0])
	f.unmountDisks(servers[1])
	f.declareLost(servers)
	f.requireReportedLoss(keys)
	mount()
	f.Restart(servers[0])
	f.requireTwoCopies()
}

func TestMountingEitherOfTwoMissingDisksRestoresTheVolume(t *testing.T) {
	t.Parallel()
	for mountedIndex, name := range []string{"the server that registered", "the server that waits"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, servers, _ := startLossFixture(t, 3)
			mounts := []func(){f.unmountDisks(servers[0]), f.unmountDisks(servers[1])}
			require.NoError(t, servers[0].Start())
			f.waitForProblem(admin.KindNodeNotReady, servers[0].Name)
			f.WaitForState(servers[0].Name+" has registered", func() (bool, any) {
				node := f.GetAdminClient().ReadStatus().FindNode(servers[0].Name)
				return node.Storage != nil && node.Storage.IncompleteVolumeCount > 0, node
			})
			f.startStopped()
			f.waitForProblem(admin.KindNameRefused, "mount the current disk of either server")
			mounts[mountedIndex]()
			f.StartAll()
			f.WaitForHealth()
			f.requireTwoCopies()
		})
	}
}

func TestOldDiskIsMountedAgainAfterItsServerRanWithoutIt(t *testing.T) {
	t.Parallel()
	f, servers, _ := startLossFixture(t, 3)
	mount := f.unmountDisks(servers[0])
	f.StartAll()
	f.createObjects()
	mount()
	f.StartAll()
	f.WaitForHealth()
	f.requireTwoCopies()
}
