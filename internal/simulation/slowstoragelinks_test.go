package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

func TestUploadsGetAVolumeOnTheOnlyFastServers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runCopyTest(t, seed, 10, func(f *copyFixture) {
			sharesVolume := func(other *node) bool {
				return f.maps.latest.Volumes.HasVolume(func(volume clustermap.Volume) bool {
					return volume.HasServer(f.servers[0].name) && volume.HasServer(other.name)
				})
			}
			partner := f.servers[slices.IndexFunc(f.servers, func(other *node) bool { return !sharesVolume(other) })]
			for _, n := range f.servers[1:] {
				if n != partner {
					f.DegradeLinks(simulator.Degradation{Destination: n.getPeer().Address, ByteCost: 8 * time.Microsecond})
				}
			}
			startedAt := f.Now()
			f.putLargeObject(fmt.Sprint(seed), 2000<<10)
			require.Less(t, f.Now()-startedAt, outageLimit, "the slow links take 16 s")
			require.True(t, sharesVolume(partner))
		})
	}
}
