package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/simulation/backendmodel"
)

// An election is three puts in sequence, so with slow syncs it outlasts the stagger between candidates.
func TestHandoverWithSlowPutsEndsWithinP5(t *testing.T) {
	t.Parallel()
	const (
		putLatency = 400 * time.Millisecond
		roundCount = 20
	)
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.backend.SetCallObserver(func(call backendmodel.Call) {
			if call.Operation == backendmodel.OperationPut {
				call.Process.Sleep(c.DrawDuration(putLatency/2, putLatency))
			}
		})
		require.Less(t, c.measureOutage(func() {
			for range roundCount {
				name := c.findMember(true)
				require.NoError(t, c.metadata[name].Stop(30*time.Second))
				c.metadata[name].Crash()
				c.startMetadata(name)
				c.waitUntilBalanced(time.Minute, 3)
			}
		}), 10*time.Second)
	})
}

// Without standbys, most candidates start within a third of a second, and this election takes longer than that.
func TestLossOfTheStandbysCausesNeitherDuelsNorAStormOfReads(t *testing.T) {
	t.Parallel()
	const metadataCount, storageCount = 12, 200
	runEmptyCluster(t, 1, func(c *cluster) {
		c.startProcesses(shape{metadataCount: metadataCount, storageCount: storageCount, gatewayCount: 1})
		c.Sleep(5 * time.Second)
		leader, ballotCount, listCount := c.findMember(true), 0, 0
		c.backend.SetCallObserver(func(call backendmodel.Call) {
			if call.Partition.Class != backend.ClassControl {
				return
			}
			if call.Operation == backendmodel.OperationList {
				listCount++
			} else if call.Operation == backendmodel.OperationPut {
				if call.Process.Sleep(50 * time.Millisecond); strings.HasPrefix(call.Key, "ballot/") {
					ballotCount++
				} else {
					call.Process.Sleep(250 * time.Millisecond)
				}
			}
		})
		others := slices.DeleteFunc(c.listAddresses("metadata"), func(name string) bool { return name == leader })
		for _, name := range []string{leader, others[0], others[1]} {
			c.metadata[name].Crash()
		}
		start := c.Now()
		c.waitUntilBalanced(partitionLimit, metadataCount-3)
		listRate := float64(listCount) / (c.Now() - start).Seconds() / (metadataCount + storageCount)
		t.Logf("recovery=%v ballots=%d lists_per_process_per_s=%.1f", c.Now()-start, ballotCount, listRate)
		require.LessOrEqual(t, ballotCount, 2)
		require.Less(t, listRate, 3.0)
	})
}
