package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestOnlyTheControllerOfALargeClusterIsExemptFromSlowness(t *testing.T) {
	draft := &clustermap.Draft{Map: clustermap.Map{Controller: 1, Members: []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}}}}
	require.False(t, isBusyController(draft, 1))
	draft.StorageServers = make([]clustermap.StorageServer, maxServersOfJudgedController)
	require.True(t, isBusyController(draft, 1))
	require.False(t, isBusyController(draft, 2))
}
