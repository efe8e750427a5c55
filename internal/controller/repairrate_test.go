package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

const slowRepairRate = 256 << 10

// runFilledCluster stores about volumeCount volumes of 256 KiB on each server.
func runFilledCluster(t *testing.T, storageCount, volumeCount int, test func(*cluster)) {
	const objectBytes = 64 << 10
	runEmptyCluster(t, 1, func(c *cluster) {
		c.options.VolumeCapacityBytes, c.transferRates = 4*objectBytes, map[string]int64{}
		for index := range storageCount {
			c.transferRates[fmt.Sprint("storage-", index)] = slowRepairRate
		}
		c.startProcesses(shape{metadataCount: 1, storageCount: storageCount, gatewayCount: 1})
		c.waitUntilBalanced(2*time.Second, 1)
		require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
		for index := 0; c.getMap().Volumes.CountVolumes(clustermap.VolumeSealed) < storageCount*volumeCount/2; index++ {
			body := stringBody{Reader: strings.NewReader(strings.Repeat("x", objectBytes))}
			write := object.Write{Name: object.Name{Bucket: bucketName, Key: fmt.Sprint(index)}}
			_, err := c.gateways[0].PutObject(&object.PutInput{Write: write, Body: body, Size: objectBytes})
			require.NoError(t, err)
			c.Sleep(20 * time.Millisecond)
		}
		c.Sleep(3 * time.Second)
		test(c)
	})
}

// measureRepair returns the share of the repair rates of targetCount servers that the repair of storage-0 reaches.
func (c *cluster) measureRepair(targetCount int) float64 {
	heldBytes := findStorageStatus(c.getStatus(), "storage-0").UsedBytes
	c.storage["storage-0"].Crash()
	startedAt := c.Now() + c.options.RepairDelay
	c.waitUntilEmpty("storage-0", time.Minute)
	return float64(heldBytes) / (c.Now() - startedAt).Seconds() / float64(targetCount*slowRepairRate)
}

func TestRepairUsesTheRateOfEverySurvivor(t *testing.T) {
	t.Parallel()
	for _, storageCount := range []int{6, 12} {
		runFilledCluster(t, storageCount, 8*storageCount, func(c *cluster) {
			share := c.measureRepair(storageCount - 1)
			t.Logf("servers=%d share=%.2f", storageCount, share)
			require.Greater(t, share, 0.8)
		})
	}
}

func TestRepairDoesNotWaitForAConversion(t *testing.T) {
	t.Parallel()
	runFilledCluster(t, 6, 48, func(c *cluster) {
		_, err := c.metadata[c.findMember(true)].Submit(func(draft *clustermap.Draft) {
			for volume := range draft.Volumes.IterateVolumes(clustermap.VolumeSealed) {
				if !volume.HasServer("storage-0") {
					draft.PromoteVolume(volume.ID)
				}
			}
		})
		require.NoError(t, err)
		share := c.measureRepair(5)
		t.Logf("share=%.2f", share)
		require.Greater(t, share, 0.65, "equal shares with the conversion would give at most 0.5")
		require.Positive(t, c.getStatus().Volumes.MissingReplicaCount)
	})
}
