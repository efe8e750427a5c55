package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/backendmodel"
)

// Writes continue through stalls of every length and phase, so some are dated by a map from before a stall.
func TestNoObjectExpiresEarlyAfterAStall(t *testing.T) {
	t.Parallel()
	const lifetime = 9900 * time.Millisecond
	for name, startStall := range map[string]func(*cacheFixture) (end func()){
		"the backend is slow": func(f *cacheFixture) func() {
			return f.cutLinks(f.listAddresses(roleMetadata), []string{backendmodel.Address}, true)
		},
		"an owner is paused":       func(f *cacheFixture) func() { return f.pauseNode(f.findMetadataNode(false)) },
		"the controller is paused": func(f *cacheFixture) func() { return f.pauseNode(f.findMetadataNode(true)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newPlacementScenario(2, 1, 4)
			scenario.Options.SetLeaseDuration(8 * time.Second)
			runPlacementTest(t, scenario, func(placement *placementFixture) {
				f := &cacheFixture{placementFixture: placement}
				f.setLimits(clustermap.BucketLimits{ExpireAfter: lifetime})
				for stallIndex := range 20 {
					f.Sleep(f.DrawDuration(2*time.Second, 4*time.Second))
					end := startStall(f)
					f.Sleep(f.DrawDuration(2*time.Second, 7*time.Second))
					end()
					pendingCount := 0
					for index := range 10 {
						pendingCount++
						f.Go(func() {
							defer func() { pendingCount-- }()
							key, start := fmt.Sprint(stallIndex, "/", index), f.Now()
							f.putCachedObject(key, cachedObjectBytes)
							f.Sleep(start + lifetime - 20*time.Millisecond - f.Now())
							require.True(t, f.isCached(key), "key=%s", key)
						})
						f.Sleep(100 * time.Millisecond)
					}
					require.True(t, f.WaitUntil(time.Minute, func() bool { return pendingCount == 0 }))
				}
				require.False(t, f.isCached("18/0"))
			})
		})
	}
}
