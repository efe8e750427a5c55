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
	for _, test := range []struct {
		host, zone string
		isMoving   bool
	}{{"a", "", false}, {"b", "", true}, {"a", "west", true}} {
		status := &Status{Nodes: []NodeStatus{{Name: "a", Host: test.host, Zone: test.zone, Backend: &backendrpc.Status{}}}}
		status.addBackendProblems(layout)
		require.Equal(t, test.isMoving, status.FindProblem(KindBackendMoving) != nil, "%+v", test)
	}
}
