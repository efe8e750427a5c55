package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestAbsentServerIsNoWitnessUntilItRegisters(t *testing.T) {
	t.Parallel()
	earlier := buildMapWithFailures("abc", "", 0)
	draft := clustermap.NewDraft(earlier)
	draft.AdoptStorageServers(earlier.StorageServers, []string{"a"})
	require.Len(t, listWitnesses(&draft.Map, time.Minute), 1)
	draft.RegisterStorageServer(clustermap.StorageServer{Node: earlier.StorageServers[1].Node, BootID: 1}, clustermap.AbsentBootID)
	require.Len(t, listWitnesses(&draft.Map, time.Minute), 2)
}
