package backend

import (
	"testing"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// The two dead servers are in different replica sets. After the refill, the keys survive a third failure.
func TestSlotsOfDeadServersAreRefilledUnderLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{
		Gateways: 1, MetadataServers: 2, BackendServers: 6, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "3s" },
	}))
	servers, stopCreates := f.GetProcesses(config.RoleBackend), f.startCreates()
	servers[2].Kill()
	servers[5].Kill()
	f.requireSlotCount(3*backendrpc.SlotCount/4, []*localcluster.Process{servers[0], servers[1], servers[3], servers[4]})
	f.waitForStatus("no slot moves", func(status *admin.Status) bool { return status.FindProblem(admin.KindBackendMoving) == nil })
	stopCreates()
	servers[0].Kill()
	f.FindProcess("metadata-1").Kill()
	f.requireObjects(0)

	f.StartAll()
	f.requireSlotCount(backendrpc.SlotCount/2, servers)
	f.WaitForHealth()
	f.requireObjects(0)
}
