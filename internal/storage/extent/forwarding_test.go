package extent_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

// startForwarding adds a volume on the first replicaCount servers, and makes the client forward every batch. It returns those servers, the forwarder first.
func startForwarding(t *testing.T, c *extenttest.Cluster, replicaCount int) (servers []*extenttest.Server) {
	c.AddVolume([]int{0, 1, 2}[:replicaCount]...)
	c.ConfigureClient(func(options *extent.Options) { options.AlwaysForwards = true })
	var sources, destinations []string
	c.SetRequestObserver(func(message simulator.Message) {
		if message.Method == storagerpc.AppendAndForward.GetID() || message.Method == storagerpc.Append.GetID() {
			sources, destinations = append(sources, message.Source.GetName()), append(destinations, message.Destination)
		}
	})
	defer c.SetRequestObserver(nil)
	require.True(t, c.HasAllCopies(c.Write(10)))
	require.Equal(t, []string{"gateway", destinations[0], destinations[0]}[:replicaCount], sources)
	for _, name := range destinations {
		for _, server := range c.Servers {
			if server.Name == name {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// measureLongestWrite makes writes for duration, one after another.
func measureLongestWrite(t *testing.T, c *extenttest.Cluster, duration time.Duration) (longest time.Duration) {
	for end := c.Now() + duration; c.Now() < end; c.Sleep(20 * time.Millisecond) {
		startedAt := c.Now()
		require.True(t, c.HasAllCopies(c.Write(10)))
		longest = max(longest, c.Now()-startedAt)
	}
	return longest
}

func TestForwardedWriteNeedsTheSyncOfEachReplica(t *testing.T) {
	for replicaCount := 2; replicaCount <= 3; replicaCount++ {
		for selectedIndex := range replicaCount {
			extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
				selected := startForwarding(t, c, replicaCount)[selectedIndex]
				delayDisk(selected, storagetest.OperationSync, func() time.Duration { return 5 * time.Millisecond })
				require.True(t, c.HasAllCopies(c.Write(100<<10)))
				selected.Process.Crash()
				_, err := c.TryWrite(1)
				require.Error(t, err, "replica %d of %d has no copy", selectedIndex, replicaCount)
				require.EqualValues(t, 3, c.Client.GetStatistics().ForwardedCount)
			})
		}
	}
}

func TestForwarderSendsBeforeItsOwnSync(t *testing.T) {
	const syncDuration = 20 * time.Millisecond
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		for _, server := range startForwarding(t, c, 3) {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return syncDuration })
		}
		require.Less(t, measureLongestWrite(t, c, 100*time.Millisecond), syncDuration*3/2)
		require.Zero(t, c.Client.GetStatistics().AppendRetryCount)
	})
}

// Each of the other servers shares a volume with the intact replica, which must stay in use.
func TestFaultOfAForwardedAppendCountsOnlyAgainstItsServer(t *testing.T) {
	faults := map[string]func(*extenttest.Server){
		"crash": func(server *extenttest.Server) { server.Process.Crash() },
		"pause": func(server *extenttest.Server) { server.Process.Pause() },
		"disk error": func(server *extenttest.Server) {
			server.Hook = func(storagetest.Operation) error { return errors.New("injected") }
		},
		"stalled disk": func(server *extenttest.Server) {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return time.Hour })
		},
	}
	for name, injectFault := range faults {
		for faultyIndex := range 2 {
			t.Run(fmt.Sprint(name, " of replica ", faultyIndex), func(t *testing.T) {
				extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
					injectFault(startForwarding(t, c, 2)[faultyIndex])
					c.Schedule(time.Millisecond, func() { addAllPairs(c) })
					for range 100 {
						require.Less(t, measureLongestWrite(t, c, time.Millisecond), time.Second)
						require.LessOrEqual(t, c.Client.GetStatistics().AvoidedServers, int64(1))
					}
					require.Greater(t, c.Client.GetStatistics().ForwardedCount, uint64(50), "the intact servers still forward")
				})
			})
		}
	}
}

func TestFaultyLinkBetweenStorageServersStopsNoWrite(t *testing.T) {
	faults := map[string]func(c *extenttest.Cluster, forwarder, successor string){
		"lost requests": func(c *extenttest.Cluster, forwarder, successor string) { c.BlockLink(forwarder, successor) },
		"lost replies":  func(c *extenttest.Cluster, forwarder, successor string) { c.BlockLink(successor, forwarder) },
		"lost large packets": func(c *extenttest.Cluster, forwarder, successor string) {
			c.DegradeLinks(simulator.Degradation{Source: forwarder, Destination: successor, MaxMessageBytes: 1400})
		},
		"delay": func(c *extenttest.Cluster, forwarder, successor string) {
			c.DegradeLinks(simulator.Degradation{Source: forwarder, Destination: successor, Delay: 300 * time.Millisecond})
		},
		"short delay": func(c *extenttest.Cluster, forwarder, successor string) {
			c.DegradeLinks(simulator.Degradation{Source: forwarder, Destination: successor, Delay: 20 * time.Millisecond})
		},
	}
	for name, injectFault := range faults {
		for limit, hasHedgeBudget := range map[time.Duration]bool{100 * time.Millisecond: true, 500 * time.Millisecond: false} {
			t.Run(fmt.Sprint(name, ", hasHedgeBudget=", hasHedgeBudget), func(t *testing.T) {
				extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
					servers := startForwarding(t, c, 3)
					if !hasHedgeBudget {
						exhaustHedgeBudget(c, c.Servers[0])
					}
					injectFault(c, servers[0].Name, servers[2].Name)
					for range 20 {
						require.Less(t, measureLongestWrite(t, c, 400*time.Millisecond), limit)
						require.Zero(t, c.Client.GetStatistics().AvoidedServers)
					}
					require.LessOrEqual(t, c.Client.GetStatistics().ForwardedCount, uint64(6), "the volume gets one forwarded append in 2 s")
				})
			})
		}
	}
}

func TestAppendIsForwardedOnlyFromItsClusterVersion(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.Gateway.SetVersionOptions(clusterversion.Options{Supported: clusterversion.GetSupported(), Active: storagerpc.ForwardingVersion - 1})
		c.ConfigureClient(func(options *extent.Options) { options.AlwaysForwards = true })
		c.Write(10)
		require.Zero(t, c.Client.GetStatistics().ForwardedCount)
		c.Write(10) // The first reply has activated the servers' version.
		require.EqualValues(t, 1, c.Client.GetStatistics().ForwardedCount)
	})
}

// The forwarder's disk and its connection read one buffer at the same time, which the simulator's copies would hide.
func TestForwardedBodiesAreIntactOverTCP(t *testing.T) {
	c := startBenchmarkCluster(t, func(options *extent.Options) { options.AlwaysForwards = true })
	require.NoError(t, sched.RunParallel(c.runtime, 1000, 64, func(index int) error {
		pieces, err := c.writeBody(index, 1+index*50)
		if err != nil {
			return err
		}
		copies, err := c.clients[0].VerifyPiece(pieces[0])
		for _, status := range copies {
			err = errors.Join(err, status.Err)
		}
		return err
	}))
	require.Positive(t, c.clients[0].GetStatistics().ForwardedCount)
}

// loadResult describes the last second of runWriters.
type loadResult struct {
	writeCount     uint64
	forwardedShare float64
}

// runWriters runs writerCount closed loops of 8 KiB bodies for duration.
func runWriters(t *testing.T, c *extenttest.Cluster, writerCount int, duration time.Duration) loadResult {
	data, runningCount, end := make([]byte, 8<<10), writerCount, c.Now()+duration
	for range writerCount {
		c.Gateway.Go(func() {
			for c.Now() < end {
				_, err := c.Client.Write(bytes.NewReader(data), int64(len(data)), clustermap.ClassStable)
				require.NoError(t, err)
			}
			runningCount--
		})
	}
	c.Sleep(duration - time.Second)
	before := c.Client.GetStatistics()
	c.Sleep(time.Second)
	after := c.Client.GetStatistics()
	c.RequireSoon("the writers have ended", func() bool { return runningCount == 0 })
	return loadResult{after.WriteCount - before.WriteCount, float64(after.ForwardedCount-before.ForwardedCount) / float64(after.AppendCount-before.AppendCount)}
}

// runRing calls test with one volume for each pair of adjacent servers, and round trips of about 3 ms.
func runRing(t *testing.T, seed uint64, test func(c *extenttest.Cluster)) {
	extenttest.Run(t, seed, 12, func(c *extenttest.Cluster) {
		for index := range c.Servers {
			c.AddVolume(index, (index+1)%len(c.Servers))
		}
		c.DegradeLinks(simulator.Degradation{Delay: time.Millisecond, Jitter: time.Millisecond})
		test(c)
	})
}

func TestGatewayForwardsOnlyWhileItsLinkIsCongested(t *testing.T) {
	const linkBytesPerSecond = 20e6
	runRing(t, 1, func(c *extenttest.Cluster) {
		require.Zero(t, runWriters(t, c, 20, time.Second).forwardedShare)
		restore := c.DegradeLinks(simulator.Degradation{Source: "gateway", ByteCost: time.Second / linkBytesPerSecond})
		congested := runWriters(t, c, 200, 2*time.Second)
		t.Logf("%+v", congested)
		require.Greater(t, congested.forwardedShare, 0.95)
		require.Greater(t, float64(congested.writeCount*8<<10), 0.6*linkBytesPerSecond, "two direct copies permit at most half")
		restore()
		require.Zero(t, runWriters(t, c, 20, 3100*time.Millisecond).forwardedShare)
	})
}

// Forwarding empties the queue. Whenever all batches go directly, it grows by half a second in each second.
func TestQueueStaysShortAtARateThatNeedsForwarding(t *testing.T) {
	const linkBytesPerSecond, writeInterval = 40e6, 275 * time.Microsecond
	runRing(t, 1, func(c *extenttest.Cluster) {
		runWriters(t, c, 10, time.Second)
		c.DegradeLinks(simulator.Degradation{Source: "gateway", ByteCost: time.Second / linkBytesPerSecond})
		data, longest, settledAt := make([]byte, 8<<10), time.Duration(0), c.Now()+2*time.Second
		for end := c.Now() + 7*time.Second; c.Now() < end; c.Sleep(writeInterval) {
			c.Gateway.Go(func() {
				startedAt := c.Now()
				_, err := c.Client.Write(bytes.NewReader(data), int64(len(data)), clustermap.ClassStable)
				if require.NoError(t, err); startedAt >= settledAt {
					longest = max(longest, c.Now()-startedAt)
				}
			})
		}
		t.Logf("the longest write took %v", longest)
		require.Less(t, longest, 100*time.Millisecond)
	})
}

// Forwarding would add to such an overload, and so would the connections that it opens.
func TestOverloadedStorageServersGetFewForwardedAppends(t *testing.T) {
	overloads := map[string]func(*extenttest.Cluster, *extenttest.Server){
		"links": func(c *extenttest.Cluster, server *extenttest.Server) {
			c.DegradeLinks(simulator.Degradation{Destination: server.Name, ByteCost: 300 * time.Nanosecond, ConnectionCost: 10 * time.Millisecond})
		},
		"disks": func(c *extenttest.Cluster, server *extenttest.Server) {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return c.DrawDuration(10*time.Millisecond, 50*time.Millisecond) })
		},
	}
	const seedCount, maxMeanCount = 5, 20 // One seed's count varies between 10 and 24.
	for name, startOverload := range overloads {
		var forwardedCount uint64
		for seed := range uint64(seedCount) {
			runRing(t, seed, func(c *extenttest.Cluster) {
				runWriters(t, c, 10, time.Second)
				for _, server := range c.Servers {
					startOverload(c, server)
				}
				runWriters(t, c, 200, 3*time.Second)
				forwardedCount += c.Client.GetStatistics().ForwardedCount
			})
		}
		t.Logf("%s: %d appends were forwarded in %d seeds", name, forwardedCount, seedCount)
		require.Less(t, forwardedCount, uint64(seedCount*maxMeanCount), name)
	}
}
