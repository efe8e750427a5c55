package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/node/config"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// A server reports a layout only once it has stored it, which is after it has acknowledged the drain.
func TestStatusShowsADrainBeforeTheServersReportIt(t *testing.T) {
	topology, s := backend.Topology{Model: backend.ModelOrdered}, &snapshot{}
	for index := range 4 {
		name := config.FormatNodeName(config.RoleBackend, index)
		topology.Servers = append(topology.Servers, backend.Server{Name: name, Address: name, Host: name})
	}
	reported, err := placement.New(topology)
	require.NoError(t, err)
	reportedStatus := &backendrpc.Status{Layout: reported.Layout, LayoutVersion: reported.Version}
	for _, server := range topology.Servers {
		s.nodes = append(s.nodes, nodeSnapshot{Node: config.Node{Name: server.Name}, backend: reportedStatus})
	}
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(simulation *simulator.Simulator) {
		backendrpc.Drain.Handle(simulation.StartProcess("backend-1").GetEndpoint(), func(*backendrpc.DrainRequest) (*backendrpc.Layout, error) {
			committed := reported.NewSuccessor()
			committed.Servers[3].IsDrained = true
			return committed, nil
		})
		client := &Client{Environment: role.Environment{Endpoint: simulation.StartProcess("operator").GetEndpoint()}}
		status := &Status{Nodes: []NodeStatus{{Name: "backend-1", Address: "backend-1", Role: config.RoleBackend, State: StateReady, Backend: reportedStatus}}}
		require.NoError(t, client.SetBackendDrain(status, "backend-4", true))
		client.probeLayout(s)
		require.True(t, s.placement.Servers[3].IsDrained)
	}))
}

func TestStatusSaysWhyADrainingBackendServerIsNotReady(t *testing.T) {
	const reason = "it waits for backend-1; run 'tenure exclude backend-1'"
	f := newFixture(t, shape{3, 3, 3, 4, 4})
	f.placement.Servers[3].IsDrained, f.getNode("backend-4").report.NotReadyReason = true, reason
	status := f.buildStatus()
	require.Equal(t, StateDraining, status.FindNode("backend-4").State)
	require.Contains(t, status.FormatProblems(), "backend-4 is not ready: "+reason)
}

func TestStatusReportsADrainedServerThatHasCaughtUpUnderAStaleLayout(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.addNode(config.Node{Name: "backend-4", Role: config.RoleBackend, Host: "host-4"})
	f.placement.Servers = append(f.placement.Servers, backendrpc.LayoutServer{Name: "backend-4", Host: "host-4", IsDrained: true})
	stale := f.getNode("backend-4")
	stale.backend.RefusedLayoutVersion = 28
	stale.report.NotReadyReason = stale.backend.DescribeCatchUp()
	status := f.buildStatus()
	require.Contains(t, status.FormatProblems(), "their slots have moved in layout 28")
	require.NotContains(t, status.FormatProblems(), "tenure recover")
	require.False(t, status.FindNode("backend-4").SafeToStop)

	stale.backend.CaughtUpGroupCount = 0 // A server that was drained while it was down, and whose peers are gone.
	status = f.buildStatus()
	require.Empty(t, status.Problems)
	require.True(t, status.FindNode("backend-4").SafeToStop)
}

func TestExclusionAdvisesARetryWhileServersOpenTheirDisks(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.stopNodes("backend-3")
	f.getNode("backend-1").backend, f.getNode("backend-2").backend = nil, nil
	_, err := callExclusionPeers(&f.snapshot, "backend-3", nil)
	require.ErrorContains(t, err, "wait if they are still opening them, and repeat the command")
}
