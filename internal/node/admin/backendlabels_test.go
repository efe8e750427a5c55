package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

func TestBackendIsMovingUntilTheLayoutHasChangedLabels(t *testing.T) {
	t.Parallel()
	topology := backend.Topology{Model: backend.ModelOrdered}
	for _, name := range []string{"a", "b", "c"} {
		topology.Servers = append(topology.Servers, backend.Server{Name: name, Address: name, Host: name})
	}
	layout, err := placement.New(topology)
	require.NoError(t, err)
	for _, isUnrecorded := range []bool{false, true} {
		// The file's labels do not matter, since a server that has not restarted never records them.
		status := &Status{Nodes: []NodeStatus{{Name: "a", Host: "edited", Zone: "edited", Backend: &backendrpc.Status{HasUnrecordedLabels: isUnrecorded}}}}
		status.addBackendProblems(layout)
		require.Equal(t, isUnrecorded, status.FindProblem(KindBackendMoving) != nil)
	}
}
