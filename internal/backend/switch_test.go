package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// movedPartition is in slot 0 of the ordered model, which six servers place on servers 0 to 2.
var movedPartition = backend.Partition{Class: backend.ClassLog, Name: "00"}

// offerSwitch gives the servers at indexes a layout that switches slot 0 to servers 3 to 5.
func (c *testCluster) offerSwitch(indexes ...int) {
	layout := c.getStatus(0).Layout.NewSuccessor()
	layout.Slots[0] = backendrpc.Slot{
		Replicas: backendrpc.ReplicaSet{3, 4, 5}, Epoch: layout.Version, Phase: backendrpc.PhaseSwitching, Others: layout.Slots[0].Replicas, PhaseVersion: layout.Version,
	}
	for _, index := range indexes {
		backendrpc.OfferLayout.Send(c.clientProcess.GetEndpoint(), c.servers[index].GetPeer(), time.Second, layout, func(*rpc.Empty, error) {})
	}
}

func (c *testCluster) getFromTarget(index int, key string) (*backendrpc.GetReply, error) {
	request := &backendrpc.GetRequest{Route: c.getRoute(), Key: encodeKey(c.t, movedPartition, key)}
	request.Route.Epoch++
	return backendrpc.Get.Call(c.clientProcess.GetEndpoint(), c.servers[index].GetPeer(), time.Second, request)
}

func TestSwitchStopsTheSourcesBeforeTheTargetsServe(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		keys := formatKeys("fence/", 3)
		for index, key := range keys {
			c.putOnReplica(index, movedPartition, key, 1, key)
			c.putOnReplica((index+1)%3, movedPartition, key, 1, key)
		}
		// A source adopts a layout only after it has stored it.
		for index := range 3 {
			c.servers[index].disk.SetFaults(localstore.DiskFaults{StallsWrites: true})
		}
		c.offerSwitch(3, 4, 5)
		c.Sleep(300 * time.Millisecond)
		_, err := c.getFromTarget(3, keys[0])
		require.ErrorIs(t, err, backendrpc.ErrCatchingUp)
		c.offerSwitch(0, 1, 2)
		for index := range 3 {
			c.servers[index].disk.SetFaults(localstore.DiskFaults{})
		}
		c.Sleep(300 * time.Millisecond)
		for _, key := range keys {
			reply, err := c.getFromTarget(3, key)
			require.NoError(t, err)
			require.True(t, reply.Stamp.HasValue(), key)
		}
		_, err = c.getFromReplica(0, movedPartition, keys[0])
		require.ErrorIs(t, err, backendrpc.ErrTopologyMismatch)
		requireKeys(t, c.client, movedPartition, keys)
	})
}

func TestWriteThatOverlapsTheSwitchIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.SetConditions(simulator.Conditions{MinLatency: syncDuration / 5, MaxLatency: syncDuration / 5})
		c.offerSwitch(0)
		c.Sleep(syncDuration / 2)
		request := newPutRequest(c.getRoute(), encodeKey(t, movedPartition, "fence"), 1, "")
		_, err := backendrpc.Put.Call(c.clientProcess.GetEndpoint(), c.servers[0].GetPeer(), time.Second, request)
		require.ErrorContains(t, err, "during the request")
	})
}

func TestMoveEndsOnlyAfterQuorumHasImported(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		putKeys(t, c.client, movedPartition, "fence")
		c.servers[4].disk.SetFull(true)
		c.servers[5].disk.SetFull(true)
		c.offerSwitch(0, 1, 2, 3, 4, 5)
		c.Sleep(time.Minute)
		require.Equal(t, backendrpc.PhaseSwitching, c.getStatus(0).Layout.Slots[0].Phase)
		c.servers[4].disk.SetFull(false)
		c.servers[5].disk.SetFull(false)
		c.waitForPlacement(time.Minute)
		requireKeys(t, c.client, movedPartition, []string{"fence"})
	})
}

// The peers are stand-ins that confirm every membership, hold no key, and never hand out their layout.
func TestCatchUpWaitsForThePeersLayout(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		layoutVersion := uint64(2)
		for position := 1; position <= 2; position++ {
			c.crashServer(position)
			endpoint := c.StartPeer(c.topology.Servers[position].GetPeer()).GetEndpoint()
			backendrpc.ExchangeHeartbeats.Handle(endpoint, func(request *backendrpc.Heartbeat) (*backendrpc.Heartbeat, error) {
				request.Position, request.BootID, request.LayoutVersion = position, request.Membership.Boots[position].ID, layoutVersion
				return request, nil
			})
			backendrpc.GetLineage.Handle(endpoint, func(*backendrpc.LineageRequest) (*backendrpc.LineageReply, error) {
				return &backendrpc.LineageReply{}, nil
			})
			backendrpc.GetDigests.Handle(endpoint, func(request *backendrpc.DigestsRequest) (*backendrpc.DigestsReply, error) {
				return &backendrpc.DigestsReply{Digests: make([]uint64, len(request.Groups))}, nil
			})
		}
		c.restartServer(0, c.servers[0].disk)
		c.Sleep(time.Second)
		require.Zero(t, c.getStatus(0).CaughtUpGroupCount)
		layoutVersion = 1
		c.waitForCatchUp(time.Second)
	})
}
