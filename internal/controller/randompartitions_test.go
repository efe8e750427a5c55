package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// runRandomShapes calls test on balanced clusters of two to five metadata servers, three to six storage servers and two gateways.
func runRandomShapes(t *testing.T, seedCount uint64, test func(*cluster)) {
	t.Helper()
	for seed := range limitSeedCount(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runEmptyCluster(t, seed, func(c *cluster) {
				size := shape{metadataCount: 2 + c.GetRandom().IntN(4), storageCount: 3 + c.GetRandom().IntN(4), gatewayCount: 2}
				c.startProcesses(size)
				c.waitUntilBalanced(2*time.Second, size.metadataCount)
				require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
				c.Sleep(time.Second + c.DrawDuration(0, time.Second))
				test(c)
			})
		})
	}
}

// drawSubset returns minCount to maxCount of names.
func drawSubset(c *cluster, names []string, minCount, maxCount int) []string {
	c.GetRandom().Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return slices.Sorted(slices.Values(names[:minCount+c.GetRandom().IntN(maxCount-minCount+1)]))
}

// The gateways' side keeps at least one metadata server and two storage servers, and is otherwise of any size.
func TestSideWithTheGatewaysGetsEveryShard(t *testing.T) {
	t.Parallel()
	runRandomShapes(t, 20, func(c *cluster) {
		members, storage := c.listAddresses("metadata"), c.listAddresses("storage")
		group := slices.Concat(drawSubset(c, members, 1, len(members)-1), drawSubset(c, storage, 0, len(storage)-2))
		isOneWay := c.DrawChance(0.5)
		c.t.Logf("members=%d storage=%d controller=%s group=%v isOneWay=%t", len(members), len(storage), c.findMember(true), group, isOneWay)
		if isOneWay {
			blockCallsToGroup(c, group...)
		} else {
			cutGroup(c, group...)
		}
		require.Less(c.t, measureRecovery(c), partitionLimit)
		c.Sleep(partitionLimit)
		requireStableController(c)
	})
}

// Some of these faults leave no metadata server that could serve, so only the stability is checked.
func TestElectionsAndSealsEndDuringAnyLastingFaultOfLinks(t *testing.T) {
	t.Parallel()
	runRandomShapes(t, 20, func(c *cluster) {
		for _, name := range c.listAddresses("metadata") {
			others := c.listAddresses(drawSubset(c, []string{"metadata", "storage", "gateway"}, 0, 3)...)
			kind := c.GetRandom().IntN(4)
			switch kind {
			case 0:
				c.cutLinks(name, others...)
			case 1:
				others = drawSubset(c, others, 0, len(others))
				c.cutLinks(name, others...)
			case 2:
				c.BlockLink(simulator.AnyCaller, name)
			}
			c.t.Logf("name=%s kind=%d others=%v", name, kind, others)
		}
		startWrites(c)
		c.Sleep(2 * partitionLimit)
		requireStableController(c)
	})
}
