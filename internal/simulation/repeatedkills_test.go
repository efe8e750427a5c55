package simulation

import (
	"fmt"
	"testing"
	"time"

	"tenure/internal/platform/knownissue"
)

// Without the kills, or without the limit on the CPU, every write takes under a second. Whether one takes over 10 s depends on the seed.
func TestRepeatedKillsOfBusyMetadataServersKeepP5(t *testing.T) {
	runPlacementTest(t, newNetworkedScenario(3, 12), func(f *placementFixture) {
		f.useNetworkLatency()
		f.limitCPU(roleMetadata)
		var violation error
		stop := f.startLoad(2*time.Millisecond, func(*client) {
			startedAt := f.Now()
			if err := f.putDiskObject(mainBucket, f.generateName(coldPrefix)); f.Now()-startedAt > maxOutage {
				violation = fmt.Errorf("a write took %v, with the error %q", f.Now()-startedAt, fmt.Sprint(err))
			}
		})
		for range 8 {
			killed := chooseOne(f.GetRandom(), f.listNodes(roleMetadata)...)
			killed.process.Crash()
			f.Sleep(time.Second)
			f.startNode(killed)
			f.Sleep(time.Second)
		}
		stop()
		t.Cleanup(func() { knownissue.Report(t, 1109, violation) })
	})
}
