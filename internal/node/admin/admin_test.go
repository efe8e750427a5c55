package admin

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/node/config"
)

func TestMergeTrafficWeighsGatewaysByRate(t *testing.T) {
	bounds := []float64{0.001, 0.002, 0.004}
	merged := mergeTraffic([]TrafficWindow{
		{DurationSeconds: 10, LatencyBounds: bounds, Operations: []OperationCounts{
			{Name: "GetObject", RequestCount: 10, LatencyCounts: []uint64{0, 0, 0, 10}},
			{Name: "PutObject", RequestCount: 900, ServerErrorCount: 5, LatencyCounts: []uint64{0, 900, 0, 0}},
			{Name: "DeleteObject", LatencyCounts: make([]uint64, 4)},
		}},
		{DurationSeconds: 2, LatencyBounds: bounds, Operations: []OperationCounts{{Name: "PutObject", RequestCount: 20, LatencyCounts: []uint64{0, 0, 20, 0}}}},
		{},
	})
	require.Len(t, merged, 2)
	require.Equal(t, "PutObject", merged[0].Operation)
	require.InDelta(t, 100, merged[0].RequestsPerSecond, 1e-9)
	require.InDelta(t, 0.5, merged[0].ServerErrorsPerSecond, 1e-9)
	require.InDelta(t, 1+50.0/90, merged[0].P50Milliseconds, 1e-9)
	require.InDelta(t, 3.8, merged[0].P99Milliseconds, 1e-9)
	require.InDelta(t, 4, merged[1].P50Milliseconds, 1e-9, "a quantile beyond the last bound is that bound")
}

func TestOnlyPeersOfAnIncompleteBackendServerAreUnsafeToStop(t *testing.T) {
	status, topology := &Status{}, backend.Topology{Model: backend.ModelOrdered}
	for index := range 6 {
		name := fmt.Sprintf("backend-%d", index)
		topology.Servers = append(topology.Servers, backend.Server{Name: name, Address: name})
		status.Nodes = append(status.Nodes, NodeStatus{Name: name, Role: config.RoleBackend, Backend: &backendrpc.Status{GroupCount: 9, CaughtUpGroupCount: 9}})
	}
	status.Nodes[0].Backend.CaughtUpGroupCount--
	status.Nodes = append(status.Nodes, NodeStatus{Name: "gateway", Role: config.RoleGateway, State: StateReady}, NodeStatus{Name: "storage", Role: config.RoleStorage})
	layout, err := placement.New(topology)
	require.NoError(t, err)
	status.assessStops(layout)
	var unsafeNames []string
	for _, node := range status.Nodes {
		if !node.SafeToStop {
			unsafeNames = append(unsafeNames, node.Name)
		}
	}
	require.Equal(t, []string{"backend-1", "backend-2", "gateway", "storage"}, unsafeNames)
}

func TestStatusPageEscapesText(t *testing.T) {
	const markup = `<img src=x onerror="alert(1)">`
	status := &Status{
		Nodes:   []NodeStatus{{Name: markup, Role: config.RoleMetadata, Host: markup, StopRisk: markup}},
		Shards:  []ShardStatus{{State: ShardUnassigned}},
		HotKeys: []HotKey{{Bucket: markup, Key: markup}},
	}
	status.Problems = status.listProblems(errors.New(markup))
	recorder := httptest.NewRecorder()
	NewStatusPage(func() *Status { return status }).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, http.StatusOK, recorder.Code)
	require.Contains(t, recorder.Body.String(), "no controller answers: &lt;img")
	require.Contains(t, recorder.Body.String(), "no owner")
	require.NotContains(t, recorder.Body.String(), "<img")
	require.Contains(t, recorder.Header().Get("Content-Security-Policy"), "default-src 'none'")
}
