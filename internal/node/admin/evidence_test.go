package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/collector"
	"tenure/internal/node/config"
)

func TestConversionIsUnfinishedWithoutCompleteCurrentCounts(t *testing.T) {
	threeCopies := clustermap.BucketLimits{CopyCount: 3}
	counted := []collector.BucketUsage{{ID: 1, Name: "registry", Limits: threeCopies}}
	for name, usage := range map[string]*collector.Usage{
		"no answer":              nil,
		"a former planner":       {},
		"a shard is not counted": {Buckets: counted},
		"an earlier map":         {Buckets: []collector.BucketUsage{{ID: 1, Name: "registry"}}, IsComplete: true},
	} {
		f := newFixture(t, getThreeHostShape())
		f.usage, f.current.Buckets = usage, []clustermap.Bucket{{ID: 1, Name: "registry", Limits: threeCopies}}
		require.True(t, f.buildStatus().Healthy, "%s: the bucket has always had three copies", name)
		f.current.Buckets[0].CopiesChangedAt = 7
		require.NotNil(t, f.buildStatus().FindProblem(KindBucketsConverting), name)
		f.usage = &collector.Usage{Buckets: counted, IsComplete: true}
		require.True(t, f.buildStatus().Healthy, name)
	}
}

func TestBackendIsMovingUntilTheLayoutRecordsTheReturnOfAServer(t *testing.T) {
	for _, availability := range []backendrpc.Availability{backendrpc.AvailabilitySilent, backendrpc.AvailabilityDown} {
		f := newFixture(t, getThreeHostShape())
		f.addNode(config.Node{Name: "backend-4", Role: config.RoleBackend, Host: "host-4"})
		f.placement.Servers = append(f.placement.Servers, backendrpc.LayoutServer{Name: "backend-4", Host: "host-4", Availability: availability})
		require.Equal(t, "the backend's layout has yet to record the return of backend-4, for which slots may move", f.buildStatus().FormatProblems())
		f.placement.Servers[3].IsDrained = true
		require.True(t, f.buildStatus().Healthy)
	}
}

// The controller's status precedes the probes, so the server has registered between them.
func TestStorageServerIsNotReadyUntilTheControllerListsIt(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.addNode(config.Node{Name: "storage-4", Role: config.RoleStorage, Host: "host-4"})
	f.controller.StorageServers = f.controller.StorageServers[:3]
	require.Equal(t, StateNotReady, f.buildStatus().FindNode("storage-4").State)
}

// The configuration gives only the first layout, in which a server that was added later has no slot.
func TestBackendServerIsNotSafeToStopWhileTheLayoutIsUnknown(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.addNode(config.Node{Name: "backend-4", Role: config.RoleBackend, Host: "host-4"})
	f.stopNodes("backend-1", "backend-2", "backend-3", "backend-4")
	new(Client).probeLayout(&f.snapshot)
	require.Contains(t, f.buildStatus().FindNode("backend-4").StopRisk, "no backend server reports the layout")
}

func TestStorageServerIsNotSafeToStopUnderAStaleMap(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	require.True(t, f.buildStatus().FindNode("storage-1").SafeToStop)
	f.isMapStale = true
	require.Contains(t, f.buildStatus().FindNode("storage-1").StopRisk, "the latest cluster map could not be read")
}
