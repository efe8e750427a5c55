package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
)

func TestAddedServersGetSlotsFromServersAtTheirReserve(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ fullCount, addedCount int }{{3, 1}, {3, 2}, {4, 1}, {6, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, test.fullCount, 1, func(c *testCluster) {
				for _, node := range c.servers {
					node.disk.SetSpaceLevel(backend.SpaceLow)
				}
				c.addServers(test.addedCount)
				require.Positive(t, c.waitForPlacement(time.Minute).CountSlots(test.fullCount))
			})
		})
	}
}

func TestAddedServerWithoutSpaceServesNoSlot(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.addServers(1)
		c.servers[3].disk.SetSpaceLevel(backend.SpaceLow)
		c.Sleep(time.Minute)
		for _, slot := range c.getStatus(0).Layout.Slots {
			require.Negative(t, slot.Replicas.FindPosition(3))
		}
		c.servers[3].disk.SetSpaceLevel(backend.SpaceSufficient)
		c.waitForPlacement(time.Minute)
	})
}

// Each of four servers has three quarters of the bytes, and a drain gives it the last quarter.
func TestDrainNeverTakesTheReserve(t *testing.T) {
	t.Parallel()
	const valueBytes, quarterBytes = 4 << 10, backendrpc.SlotCount / 4 * (4 << 10)
	for _, isCrashed := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 4, 1, func(c *testCluster) {
			for slot := range backendrpc.SlotCount {
				require.NoError(t, c.client.Put(backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprint(slot)}, "key", make([]byte, valueBytes)))
			}
			limitedBytes := c.getStatus(1).DiskUsedBytes + quarterBytes/2
			c.servers[1].disk.SetReserveStart(limitedBytes)
			if isCrashed {
				c.crashServer(3)
				require.NoError(t, c.callDrain(0, 3, true))
			} else {
				require.ErrorContains(t, c.callDrain(0, 3, true), "above its reserve")
			}
			c.Sleep(time.Minute)
			status := c.getStatus(1)
			require.LessOrEqual(t, status.DiskUsedBytes, limitedBytes+valueBytes*4) // The layouts take some space too.
			require.Equal(t, isCrashed, status.SlotCount > backendrpc.SlotCount*3/4)
			c.servers[1].disk.SetReserveStart(limitedBytes + 4*quarterBytes)
			require.NoError(t, c.callDrain(0, 3, true))
			c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.Layout.CountSlots(3) == 0 })
		})
	}
}

// The plan also exchanges slots among the old servers, each of which has space for that only once it has lost some.
func TestAddedServerGetsSlotsFromExhaustedServers(t *testing.T) {
	t.Parallel()
	for _, fullCount := range []int{3, 4, 5, 6, 7, 8, 9} {
		t.Run(fmt.Sprint(fullCount), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, fullCount, 1, func(c *testCluster) {
				initial := c.getStatus(0).Layout
				for _, node := range c.servers {
					node.disk.SetSpaceLevel(backend.SpaceExhausted)
				}
				c.addServers(1)
				for range 100 {
					c.Sleep(200 * time.Millisecond)
					current := c.getStatus(0).Layout
					for index, node := range c.servers[:fullCount] {
						if current.CountSlots(index) < initial.CountSlots(index)*9/10 {
							node.disk.SetSpaceLevel(backend.SpaceLow)
						}
					}
				}
				require.GreaterOrEqual(t, c.getStatus(0).Layout.CountSlots(fullCount), backendrpc.SlotCount*backendrpc.ReplicaCount/(fullCount+1))
			})
		})
	}
}
