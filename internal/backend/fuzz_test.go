package backend_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
)

// callWithRawRequest sends message undecoded, and decodes it as a reply too.
func callWithRawRequest[Reply any](c *testCluster, method string, message []byte) error {
	_, _ = any(new(Reply)).(msgp.Unmarshaler).UnmarshalMsg(message)
	_, err := rpc.NewMethod[msgp.Raw, Reply]("backend."+method, rpc.LaneInteractive).
		Call(c.clientProcess.GetEndpoint(), c.servers[0].GetPeer(), 5*time.Second, new(msgp.Raw(message)))
	return err
}

// FuzzRequests checks that a server answers any request, and can still restart and serve afterwards.
func FuzzRequests(f *testing.F) {
	layout, err := placement.New(buildTopology(backend.ModelWideColumn, 3))
	require.NoError(f, err)
	route, key := layout.GetRoute(0), encodeKey(f, logPartition, "key")
	// A seed fixes the boot IDs, so this route is valid in every run below.
	set := backendrpc.ReplicaSet{0, 1, 2}
	peerRoute := backendrpc.PeerRoute{Set: set}
	runCluster(f, backend.ModelWideColumn, 3, 1, func(c *testCluster) { peerRoute.BootID = c.getBootIDs(0)[0] })
	methods := []struct {
		name    string
		call    func(*testCluster, string, []byte) error
		example msgp.Marshaler
	}{
		{"put", callWithRawRequest[backendrpc.WriteReply], newPutRequest(route, key, 1, "")},
		{"delete", callWithRawRequest[backendrpc.WriteReply], &backendrpc.DeleteRequest{Route: route, Version: 1, Keys: []string{key}}},
		{"get", callWithRawRequest[backendrpc.GetReply], &backendrpc.GetRequest{Route: route, Key: key, Offset: 1, Length: 9}},
		{"list", callWithRawRequest[backendrpc.ListReply], &backendrpc.ListRequest{Route: route, Start: key, End: "\x02", Limit: 1}},
		{"check_space", callWithRawRequest[backendrpc.WriteReply], &backendrpc.SpaceRequest{Group: 767}},
		{"get_layout", callWithRawRequest[backendrpc.LayoutReply], &backendrpc.LayoutRequest{}},
		{"offer_layout", callWithRawRequest[rpc.Empty], layout.Layout},
		{"probe_group", callWithRawRequest[backendrpc.ProbeReply], &backendrpc.ProbeRequest{Set: set, Group: 767, PhaseVersion: 1}},
		{"exclude", callWithRawRequest[rpc.Empty], &backendrpc.ExcludeRequest{Name: "backend-01"}},
		{"drain", callWithRawRequest[backendrpc.Layout], &backendrpc.DrainRequest{Name: "backend-01", IsDrained: true}},
		{"exchange_heartbeats", callWithRawRequest[backendrpc.Heartbeat], &backendrpc.Heartbeat{Fingerprint: layout.Fingerprint, Set: set, Position: 1}},
		{"get_digests", callWithRawRequest[backendrpc.DigestsReply], &backendrpc.DigestsRequest{Route: peerRoute, Groups: []uint16{767}}},
		{"diff", callWithRawRequest[backendrpc.DiffReply], &backendrpc.DiffRequest{Route: peerRoute, Group: uint16(layout.LocateGroup(key))}},
		{"fetch", callWithRawRequest[backendrpc.FetchReply], &backendrpc.FetchRequest{Route: peerRoute, Keys: []string{key}}},
		{"repair", callWithRawRequest[rpc.Empty], &backendrpc.RepairRequest{Route: peerRoute, Tombstones: []backendrpc.Entry{{Key: key, Stamp: backendrpc.Stamp{Version: 1, Deleted: true}}}}},
	}
	for index, method := range methods {
		message, err := method.example.MarshalMsg(nil)
		require.NoError(f, err)
		f.Add(uint8(index), message)
	}
	f.Fuzz(func(t *testing.T, index uint8, message []byte) {
		method := methods[int(index)%len(methods)]
		runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
			putKeys(t, c.client, logPartition, "key")
			err := method.call(c, method.name, message)
			require.NotErrorIs(t, err, rpc.ErrTimeout)
			require.NotErrorIs(t, err, rpc.ErrUnknownMethod)
			c.restartServer(0, c.servers[0].disk)
			c.waitForCatchUp(time.Second)
			putKeys(t, c.client, controlPartition, "later")
		})
	})
}

func TestInvalidCallsAreRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		require.ErrorIs(t, c.client.Put(backend.Partition{Name: "a\x00b"}, "key", nil), backendrpc.ErrInvalidRequest)
		require.ErrorIs(t, c.client.Put(backend.Partition{Class: 3}, "key", nil), backendrpc.ErrInvalidRequest)
		require.ErrorIs(t, c.client.Delete(logPartition, strings.Repeat("k", backendrpc.MaxKeyBytes)), backendrpc.ErrInvalidRequest)
		_, _, err := c.client.Get(logPartition, "key", backend.GetOptions{Length: 1})
		require.ErrorIs(t, err, backendrpc.ErrInvalidRequest)

		request := newPutRequest(c.getRoute(), encodeKey(t, logPartition, "key"), 1, "value")
		request.Entry.Stamp.Checksum++
		_, err = backendrpc.Put.Call(c.clientProcess.GetEndpoint(), c.servers[0].GetPeer(), time.Second, request)
		require.ErrorIs(t, err, backendrpc.ErrCorrupt)
		require.Zero(t, c.getStatus(0).KeyCount)
	})
}
