package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/storage"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// storeEmptyReplicas stops the first server, and gives it replicaCount sealed replicas with catalogs. Each disk operation then takes 0.1 ms.
func storeEmptyReplicas(t testing.TB, c *extenttest.Cluster, replicaCount int) *extenttest.Server {
	server := c.Servers[0]
	server.Process.Crash()
	disk := server.Device.Mount(func(storagetest.Operation) error { return nil })
	c.PublishMap(func(next *clustermap.Map) {
		for range replicaCount {
			encoded, err := storage.EncodeEmptyCatalog(next.NextVolumeID)
			require.NoError(t, err)
			require.NoError(t, disk.WriteCatalog(next.NextVolumeID, encoded))
			replicas := clustermaptest.NewReplicas(server.Name)
			next.Volumes = next.Volumes.PutVolume(clustermap.Volume{ID: next.NextVolumeID, State: clustermap.VolumeSealed, Replicas: replicas})
			next.NextVolumeID++
		}
	})
	server.Hook = func(storagetest.Operation) error {
		server.Process.Sleep(100 * time.Microsecond)
		return nil
	}
	return server
}

// Tasks that started only with each scan would load 16 catalogs a second.
func TestStartLoadsCatalogsAsFastAsTheDiskAnswers(t *testing.T) {
	extenttest.Run(t, 1, 1, func(c *extenttest.Cluster) {
		server := storeEmptyReplicas(t, c, 1000)
		c.StartServer(server)
		c.Sleep(200 * time.Millisecond)
		require.Equal(t, [2]int64{1000, 0}, [2]int64{server.GetStatistics().Volumes, server.GetStatistics().CatchingUpVolumes})
	})
}

// BenchmarkStart measures the CPU time until a server has loaded every catalog.
func BenchmarkStart(b *testing.B) {
	for _, replicaCount := range []int{2500, 10_000, 40_000} {
		b.Run(fmt.Sprint("replicas=", replicaCount), func(b *testing.B) {
			extenttest.Run(b, 1, 1, func(c *extenttest.Cluster) {
				server := storeEmptyReplicas(b, c, replicaCount)
				for b.Loop() {
					for c.StartServer(server); server.GetStatistics().CatchingUpVolumes > 0; {
						c.Sleep(100 * time.Millisecond)
					}
				}
			})
		})
	}
}
