// Package owner_test measures one metadata server behind the connections of many gateways. docs/benchmarking.md describes it.
package owner_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/node/telemetry"
)

var (
	ownerCPUs    = flag.String("owner-cpus", "0-3", "a list of cores for taskset, for each metadata server, separated by colons; run the benchmark itself on other cores")
	objectCount  = flag.Uint64("objects", 1_000_000, "the number of objects that are stored before the measurement")
	depths       = flag.String("depths", "8 16 24 32 48 64", "the numbers of requests in flight on each connection, separated by spaces")
	readPercent  = flag.Int("read-percent", 20, "the share of requests that read a random stored object")
	listingCount = flag.Int("listings", 0, "the number of listings of 1,000 keys that are in flight beside the load")
	duration     = flag.Duration("duration", 5*time.Second, "the length of the measurement of each depth")
	profilePath  = flag.String("owner-profile", "", "an absolute path that receives a CPU profile of the first metadata server at the last depth")
)

// BenchmarkOwner sends creates and lookups in a closed loop, each in a socket write of its own. The index is larger than its cache.
func BenchmarkOwner(b *testing.B) {
	cpuLists, startedCount := strings.Split(*ownerCPUs, ":"), 0
	cluster := clustertest.Start(b, localcluster.Options{
		Gateways: 1, MetadataServers: len(cpuLists),
		Configure: func(settings *config.Config) {
			settings.Cluster.IndexCacheSize = "8MiB"
			for index := range settings.Nodes {
				if settings.Nodes[index].Role == config.RoleMetadata {
					settings.Nodes[index].MaxProcs = 0
				}
			}
		},
		WrapCommand: func(node config.Node, command []string) []string {
			if node.Role != config.RoleMetadata {
				return command
			}
			startedCount++
			return append([]string{"taskset", "-c", cpuLists[startedCount-1]}, command...)
		},
	})
	cluster.NewClient("bucket")
	cluster.WaitForBalance()
	requests := newLoad(b, cluster.Config, cluster.WaitForMap(func(current *clustermap.Map) bool {
		return len(current.Buckets) > 0 && current.Volumes.CountVolumes() > 0
	}))
	requests.runPhase(b, phase{depth: 64, isBatched: true, isDone: func(sender *connection) bool { return sender.createdCount*connectionCount >= *objectCount }})
	for _, sender := range requests.connections {
		sender.readableCount = sender.createdCount
	}

	for text := range strings.FieldsSeq(*depths) {
		depth, err := strconv.Atoi(text)
		require.NoError(b, err)
		b.Run("depth="+text, func(b *testing.B) { measureDepth(b, cluster, requests, depth) })
	}
}

func measureDepth(b *testing.B, cluster *clustertest.Cluster, requests *load, depth int) {
	owners := cluster.GetProcesses(config.RoleMetadata)
	profiled := make(chan error, 1)
	go func() { profiled <- saveProfile(b, cluster, owners[0]) }()
	initial, startTime := readUsage(b, owners), time.Now()
	isDone := func() bool { return time.Since(startTime) >= *duration }
	waitForPageCount := requests.startListings(*listingCount, isDone)
	latencies, refusedCount := requests.runPhase(b, phase{depth: depth, readPercent: *readPercent, isDone: func(*connection) bool { return isDone() }})
	seconds, final := time.Since(startTime).Seconds(), readUsage(b, owners)
	require.NoError(b, <-profiled)

	if pageCount := waitForPageCount(); *listingCount > 0 {
		b.ReportMetric(float64(pageCount)/time.Since(startTime).Seconds(), "pages/s")
	}

	slices.Sort(latencies)
	cpuSeconds := final.cpuSeconds - initial.cpuSeconds
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(latencies))/seconds, "requests/s")
	b.ReportMetric(cpuSeconds*1e6/float64(len(latencies)), "cpu-us/request")
	b.ReportMetric(cpuSeconds/seconds, "busy-cores")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(refusedCount), "refusals")
	b.ReportMetric(float64(final.residentBytes)/(1<<20), "resident-MiB")
}

type usage struct {
	cpuSeconds    float64
	residentBytes int
}

func readUsage(b *testing.B, processes []*localcluster.Process) (sum usage) {
	for _, process := range processes {
		opened, err := procfs.NewProc(process.GetPID())
		require.NoError(b, err)
		stat, err := opened.Stat()
		require.NoError(b, err)
		sum.cpuSeconds, sum.residentBytes = sum.cpuSeconds+stat.CPUTime(), sum.residentBytes+stat.ResidentMemory()
	}
	return sum
}

// saveProfile profiles process for the length of the measurement, if profilePath is set.
func saveProfile(b *testing.B, cluster *clustertest.Cluster, process *localcluster.Process) error {
	if *profilePath == "" {
		return nil
	}
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", process.MonitoringAddress, duration.Seconds())
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.SetBasicAuth(telemetry.UserName, cluster.Config.Monitoring.Password)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: %s", url, response.Status)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(*profilePath, profile, 0o600)
}
