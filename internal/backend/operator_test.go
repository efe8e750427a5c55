package backend_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/recovery"
	"tenure/internal/backend/replication"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
)

// mergeDisks acts as 'tenure merge-disks' does, for one second.
func (c *testCluster) mergeDisks() {
	for range 10 {
		for _, node := range c.servers {
			if !node.IsCrashed() {
				_, err := backendrpc.MergeDisks.Call(c.clientProcess.GetEndpoint(), node.GetPeer(), time.Second, &rpc.Empty{})
				require.NoError(c.t, err)
			}
		}
		c.Sleep(100 * time.Millisecond)
	}
}

// planRecovery stops all servers, and plans as 'tenure recover' does. The servers at absentIndexes get empty disks.
func (c *testCluster) planRecovery(absentIndexes ...int) (*recovery.Plan, error) {
	c.crashAllServers()
	for _, index := range absentIndexes {
		c.servers[index].disk = localstore.NewMemoryDisk()
	}
	var reports []*replication.DiskReport
	for _, node := range c.servers {
		report, err := replication.ReadDiskReport(node.disk.Open(c.clientProcess, 0), node.GetName())
		require.NoError(c.t, err)
		reports = append(reports, report)
	}
	return recovery.PlanRecovery(reports, nil, 0)
}

// recoverBackend starts all servers with a plan, and replaces c.client, whose process would have another cluster ID.
func (c *testCluster) recoverBackend(absentIndexes ...int) *recovery.Plan {
	plan, err := c.planRecovery(absentIndexes...)
	require.NoError(c.t, err)
	c.recovery = &plan.Recovery
	c.restartAllWithDisks(nil)
	c.client, _ = c.startClient(fmt.Sprint("recovered-", plan.Layout.Version), client.GetDefaultOptions())
	return plan
}

// storeLossCount restarts the server at index on a disk on which format 6 has accepted lossCount losses of set.
func (c *testCluster) storeLossCount(index int, set backendrpc.ReplicaSet, lossCount uint64) {
	c.crashServer(index)
	store := c.servers[index].disk.Open(c.clientProcess, 0)
	key := fmt.Sprintf("%sset/%d/%d/%d", ownRecordPrefix, set[0], set[1], set[2])
	var membership backendrpc.Membership
	var lineage backendrpc.Lineage
	c.readRecord(store, key, &membership)
	c.readRecord(store, key+"/lineage", &lineage)
	loss := &backendrpc.Lineage{LossCount: lossCount}
	for position, boot := range &membership.Boots {
		if !boot.IsExcluded() {
			loss.RetainedBootIDs[position] = boot.ID
		}
	}
	lineage.Merge(loss)
	encoded, err := lineage.MarshalMsg(nil)
	require.NoError(c.t, err)
	mutation := localstore.Mutation{Key: []byte(key + "/lineage"), Value: envelope.Wrap(recordEnvelopeVersion, encoded)}
	require.NoError(c.t, store.Commit(backend.ClassControl, []localstore.Mutation{mutation}))
	c.startServer(index)
}

const recordEnvelopeVersion = 2

func (c *testCluster) readRecord(store localstore.Store, key string, record msgp.Unmarshaler) {
	stored, err := store.Read(backend.ClassControl, []byte(key))
	require.NoError(c.t, err)
	encoded, err := envelope.Unwrap(recordEnvelopeVersion, stored.Bytes)
	require.NoError(c.t, err)
	_, err = record.UnmarshalMsg(encoded)
	require.NoError(c.t, err)
}

// reportsLoss reports whether 'tenure recover' would print a loss, given the observations of the witnesses.
func reportsLoss(plan *recovery.Plan, observations []backendrpc.Observation) bool {
	return len(plan.SlotsWithoutSource) > 0 ||
		slices.ContainsFunc(observations, func(observation backendrpc.Observation) bool { return plan.LacksWrites(&observation) })
}

func (c *testCluster) locateSlot(partition backend.Partition) int {
	layout, _ := c.client.GetDirectory().GetPlacement()
	return layout.LocateGroup(encodeKey(c.t, partition, "key")).GetSlot()
}
