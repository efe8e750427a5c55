package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/verify"
)

// With storage servers on two hosts, every volume has a replica behind a cut link, so appends need a relay.
func TestCutLinksWithTwoStorageHosts(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts a real cluster")
	}
	t.Parallel()
	f := startFixture(t, 0, "", func(settings *config.Config) {
		for index := range settings.Nodes {
			if node := &settings.Nodes[index]; node.Role == config.RoleStorage && node.Host == "host-3" {
				node.Host = "host-2"
			}
		}
	})
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 8, 200
	options.CheckCopies = verify.NewCopyCheck(f.GetAdminClient(), clustertest.ReadyTimeout)
	verifier, err := verify.Start(t.Context(), f.NewClient(bucketName), options)
	require.NoError(t, err)
	for index := range f.GetEndpoints() {
		f.probers = append(f.probers, f.startProber(index, probePrefix+config.FormatNodeName(config.RoleGateway, index)))
	}
	for _, hosts := range [][2]string{{"host-1", "host-2"}, {"host-3", "host-1"}, {"host-2", "host-3"}} {
		f.requireService()
		f.network.blockLinks(listNames(f.listHostProcesses(hosts[0])), listNames(f.listHostProcesses(hosts[1])))
		f.holdLoad()
		f.writeSampleObjects()
		f.requireSampleObjects()
		f.network.restoreLinks()
		f.WaitForHealth()
	}
	for _, p := range f.probers {
		p.stopCycles()
		result := p.takeResult()
		require.NoError(t, result.err)
		require.LessOrEqual(t, result.longestRequest, maxOutage, "through %s", p.gatewayName)
		t.Logf("longest request through %s: %v", p.gatewayName, result.longestRequest)
	}
	require.NoError(t, verifier.Finish(t.Context()).GetError())
}
