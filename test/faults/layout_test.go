package faults_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/verify"
)

// With two metadata servers one survivor takes every shard and the controller's role. With TLS every new connection needs a handshake.
func TestTwoMetadataServersWithTLS(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts a real cluster")
	}
	t.Parallel()
	f := startFixture(t, 0, "", func(settings *config.Config) {
		settings.Nodes = slices.DeleteFunc(settings.Nodes, func(node config.Node) bool { return node.Name == "metadata-3" })
		require.NoError(t, settings.EnableTLS())
	})
	require.Len(t, f.GetProcesses(config.RoleMetadata), 2)
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 8, 200
	options.CheckCopies = verify.NewCopyCheck(f.GetAdminClient(), clustertest.ReadyTimeout)
	verifier, err := verify.Start(t.Context(), f.NewClient(bucketName), options)
	require.NoError(t, err)
	f.probers = []*prober{f.startProber(0, probePrefix)}
	f.holdLoad()
	for _, next := range findScenarios(t, "kill: controller", "pause: owner", "isolate: controller", "cut from gateways: owner", "kill: backend") {
		f.runScenario(next, verifier)
	}
	f.runScenario(scenario{name: "full disk during repair", target: storageTarget, run: runFullDiskDuringRepair}, verifier)
	f.probers[0].stopCycles()
	f.requireSampleObjects()
	require.NoError(t, verifier.Finish(t.Context()).GetError())
}

// runFullDiskDuringRepair replaces the fault target's disk by one that its volumes do not fit on. The other servers must take the rest.
func runFullDiskDuringRepair(f *fixture, faultTarget *process) {
	const quotaBytes = 16 << 20
	client, body := f.NewClient(bucketName), make([]byte, 4<<20)
	for index := range 6 * quotaBytes / len(body) {
		var response s3client.Response
		require.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("refill/", index), Body: body}, &response))
		require.Equal(f.t, http.StatusOK, response.Status)
	}
	f.WaitForHealth()
	require.Greater(f.t, f.GetAdminClient().ReadStatus().FindNode(faultTarget.Name).Storage.UsedBytes, int64(quotaBytes))
	f.wipeProcess(faultTarget)
	f.restartWithQuota(faultTarget, config.ByteSize(fmt.Sprint(quotaBytes>>20, "MiB")))
	require.NoError(f.t, f.waitUntilReady(faultTarget))
	for start := time.Now(); f.countDegradedPieces() > 0; f.requireService() {
		require.Less(f.t, time.Since(start), clustertest.ReadyTimeout, "some pieces have not regained their second copy")
	}
	f.restartWithQuota(faultTarget, "")
	require.NoError(f.t, f.waitUntilReady(faultTarget))
	f.requireAllCopies()
}
