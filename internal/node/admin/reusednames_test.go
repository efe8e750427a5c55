package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/node/config"
)

func TestDrainOfARemovedBackendServerDoesNotApplyToAnotherRole(t *testing.T) {
	f := newFixture(t, shape{3, 3, 4, 3, 4})
	for _, name := range []string{"storage-4", "metadata-3", "gateway-3"} {
		f.placement.Servers = append(f.placement.Servers, backendrpc.LayoutServer{Name: name, Host: "host-9", IsDrained: true})
		require.Equal(t, StateReady, f.buildStatus().FindNode(name).State)
	}
	require.True(t, f.buildStatus().Healthy)
	f.controller.DrainedNames = []string{"metadata-3", "storage-4"}
	for _, name := range f.controller.DrainedNames {
		require.Equal(t, StateDraining, f.buildStatus().FindNode(name).State)
	}
}

func TestDrainOfARemovedStorageServerDoesNotApplyToAnotherRole(t *testing.T) {
	for _, name := range []string{"backend-3", "gateway-3"} {
		f := newFixture(t, getThreeHostShape())
		f.controller.DrainedNames = []string{name}
		f.stopNodes(name)
		status := f.buildStatus()
		require.Equal(t, StateUnreachable, status.FindNode(name).State)
		require.False(t, status.IsSettled())
		require.Contains(t, status.Upgrade.UnknownNodes, name)
	}
}

func TestNodeOfAnotherRoleDoesNotHideABackendServerWithSlots(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	renamed := f.getNode("backend-3")
	renamed.Role, renamed.backend = config.RoleGateway, nil
	status := f.buildStatus()
	require.Contains(t, status.FormatProblems(), "the backend server backend-3 holds 256 slots, and its name now belongs to a gateway node")
	require.False(t, status.IsSettled())
}
