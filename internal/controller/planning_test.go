package controller_test

import (
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// sendPlan reports whether the controller has applied a plan that sets StorageFull on base.
func (c *cluster) sendPlan(planner clustermap.IncarnationID, base *clustermap.Map) bool {
	draft := clustermap.NewDraft(base)
	draft.StorageFull = true
	request := &controllerrpc.Request{Plan: &controllerrpc.Plan{Planner: planner, Changes: draft.BuildPlan()}}
	reply, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer(c.findMember(true)), time.Second, request)
	require.NoError(c.t, err)
	return !reply.IsPlanStale
}

func TestControllerAppliesOnlyCurrentPlansOfThePlanner(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		base := c.getMap()
		require.False(t, c.sendPlan(base.GetPlanner()+1, base), "another planner")
		require.True(t, c.sendPlan(base.GetPlanner(), base))
		require.False(t, c.sendPlan(base.GetPlanner(), base), "a duplicate")

		c.Sleep(time.Second)
		base = c.getMap()
		require.NoError(t, c.getClient().DrainServer(c.findMember(false)))
		require.False(t, c.sendPlan(base.GetPlanner(), base), "a drain has followed its base")
		require.NoError(t, c.getClient().CancelDrain(c.findMember(false)))

		base = c.getMap()
		c.submitTransition(func(draft *clustermap.Draft) { draft.SealVolume(draft.NextVolumeID - 1) })
		c.Sleep(time.Second)
		c.replaceController()
		require.False(t, c.sendPlan(c.getMap().GetPlanner(), base), "the previous term has changed a volume")
	})
}

func TestStorageServersAreHardlyPolled(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 4, gatewayCount: 1}, func(c *cluster) {
		const duration = 20 * time.Second
		callCount := 0
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Method == rpc.MethodID(crc32.ChecksumIEEE([]byte("storage.get_status"))) {
				callCount++
			}
		})
		c.Sleep(duration)
		require.LessOrEqual(t, callCount, len(c.storage)*int(duration.Seconds())/3)
	})
}
