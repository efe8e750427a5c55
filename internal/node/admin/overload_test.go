package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
)

func TestOverloadNamesTheBottleneckAndTheTenant(t *testing.T) {
	newGateway := func(name string, refusals ...OverloadRate) nodeSnapshot {
		return nodeSnapshot{Node: config.Node{Name: name}, report: &NodeReport{Traffic: TrafficWindow{Overloads: refusals}}}
	}
	newOwner := func(name string, commitLatency time.Duration) nodeSnapshot {
		return nodeSnapshot{Node: config.Node{Name: name}, owner: &metadatarpc.Statistics{CommitLatency: commitLatency}}
	}
	saturated := controllerrpc.MemberStatus{Utilization: 0.9}
	saturated.Member.Name = "busy"
	source := &snapshot{controller: &controllerrpc.Status{Members: []controllerrpc.MemberStatus{saturated}}, nodes: []nodeSnapshot{
		newOwner("busy", 100*time.Millisecond), newOwner("waiting", 200*time.Millisecond),
		newGateway("first", OverloadRate{"metadata", "busy", "ci", "cache", 300}, OverloadRate{"gateway", "", "", "public", 50}),
		newGateway("second", OverloadRate{"metadata", "busy", "ci", "cache", 500}, OverloadRate{"metadata", "waiting", "ci", "cache", 150}),
	}}
	status := &Status{Overloads: source.mergeOverloads()}
	require.Equal(t, []Overload{
		{config.RoleMetadata, []string{"busy"}, "ci", "cache", 800},
		{config.RoleBackend, []string{}, "ci", "cache", 150},
		{config.RoleGateway, []string{"first"}, "", "public", 50},
	}, status.Overloads)
	status.addOverloadProblem()
	require.Equal(t, `1,000 requests/s are refused because the metadata role (busy) is at its capacity; 80% of them are from access key "ci", in bucket "cache"`, status.FormatProblems())
}
