package scale_test

import (
	"flag"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

var (
	fullObjectCount = flag.Int("objects", 200_000_000, "the index entries of the full owner")
	fullValueCount  = flag.Int("values", 4_000_000, "the values of each full backend server")
	fullDirectory   = flag.String("full-directory", "", "keeps the full cluster; a later run with the same directory skips the fill")
	roundCount      = flag.Int("rounds", 3, "the repetitions of each measurement")
	roundDuration   = flag.Duration("round", time.Minute, "the duration of each load that measures the cost of a write")
)

// These are one owner's share of 30 billion objects and a million writes per second, among 150 owners.
const (
	ownerShardCount = 14
	ownerWriteRate  = "6700"
)

const (
	benchBucket = "tenure-bench"
	// backendDowntime is the time in which a restarted backend server misses writes.
	backendDowntime = 5 * time.Second
)

// measuredCluster has one running metadata server at first, which owns every shard.
type measuredCluster struct {
	*clustertest.Cluster
	b    *testing.B
	name string
	// spareServers holds the other metadata servers, one for each further shard.
	spareServers []*localcluster.Process
}

// BenchmarkFullServers compares an owner and three backend servers that are as full as at 30 billion objects with empty ones. Both clusters
// run at the same time, so that other work on the machine disturbs them alike. It needs about 15 GB each of disk and memory.
// Run it with -benchtime 1x -timeout 1h -v.
func BenchmarkFullServers(b *testing.B) {
	empty := createMeasuredCluster(b, "empty", localcluster.Options{})
	empty.StartAll()
	empty.NewClient(benchBucket)
	template, err := empty.GetAdminClient().ReadMap()
	require.NoError(b, err)
	existing, _ := os.ReadDir(*fullDirectory)
	full := createMeasuredCluster(b, "full", localcluster.Options{Directory: *fullDirectory, IsRestore: true})
	if len(existing) == 0 {
		fillCluster(b, full.Cluster, template, *fullObjectCount, *fullValueCount)
	}
	startTime := time.Now()
	require.NoError(b, full.Start(b.Context())) // StartAll has too short a timeout for a busy machine.
	b.Logf("the full cluster is ready after %.1f s", time.Since(startTime).Seconds())
	for _, stage := range []struct {
		name    string
		measure func(*measuredCluster)
	}{
		{"writes", (*measuredCluster).measureWrites},
		{"backend-restart", (*measuredCluster).measureBackendRestart},
		{"owner-restart", (*measuredCluster).measureOwnerRestart},
		{"takeover", (*measuredCluster).measureTakeover},
	} {
		b.Run(stage.name, func(b *testing.B) {
			for range *roundCount {
				var round sync.WaitGroup
				for _, cluster := range []*measuredCluster{empty, full} {
					cluster.b = b
					round.Go(func() { stage.measure(cluster) })
				}
				round.Wait()
			}
		})
	}
}

func createMeasuredCluster(b *testing.B, name string, options localcluster.Options) *measuredCluster {
	options.Gateways, options.MetadataServers, options.Backend = 1, ownerShardCount, config.BackendOrdered
	options.Configure = func(settings *config.Config) {
		settings.Cluster.ShardCount = ownerShardCount
		for index := range settings.Nodes {
			settings.Nodes[index].MaxProcs = 2
		}
	}
	c := &measuredCluster{Cluster: clustertest.Create(b, options), name: name}
	c.spareServers = c.GetProcesses(config.RoleMetadata)[1:]
	c.Processes = slices.DeleteFunc(slices.Clone(c.Processes), func(process *localcluster.Process) bool { return slices.Contains(c.spareServers, process) })
	return c
}

// runOwnerLoad calls injectFault, if that is set, soon after the warm-up. It returns the output of tenure bench once both have ended.
func (c *measuredCluster) runOwnerLoad(duration time.Duration, injectFault func()) string {
	var fault sync.WaitGroup
	defer fault.Wait()
	startTime := time.Now().Add(loadStartDelay)
	if injectFault != nil {
		fault.Go(func() {
			time.Sleep(time.Until(startTime) + warmupDuration + faultDelay)
			injectFault()
		})
	}
	flags := []string{"--rate", ownerWriteRate, "--size", "256", "--start-time", startTime.Format(time.RFC3339Nano), "--max-send-delay", "1m",
		"--max-in-flight", "4000"}
	return runCheckedLoad(c.b, c.Cluster, duration, flags, []string{"--list-concurrency", "0"}) // The filled entries have no value to list.
}

// logMemory logs the heap and the resident size of process.
func (c *measuredCluster) logMemory(process *localcluster.Process) {
	c.b.Logf("%s: %s has heap_mib=%.0f rss_mib=%.0f", c.name, process.Name,
		c.ReadMetric(process, "go_memstats_heap_alloc_bytes")/(1<<20), c.ReadMetric(process, "process_resident_memory_bytes")/(1<<20))
}

func (c *measuredCluster) measureWrites() {
	owner, servers := c.GetProcesses(config.RoleMetadata)[0], c.GetProcesses(config.RoleBackend)
	readCounters := func() (writeCount, ownerSeconds, backendSeconds float64) {
		for _, server := range servers {
			backendSeconds += c.ReadMetric(server, "process_cpu_seconds_total")
		}
		return c.ReadMetric(owner, "tenure_metadata_writes_total"), c.ReadMetric(owner, "process_cpu_seconds_total"), backendSeconds
	}
	initialCount, initialOwnerSeconds, initialBackendSeconds := readCounters()
	output := c.runOwnerLoad(*roundDuration, nil)
	writeCount, ownerSeconds, backendSeconds := readCounters()
	writeCount -= initialCount
	c.b.Logf("%s: owner_us_per_write=%.1f backend_us_per_write=%.1f p50_ms=%.1f p99_ms=%.1f entries=%.0f backend_keys=%.0f", c.name,
		(ownerSeconds-initialOwnerSeconds)*1e6/writeCount, (backendSeconds-initialBackendSeconds)*1e6/writeCount,
		findFigure(c.b, output, `\bp50_ms=`), findFigure(c.b, output, `\bp99_ms=`),
		c.ReadMetric(owner, "tenure_metadata_index_entries"), c.ReadMetric(servers[0], "tenure_backend_keys"))
	c.logMemory(owner)
	c.logMemory(servers[0])
}

// measureRestart kills process under load, and starts it after downtime.
func (c *measuredCluster) measureRestart(process *localcluster.Process, downtime, loadDuration time.Duration) {
	var startDuration time.Duration
	output := c.runOwnerLoad(loadDuration, func() {
		process.Kill()
		time.Sleep(downtime)
		startTime := time.Now()
		require.NoError(c.b, process.Start())
		require.NoError(c.b, process.WaitUntilReady(c.b.Context()))
		startDuration = time.Since(startTime)
	})
	c.b.Logf("%s: ready_s=%.2f cpu_s=%.1f longest_outage_ms=%.0f p99_ms=%.1f", c.name, startDuration.Seconds(),
		c.ReadMetric(process, "process_cpu_seconds_total"), findFigure(c.b, output, `\blongest_outage_ms=`), findFigure(c.b, output, `\bp99_ms=`))
	c.logMemory(process)
}

func (c *measuredCluster) measureBackendRestart() {
	c.measureRestart(c.GetProcesses(config.RoleBackend)[0], backendDowntime, 2*loadDuration)
}

// measureOwnerRestart makes one process open all shards.
func (c *measuredCluster) measureOwnerRestart() {
	c.measureRestart(c.GetProcesses(config.RoleMetadata)[0], 0, loadDuration/2)
}

// measureTakeover kills and then pauses the owner of one shard, since in a large cluster each shard of an owner has a successor of its own.
func (c *measuredCluster) measureTakeover() {
	c.Processes, c.spareServers = append(c.Processes, c.spareServers...), nil
	for _, fault := range []struct {
		name   string
		inject func(*localcluster.Process)
	}{{"kill", (*localcluster.Process).Kill}, {"pause", (*localcluster.Process).Pause}} {
		c.StartAll()
		c.WaitForBalance()
		controller := c.FindController()
		servers := slices.DeleteFunc(c.GetProcesses(config.RoleMetadata), func(process *localcluster.Process) bool { return process == controller })
		victim := servers[len(servers)-1]
		output := c.runOwnerLoad(loadDuration/2, func() { fault.inject(victim) })
		victim.Kill()
		c.b.Logf("%s: fault=%s longest_outage_ms=%.0f", c.name, fault.name, findFigure(c.b, output, `\blongest_outage_ms=`))
	}
}
