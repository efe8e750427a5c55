package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/rpc"
)

// requireWaiverEndsTheWait requires that the Verdict on evidence names a waiver of names, and that this waiver suffices.
func requireWaiverEndsTheWait(t *testing.T, current *clustermap.Map, evidence *rollback.Evidence, names ...string) {
	t.Helper()
	require.ErrorContains(t, checkQuorums(current, evidence), fmt.Sprintf("run 'tenure witness waive %s'", strings.Join(names, " ")))
	require.NoError(t, rollback.CheckHistory(&rollback.Local{Map: current, WaivedWitnesses: names}, evidence).Err)
}

func checkQuorums(current *clustermap.Map, evidence *rollback.Evidence) error {
	return rollback.CheckHistory(&rollback.Local{Map: current}, evidence).Err
}

// Three hosts have the servers ab, cd and ef. The first host and e are down.
func TestStartBesideALostHostAndOneDeadStorageServer(t *testing.T) {
	t.Parallel()
	current := buildMapWithFailures("abcdef", "", 0)
	for index := range current.StorageServers {
		current.StorageServers[index].Host = fmt.Sprint("host-", index/2)
	}
	evidence := newWitnessLists(current, time.Hour).newEvidence(current)
	addRecords(evidence, rollback.SourceStorage, []rpc.Peer{{Name: "c"}, {Name: "d"}, {Name: "f"}}, []*Record{{}, {}, {}})
	requireWaiverEndsTheWait(t, current, evidence, "a", "e", "b")
	t.Run("without a waiver", func(t *testing.T) { knownissue.Check(t, 422, checkQuorums(current, evidence)) })
}
