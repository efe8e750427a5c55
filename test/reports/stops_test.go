package reports_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func TestSafeToStopJudgesAllNamesTogether(t *testing.T) {
	f := createFixture(t, localcluster.Options{Gateways: 3, Configure: func(settings *config.Config) {
		for index := range settings.Nodes {
			node := &settings.Nodes[index]
			node.Zone = "zone-" + node.Name[len(node.Name)-1:]
		}
	}}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	for _, test := range []struct {
		names         []string
		expectedError string
	}{
		{[]string{"storage-1", "storage-2"}, "storage-1 and storage-2 are not safe to stop"},
		{[]string{"backend-1", "gateway-2", "backend-3"}, "hold two replicas of the same keys"},
		{[]string{"metadata-1", "metadata-2", "metadata-3"}, "no other metadata server"},
		{[]string{"zone-1", "storage-2"}, "not safe to stop"},
		{[]string{"storage-9", "storage-1"}, `no node or host named "storage-9"`},
		{[]string{"", "storage-1"}, `no node or host named ""`},
		{[]string{"storage-1", "backend-2", "metadata-1", "metadata-2"}, ""},
		{[]string{"zone-1", "storage-1"}, ""},
	} {
		arguments := []string{"status"}
		for _, name := range test.names {
			arguments = append(arguments, "--safe-to-stop", name)
		}
		if _, err := f.RunCommand(arguments...); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%v", test.names)
		}
	}
	for _, role := range []config.Role{config.RoleMetadata, config.RoleStorage, config.RoleBackend} {
		f.FindProcess(fmt.Sprint(role, "-1")).Kill()
	}
	f.sendToKeys(http.StatusOK, http.MethodGet, 20)
}

func TestFsckCountsUnreachablePiecesApartFromLostOnes(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	requireReport := func(expectedExitStatus, oneCopyCount, unreachableCount, lostCount int) {
		t.Helper()
		output, err := f.RunCommand("fsck", "--json")
		var report admin.CheckReport
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.ErrorContains(t, err, fmt.Sprintf("%d pieces lack a verified copy, and %d have no good copy: %d are unreachable, and %d are lost",
			oneCopyCount, unreachableCount+lostCount, unreachableCount, lostCount))
		require.Equal(t, []int{oneCopyCount, unreachableCount, lostCount}, []int{int(report.DegradedCount), int(report.UnreachableCount), int(report.LostCount)})
		var exit *exec.ExitError
		require.ErrorAs(t, err, &exit)
		require.Equal(t, expectedExitStatus, exit.ExitCode())
	}
	f.FindProcess("storage-1").Kill()
	requireReport(1, 20, 0, 0)
	f.corruptBody("storage-2", "key-3")
	requireReport(1, 19, 1, 0)
	f.FindProcess("storage-2").Kill()
	requireReport(1, 0, 20, 0)

	f.corruptBody("storage-1", "key-3")
	require.NoError(t, f.FindProcess("storage-1").Start())
	require.NoError(t, f.FindProcess("storage-2").Start())
	f.WaitUntil("every copy is reachable", func() bool {
		report, err := f.GetAdminClient().CheckPointers(4, func(admin.CheckReport) {})
		return err == nil && report.DegradedCount+report.UnreachableCount == 0
	})
	requireReport(4, 0, 0, 1)
}
