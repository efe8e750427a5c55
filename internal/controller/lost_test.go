package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// runLossScenarios fails both servers of the first object's volume in each way, and calls test with their names.
// restore starts the second server on the disk that it had.
func runLossScenarios(t *testing.T, test func(c *cluster, first, second string, restore func())) {
	for name, scenario := range map[string]struct{ isFirstEmptied, isSecondEmptied, waitsForRepair bool }{
		"both are down":                        {},
		"both were emptied":                    {isFirstEmptied: true, isSecondEmptied: true},
		"both were emptied, and one is former": {isFirstEmptied: true, isSecondEmptied: true, waitsForRepair: true},
		"one is down, and one emptied":         {isSecondEmptied: true},
		"the one that is down is former":       {isSecondEmptied: true, waitsForRepair: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, shape{metadataCount: 1, storageCount: 4, gatewayCount: 1}, func(c *cluster) {
				c.writeObjects(20)
				servers := c.getMap().FindVolume(c.getAddress(c.written[0]).Volume).ListServers()
				first, second := servers[0], servers[1]
				c.storage[first].LosePower()
				c.storage[second].LosePower()
				disk := c.devices[second].TakeSnapshot()
				if scenario.isSecondEmptied {
					c.devices[second].Wipe()
					c.startStorage(second)
					c.Sleep(2 * time.Second)
				}
				if scenario.isFirstEmptied {
					c.devices[first].Wipe()
					c.startStorage(first)
				}
				if c.Sleep(2 * time.Second); scenario.waitsForRepair {
					c.waitUntilEmpty(first, c.options.RepairDelay+10*time.Second)
				}
				test(c, first, second, func() {
					c.storage[second].Crash()
					c.devices[second].RollBack(disk)
					c.startStorage(second)
				})
			})
		})
	}
}

func (c *cluster) getReadError(key string) error {
	name := object.Name{Bucket: bucketName, Key: key}
	version, err := c.gateways[0].HeadObject(name)
	require.NoError(c.t, err)
	reader, err := c.gateways[0].OpenObject(name, version, 0, version.Size)
	if err != nil {
		return err
	}
	return reader.Close()
}

func TestNothingIsLostWhileAHolderIsUndeclared(t *testing.T) {
	t.Parallel()
	runLossScenarios(t, func(c *cluster, first, second string, restore func()) {
		require.NoError(c.t, c.getClient().DeclareServerLost(first))
		c.Sleep(2 * c.options.RepairDelay)
		require.False(c.t, c.getMap().FindVolume(c.getAddress(c.written[0]).Volume).Lost)
		require.Positive(c.t, findStorageStatus(c.getStatus(), second).UnreadVolumeCount)
		require.NotErrorIs(c.t, c.getReadError(c.written[0]), object.ErrDataLost)

		restore()
		c.Sleep(2 * c.options.RepairDelay)
		c.waitUntilRepaired(20 * time.Second)
		c.requireCopiesOutside(first, c.written)
	})
}

func TestRecordsAreLostOnceEveryHolderIsDeclaredLost(t *testing.T) {
	t.Parallel()
	runLossScenarios(t, func(c *cluster, first, second string, _ func()) {
		require.NoError(c.t, c.getClient().DeclareServerLost(first))
		require.NoError(c.t, c.getClient().DeclareServerLost(second))
		c.waitUntilEmpty(first, 20*time.Second)
		c.waitUntilEmpty(second, 20*time.Second)
		c.Sleep(time.Second)
		require.Positive(c.t, c.waitUntilRepaired(20*time.Second).Volumes.LostCount)
		require.ErrorIs(c.t, c.getReadError(c.written[0]), object.ErrDataLost)
		version := c.getMap().Version
		c.Sleep(5 * time.Second)
		require.Less(c.t, c.getMap().FindVolume(c.getAddress(c.written[0]).Volume).ChangedAt, version+1, "the lost volume keeps changing")
	})
}
