package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesUnreachableTargetsOfBackendMoves(t *testing.T) {
	f := newFixture(t, shape{3, 3, 3, 8, 4})
	f.stopNodes("backend-4")
	require.Nil(t, f.buildStatus().FindProblem(KindBackendMoving))

	f.placement.Servers[3].IsDrained = true
	require.Empty(t, f.buildStatus().FindProblem(KindBackendMoving).Nodes)

	f.stopNodes("backend-8")
	problem := f.buildStatus().FindProblem(KindBackendMoving)
	require.Equal(t, []string{"backend-8"}, problem.Nodes)
	require.Contains(t, problem.Message, "start or replace backend-8, or run 'tenure drain NODE --wait 0'")

	f.placement.Servers[7].IsDrained = true
	require.Empty(t, f.buildStatus().FindProblem(KindBackendMoving).Nodes)
}
