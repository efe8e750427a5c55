package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
)

// The volume with index i is on servers i and i+1. Only the links of servers 0 and 1 are fast, and the others need 8 s for a chunk.
func TestChunkIsRepeatedOnTheServersWithTheLowestLatency(t *testing.T) {
	const serverCount, uploadBytes = 12, 1000 << 10
	t.Parallel()
	for name, firstVolumeIndex := range map[string]int{"one slow server": 1, "two slow servers": 5} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				extenttest.Run(t, seed, serverCount, func(c *extenttest.Cluster) {
					f := newStorageFixture(t, c, 1)
					require.Equal(t, 8, f.uploadConcurrently(8, uploadBytes).succeededCount) // The gate grows beyond one chunk.
					f.Sleep(time.Minute)
					for _, server := range c.Servers[2:] {
						f.DegradeLinks(simulator.Degradation{Destination: server.Name, ByteCost: 8 * time.Microsecond})
					}
					volumes := c.Maps.GetMap().Volumes
					setClientVolumes := func(listed ...clustermap.Volume) {
						c.Maps.UpdateMap(func(next *clustermap.Map) { next.Volumes = listed })
					}
					setClientVolumes(volumes[firstVolumeIndex])
					f.process.Go(func() {
						f.Sleep(100 * time.Millisecond)
						setClientVolumes(volumes[0])
						require.Equal(t, 1, f.uploadConcurrently(1, uploadBytes-1).succeededCount)
						setClientVolumes(volumes...)
					})
					counts := f.uploadConcurrently(1, uploadBytes-2)
					require.True(t, counts.succeededCount == 1 && counts.longest < 2*time.Second, "%+v", counts)
				})
			})
		}
	}
}
