package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestRebalanceDoesNotDisplaceATakeover(t *testing.T) {
	members := []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}
	var history handoffHistory
	history.recordMap(&clustermap.Map{Members: members, Shards: []clustermap.Shard{{Owner: 3}}}, time.Time{})
	for index := range 3 * maxReleaseEntryCount {
		history.recordMap(&clustermap.Map{Version: clustermap.Version(index), Members: members[:2], Shards: []clustermap.Shard{{Owner: members[index%2].Incarnation}}}, time.Time{})
	}
	handoffs := history.listHandoffs()
	require.Len(t, handoffs, 1+maxReleaseEntryCount)
	require.True(t, handoffs[0].Sealed)
	require.EqualValues(t, 2*maxReleaseEntryCount, handoffs[1].MapVersion)
}
