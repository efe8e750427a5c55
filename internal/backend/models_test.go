package backend_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/simulation/simulator"
)

func TestOrderedLaterPutWinsWhateverTheClocksAndQuorums(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		var writers []*client.Client
		for index, server := range c.topology.Servers {
			store, process := c.startClient(fmt.Sprint("writer-", index), client.GetDefaultOptions())
			process.SetWallClockOffset(-time.Duration(index) * time.Hour)
			c.BlockLink(process.GetName(), server.Address)
			writers = append(writers, store)
		}
		for range 200 {
			writer, value := writers[c.GetRandom().IntN(3)], strconv.Itoa(c.GetRandom().IntN(4))
			if c.DrawChance(0.2) {
				require.NoError(t, writer.Delete(logPartition, "key"))
				requireAbsent(t, writers[c.GetRandom().IntN(3)], logPartition, "key")
			} else {
				require.NoError(t, writer.Put(logPartition, "key", []byte(value)))
				requireValue(t, writers[c.GetRandom().IntN(3)], logPartition, "key", value)
			}
		}
	})
}

func TestOrderedListsAcrossRangesInKeyOrder(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 12, 1, func(c *testCluster) {
		var expected []client.Location
		for class, names := range [][]string{{"", "a", "z"}, {"00", "7f01", "7f02", "ff"}, {"0", "1", "10", "100", "2", "255", "99", "999"}} {
			for _, name := range names {
				partition := backend.Partition{Class: backend.Class(class), Name: name}
				putKeys(t, c.client, partition, "b", "a")
				expected = append(expected, client.Location{Partition: partition, Key: "a"}, client.Location{Partition: partition, Key: "b"})
			}
		}
		last := len(expected) - 1
		actual, err := c.client.ListRange(expected[1], expected[last], 100)
		require.NoError(t, err)
		require.Equal(t, expected[1:last], actual)
		actual, err = c.client.ListRange(expected[5], expected[last], 7)
		require.NoError(t, err)
		require.Equal(t, expected[5:12], actual)
	})
}

func TestWideColumnListsOnlyWithinOneRow(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, logPartition, "a", "b")
		start := client.Location{Partition: logPartition, Key: "a"}
		actual, err := c.client.ListRange(start, client.Location{Partition: logPartition, Key: "b"}, 10)
		require.NoError(t, err)
		require.Equal(t, []client.Location{start}, actual)
		_, err = c.client.ListRange(start, client.Location{Partition: indexPartition}, 10)
		require.ErrorIs(t, err, backendrpc.ErrInvalidRequest)
	})
}

func TestWideColumnHighestTimestampWins(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
		ahead, process := c.startClient("ahead", client.GetDefaultOptions())
		process.SetWallClockOffset(time.Hour)
		require.NoError(t, ahead.Put(logPartition, "key", []byte("earlier")))
		require.NoError(t, c.client.Put(logPartition, "key", []byte("later")))
		requireValue(t, c.client, logPartition, "key", "earlier")

		require.NoError(t, c.client.Delete(logPartition, "key"))
		requireAbsent(t, c.client, logPartition, "key")
		require.NoError(t, c.client.Put(logPartition, "key", []byte("below the tombstone")))
		requireAbsent(t, c.client, logPartition, "key")
		require.NoError(t, ahead.Put(logPartition, "key", []byte("above the tombstone")))
		requireValue(t, c.client, logPartition, "key", "above the tombstone")
	})
}

func TestWideColumnBreaksTiesByValue(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
		for index, values := range [][]string{{"b", "c", "a"}, {"a"}, {"b"}} {
			for _, value := range values {
				c.putOnReplica(index, logPartition, "key", 5, value)
			}
		}
		c.servers[1].Pause()
		requireValue(t, c.client, logPartition, "key", "c")
		c.servers[1].Resume()
		c.Sleep(2 * c.options.AntiEntropyInterval)
		for index := range c.servers {
			reply, err := c.getFromReplica(index, logPartition, "key")
			require.NoError(t, err)
			require.Equal(t, "c", string(reply.Data.GetBytes()))
		}
		request := &backendrpc.DeleteRequest{Route: c.getRoute(), Version: 5, Keys: []string{encodeKey(t, logPartition, "key")}}
		_, err := backendrpc.Delete.Call(c.clientProcess.GetEndpoint(), c.servers[0].GetPeer(), time.Second, request)
		require.NoError(t, err)
		c.servers[1].Pause()
		requireAbsent(t, c.client, logPartition, "key")
	})
}

func TestCommitPathTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		requireAbsent(t, c.client, logPartition, "fence")
		var destinations []string
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Source == c.clientProcess {
				destinations = append(destinations, message.Destination)
			}
		})
		requireRequestCount := func(expected int, call func()) {
			destinations = nil
			call()
			require.Len(t, destinations, expected)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(destinations))), expected)
		}
		c.Sleep(time.Minute)
		requireRequestCount(2, func() { requireAbsent(t, c.client, logPartition, "fence") })
		requireRequestCount(2, func() { requireAbsent(t, c.client, logPartition, "fence") })
		requireRequestCount(3, func() { putKeys(t, c.client, logPartition, "log/1") })
		requireRequestCount(3, func() { putKeys(t, c.client, logPartition, "log/1") })
		requireRequestCount(3, func() { require.NoError(t, c.client.Delete(logPartition, "log/1")) })
	})
}
