package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// The detector can find a member's exit after the same round has listed that member as a target.
func TestMemberThatIsBeingSealedIsNotItsOwnSuccessor(t *testing.T) {
	const exited clustermap.IncarnationID = 1
	current := &clustermap.Map{Members: []clustermap.Member{{Incarnation: exited}}, Shards: []clustermap.Shard{{Owner: exited}}}
	runtime := sched.NewSystem()
	manager := &ownershipManager{
		runtime: runtime, detector: &detector{runtime: runtime},
		sealing: map[clustermap.IncarnationID]bool{exited: true}, preparedAt: map[clustermap.IncarnationID]time.Duration{},
	}
	require.NotPanics(t, func() { manager.prepareTakeover(current, exited, []clustermap.IncarnationID{exited}) })
}
