package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/simulator"
)

// In each case every metadata server has a reason to resign. Only a term that lasts advances the cluster time, on which quotas and collection depend.
func TestControllerLastsWhileEveryCandidateIsCutOff(t *testing.T) {
	t.Parallel()
	const faultDuration = time.Minute
	blockIncomingCalls := func(c *cluster, names ...string) {
		for _, name := range names {
			c.BlockLink(simulator.AnyCaller, name)
		}
	}
	faults := map[string]func(*cluster){
		"two metadata servers accept no calls":  func(c *cluster) { blockIncomingCalls(c, "metadata-1", "metadata-2") },
		"three storage servers accept no calls": func(c *cluster) { blockIncomingCalls(c, c.listAddresses("storage")[:3]...) },
		"no relay connects the metadata servers": func(c *cluster) {
			for _, name := range c.listAddresses("metadata") {
				c.cutLinks(name, c.listAddresses("metadata", "storage")...)
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 2}, func(c *cluster) {
				injectFault(c)
				startTime := c.getMap().ClusterTime
				c.Sleep(faultDuration)
				require.Greater(t, c.getMap().ClusterTime, startTime.Add(faultDuration/2))
				c.measureOutage(func() { c.Sleep(time.Second) })
				c.verifyWrittenObjects()
			})
		})
	}
}

// Every metadata server lacks the same storage servers, and all find them again at about the same time.
func TestSilentStorageServersCauseNoElection(t *testing.T) {
	t.Parallel()
	for silentCount := 1; silentCount <= 3; silentCount++ {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			for _, name := range c.listAddresses("storage")[:silentCount] {
				c.storage[name].LosePower()
				c.Schedule(15*time.Second, func() { c.startStorage(name) })
			}
			requireStableController(c)
		})
	}
}
