package simulation

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var starvationDuration = flag.Duration("starvation-duration", 0, "virtual time of TestTailLatencyOnStarvedHosts, which is skipped without it")

// starvedHost takes a share of the time of one metadata server, in stalls of random length. A stall within a turn of the event loop counts as busy time.
type starvedHost struct {
	// stolenShare is 0 while the host withholds nothing.
	stolenShare float64
}

const (
	meanStallDuration = 20 * time.Millisecond
	// unstarvedUtilization is that of an owner that needs about half of its cores.
	unstarvedUtilization = 0.4
)

func (f *placementFixture) startStarvedHost(n *node) *starvedHost {
	host := &starvedHost{}
	drawDuration := func(mean float64) time.Duration { return time.Duration(min(f.GetRandom().ExpFloat64(), 15) * mean) }
	f.startTask(func() {
		for startedAt := f.Now(); !f.isStopping; startedAt = f.Now() {
			share := host.stolenShare
			if share == 0 {
				f.Sleep(100 * time.Millisecond)
			} else {
				n.process.Pause()
				f.Sleep(drawDuration(float64(meanStallDuration)))
				n.process.Resume()
				f.Sleep(drawDuration(float64(meanStallDuration) * (1 - share) / share))
			}
			relativeLoad := float64(f.countShards(n)*len(f.maps.latest.Members)) / float64(len(f.maps.latest.Shards))
			n.busyTime += time.Duration(float64(f.Now()-startedAt) * min(1, unstarvedUtilization*relativeLoad/(1-share)))
		}
	})
	return host
}

func TestBusyOwnerOnAStarvedHostLosesItsShards(t *testing.T) {
	runPlacementTest(t, newPlacementScenario(5, 3, 20), func(f *placementFixture) {
		starved, hosts := f.findMetadataNode(false), map[*node]*starvedHost{}
		for _, n := range f.listNodes(roleMetadata) {
			hosts[n] = f.startStarvedHost(n)
		}
		f.startReads(2*time.Millisecond, func() string { return f.generateName("absent-") })
		f.requireNoMove(8 * time.Second)
		hosts[starved].stolenShare = 0.5
		f.waitUntilEmpty(starved, evacuationTimeout)
		f.requireNoSeal()
	})
}

// TestTailLatencyOnStarvedHosts measures the rules of placement: see journal/starved-hosts.md. Each of 24 owners loses 30 to 60%
// of its time for 20 to 60 s, about once in ten minutes. A return of its 21 shards takes ten steps, as under a full load.
func TestTailLatencyOnStarvedHosts(t *testing.T) {
	if *starvationDuration == 0 {
		t.Skip("set -starvation-duration")
	}
	scenario := newNetworkedScenario(24, 512)
	scenario.GatewayCount, scenario.StorageCount, scenario.Options.Controller.GrowthRequestRate = 5, 5, 1
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		f.useNetworkLatency()
		episodeCount, owners := 0, f.listNodes(roleMetadata)
		for index, n := range owners {
			host, random := f.startStarvedHost(n), rand.New(rand.NewPCG(*firstSeed, uint64(index))) // Every rule gets the same episodes.
			for start := time.Duration(0); ; {
				start += time.Duration(random.ExpFloat64() * float64(10*time.Minute))
				if start >= *starvationDuration {
					break
				}
				share, duration := 0.3+0.3*random.Float64(), 20*time.Second+time.Duration(random.Float64()*float64(40*time.Second))
				f.Schedule(start, func() { host.stolenShare = share })
				f.Schedule(start+duration, func() { host.stolenShare = 0 })
				start, episodeCount = start+duration, episodeCount+1
			}
		}
		f.startLoad(2*time.Millisecond, func(sender *client) { f.createObject(sender, f.generateName(coldPrefix)) })
		countRounds := func() (count uint64) {
			for _, n := range owners {
				count += n.metadata.Server.GetStatistics().WitnessRoundCount
			}
			return count
		}
		firstVersion, roundCount, slowSeconds := f.maps.latest.Version, countRounds(), 0
		p99, longest := f.measureLatencies(func() {
			for range *starvationDuration / time.Second {
				f.Sleep(time.Second)
				for _, member := range f.maps.latest.Members {
					if member.Slow {
						slowSeconds++
					}
				}
			}
		})
		seconds := starvationDuration.Seconds()
		timelyCount, _ := slices.BinarySearch(f.latencies, 50*time.Millisecond)
		t.Logf("episodes=%d evacuations=%d mean_empty_owners=%.2f p50=%v p99=%v p99.9=%v longest=%v over_50ms=%.2f%% maps/s=%.2f rounds/s/owner=%.2f",
			episodeCount, f.GetFaultCounts()["reached: owner marked slow"], float64(slowSeconds)/seconds,
			f.latencies[len(f.latencies)/2], p99, f.latencies[len(f.latencies)*999/1000], longest, 100-100*float64(timelyCount)/float64(len(f.latencies)),
			float64(f.maps.latest.Version-firstVersion)/seconds, float64(countRounds()-roundCount)/seconds/float64(len(owners)))
		f.requireNoSeal()
	})
}
