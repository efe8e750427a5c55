// Package scale_test measures clusters of many real processes on one machine. scripts/many-processes runs it.
package scale_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/bench"
)

var (
	processCounts    = flag.String("processes", "100 300 1000", "the cluster sizes, in ascending order and separated by spaces; each is at least 100")
	holdDuration     = flag.Duration("hold", 5*time.Second, "how long the controller must keep its role under load")
	idleDuration     = flag.Duration("idle", 5*time.Second, "how long the controller must keep its role before the load")
	gatewayBatchSize = flag.Int("gateway-batch", 0, "start the gateways last, so many at a time; 0 starts all processes at once")
	createRate       = flag.Int("rate", 1000, "the creates per second of the load")
	metadataQuota    = flag.Int("metadata-quota", 0, "the percentage of a core that each metadata server gets once the cluster has formed; 0 sets no limit")
	metadataCount    = flag.Int("metadata-servers", 0, "the number of metadata servers; 0 is a tenth of the processes")
	usesTLS          = flag.Bool("tls", false, "encrypt the connections between nodes")
	plotPath         = flag.String("plot", "", "an absolute path that receives an SVG plot")
)

const (
	settleDuration = 5 * time.Second
	// The load starts after loadStartDelay. The fault comes faultDelay after the warm-up.
	loadStartDelay = 3 * time.Second
	warmupDuration = 2 * time.Second
	faultDelay     = time.Second
	loadDuration   = 12 * time.Second
	repairTimeout  = 2 * time.Minute
)

// BenchmarkManyProcesses forms a cluster, requires that its controller keeps the role and moves no shard while idle and under a load
// that includes the repair of a storage server, and then kills the controller and a tenth of the metadata servers under load.
func BenchmarkManyProcesses(b *testing.B) {
	var sizes []float64
	series := map[string][]float64{}
	for text := range strings.FieldsSeq(*processCounts) {
		processCount, err := strconv.Atoi(text)
		require.NoError(b, err)
		require.GreaterOrEqual(b, processCount, 100)
		b.Run("processes="+text, func(b *testing.B) {
			figures := measureCluster(b, processCount)
			for unit, value := range figures {
				b.ReportMetric(value, unit)
			}
			sizes = append(sizes, float64(processCount))
			for unit, label := range map[string]string{
				"idle-connections": "connections, idle", "loaded-connections": "connections, after the load",
				"idle-controller-frames/s": "controller's messages/s", "map-kB": "map size (kB)", "idle-cores": "idle cores",
			} {
				series[label] = append(series[label], figures[unit])
			}
		})
	}
	if *plotPath != "" && !b.Failed() {
		document, err := bench.PlotGrowth("Cost against cluster size", "processes", sizes, series)
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(*plotPath, document, 0o600))
	}
}

// measureCluster returns figures by unit.
func measureCluster(b *testing.B, processCount int) map[string]float64 {
	options := localcluster.Options{
		Gateways: processCount * 40 / 100, MetadataServers: cmp.Or(*metadataCount, processCount/10), BackendServers: processCount * 3 / 100,
		Configure: func(settings *config.Config) {
			settings.Cluster.RepairDelay, settings.Collection.GracePeriod = "5s", "24h" // The second keeps the padded volumes.
			if settings.Cluster.ShardCount = 256; *usesTLS {
				require.NoError(b, settings.EnableTLS())
			}
		},
	}
	options.StorageServers = processCount - options.Gateways - options.MetadataServers - options.BackendServers
	limitCPU := prepareQuota(b)
	cluster := clustertest.Create(b, options)
	start := time.Now()
	if *gatewayBatchSize > 0 {
		startInBatches(cluster)
	} else {
		cluster.StartAll()
	}
	cluster.WaitForBalance()
	figures := map[string]float64{"formation-s": time.Since(start).Seconds()}
	padCluster(b, cluster)
	time.Sleep(settleDuration)
	for _, process := range cluster.GetProcesses(config.RoleMetadata) {
		limitCPU(process)
	}
	before := cluster.WaitForBalance()
	measureIdleCost(b, cluster, figures)
	measureStatus(cluster, figures)
	measureCost(b, cluster, figures, "loaded", *holdDuration, func() { measureRepair(b, cluster, figures) })
	after := cluster.WaitForBalance()
	b.Logf("before the fault: %v\n%s", figures, listDecisions(b, cluster))
	require.Equal(b, []any{before.Controller, before.Planner, before.Terms}, []any{after.Controller, after.Planner, after.Terms})
	require.Equal(b, before.Members, after.Members)
	require.Equal(b, before.Shards, after.Shards)
	measureOutage(b, cluster, figures)
	return figures
}

// startInBatches starts the gateways last, and a few at a time. Each connects to every owner at once, and here they all share one machine.
func startInBatches(cluster *clustertest.Cluster) {
	all, gateways := cluster.Processes, cluster.GetProcesses(config.RoleGateway)
	cluster.Processes = slices.DeleteFunc(slices.Clone(all), func(process *localcluster.Process) bool { return process.Role == config.RoleGateway })
	cluster.StartAll()
	for batch := range slices.Chunk(gateways, *gatewayBatchSize) {
		cluster.Processes = append(cluster.Processes, batch...)
		cluster.StartAll()
	}
	cluster.Processes = all
}

// measureCost adds the figures of the time for which action runs, which is at least minDuration.
func measureCost(b *testing.B, cluster *clustertest.Cluster, figures map[string]float64, phase string, minDuration time.Duration, action func()) {
	const controllerRole, frameMetric = "controller", "tenure_rpc_sent_frames_total"
	controller := cluster.FindController()
	var processes []bench.Process
	for _, process := range cluster.Processes {
		processes = append(processes, bench.Process{Role: string(process.Role), PID: process.GetPID()})
	}
	current := cluster.GetAdminClient().Watcher.GetMap()
	planner := cluster.FindProcess(current.FindMember(current.GetPlanner()).Name)
	processes[slices.Index(cluster.Processes, planner)].Role = "planner"
	processes[slices.Index(cluster.Processes, controller)].Role = controllerRole
	countBackendFrames := func() (frameCount float64) {
		for _, process := range cluster.GetProcesses(config.RoleBackend) {
			frameCount += readMetric(b, process, frameMetric)
		}
		return frameCount
	}
	readCounters := func() map[string]float64 {
		return map[string]float64{
			"-controller-frames/s": readMetric(b, controller, frameMetric), "-controller-writes/s": readMetric(b, controller, "tenure_rpc_writes_total"),
			"-controller-kB/s": readMetric(b, controller, "tenure_rpc_sent_bytes_total") / 1e3, "-backend-frames/s": countBackendFrames(),
			"-planner-frames/s": readMetric(b, planner, frameMetric), "-maps/s": readMetric(b, controller, "tenure_controller_maps_total"),
		}
	}
	initialCounts, start := readCounters(), time.Now()
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for role, used := range bench.SampleUsage(b.Context(), processes, start, start.Add(minDuration)).Usage {
			figures[phase+"-cores"] += used.Cores
			figures[phase+"-"+role+"-cores"] = used.Cores
		}
	})
	action()
	sampler.Wait()
	for unit, count := range readCounters() {
		figures[phase+unit] = (count - initialCounts[unit]) / time.Since(start).Seconds()
	}
}

// measureRepair runs the load, kills a storage server once that has begun, and waits until its volumes have been copied.
func measureRepair(b *testing.B, cluster *clustertest.Cluster, figures map[string]float64) {
	servers := cluster.GetProcesses(config.RoleStorage)
	lost, watcher := servers[len(servers)/2], cluster.GetAdminClient().Watcher
	var repair sync.WaitGroup
	var repairDuration time.Duration
	figures["repaired-replicas"] = float64(watcher.GetMap().Volumes.CountReplicas(lost.Name))
	repair.Go(func() {
		time.Sleep(warmupDuration + faultDelay)
		lost.Kill()
		for start := time.Now(); repairDuration < repairTimeout && watcher.GetMap().Volumes.RefersTo(lost.Name); repairDuration = time.Since(start) {
			time.Sleep(100 * time.Millisecond)
		}
	})
	output := runLoad(b, cluster, *holdDuration)
	repair.Wait()
	require.Less(b, repairDuration, repairTimeout)
	figures["repair-s"], figures["repair-outage-ms"] = repairDuration.Seconds(), findFigure(b, output, `\blongest_outage_ms=`)
}

// measureStatus adds the duration of one status, and the number of its problems.
func measureStatus(cluster *clustertest.Cluster, figures map[string]float64) {
	start := time.Now()
	figures["status-problems"] = float64(len(cluster.GetAdminClient().ReadStatus().Problems))
	figures["status-s"] = time.Since(start).Seconds()
}

// runLoad requires that no create fails, and that every acknowledged one is stored. It returns the output of tenure bench.
func runLoad(b *testing.B, cluster *clustertest.Cluster, duration time.Duration, flags ...string) string {
	return runCheckedLoad(b, cluster, duration, flags, nil)
}

// runCheckedLoad is runLoad with checkFlags for tenure bench check.
func runCheckedLoad(b *testing.B, cluster *clustertest.Cluster, duration time.Duration, flags, checkFlags []string) string {
	reportPath := filepath.Join(b.TempDir(), "report.json")
	output, err := cluster.RunCommand(append([]string{"bench", "--config", cluster.ConfigPath, "--output", reportPath, "--quiet", "--manifest-ratio", "0",
		"--rate", strconv.Itoa(*createRate), "--warmup", warmupDuration.String(), "--duration", duration.String()}, flags...)...)
	require.NoError(b, err, output)
	require.Zero(b, findFigure(b, output, `\bunsent=`))
	checkOutput, err := cluster.RunCommand(append([]string{"bench", "check", "--config", cluster.ConfigPath, "--samples", "1000", reportPath}, checkFlags...)...)
	require.NoError(b, err, checkOutput)
	return output
}

func measureIdleCost(b *testing.B, cluster *clustertest.Cluster, figures map[string]float64) {
	measureCost(b, cluster, figures, "idle", *idleDuration, func() {})
	figures["idle-connections"], figures["idle-max-connections"] = countConnections(b, cluster)
	figures["idle-GB"] = sumMemory(b, cluster) / 1e9
	current, err := cluster.GetAdminClient().ReadMap()
	require.NoError(b, err)
	encoded, err := current.MarshalMsg(nil)
	require.NoError(b, err)
	figures["map-kB"] = float64(len(encoded)) / 1e3
}

func measureOutage(b *testing.B, cluster *clustertest.Cluster, figures map[string]float64) {
	controller, servers := cluster.FindController(), cluster.GetProcesses(config.RoleMetadata)
	victimCount := len(servers) / 10
	current := cluster.GetAdminClient().Watcher.GetMap()
	// The names that sort first are those of the controller's standbys. They die too, unless they own no shards.
	slices.SortFunc(servers, func(left, right *localcluster.Process) int { return strings.Compare(left.Name, right.Name) })
	servers = slices.DeleteFunc(servers, func(process *localcluster.Process) bool {
		return process == controller || current.FindMemberByName(process.Name).Dedicated
	})
	victims := &localcluster.Cluster{Processes: append(servers[:victimCount], controller)}
	defer time.AfterFunc(loadStartDelay+warmupDuration+faultDelay, victims.KillAll).Stop()
	defer func() { b.Log(listDecisions(b, cluster)) }()

	countElections := func() int { return strings.Count(listDecisions(b, cluster), "elected as") }
	initialElectionCount := countElections()
	faultTime := time.Now().Add(loadStartDelay + warmupDuration + faultDelay)
	b.Logf("the fault comes at %s", faultTime.UTC().Format(time.StampMilli))
	output := runLoad(b, cluster, loadDuration, "--start-time", time.Now().Add(loadStartDelay).Format(time.RFC3339Nano))
	require.False(b, controller.IsRunning())
	figures["elections-after-fault"] = float64(countElections() - initialElectionCount)
	figures["outage-ms"] = findFigure(b, output, `\blongest_outage_ms=`)
	figures["loaded-connections"], figures["loaded-max-connections"] = countConnections(b, cluster)
	figures["loaded-GB"] = sumMemory(b, cluster) / 1e9
}

// listDecisions returns the log lines, in order of time, with which controllers have ended a term or moved shards.
func listDecisions(b *testing.B, cluster *clustertest.Cluster) string {
	var lines []string
	pattern := regexp.MustCompile(`.*"msg":"(elected as|no longer the|sealing a|moving the shards).*\n`)
	for _, process := range cluster.GetProcesses(config.RoleMetadata) {
		content, err := os.ReadFile(process.LogPath)
		require.NoError(b, err)
		lines = append(lines, pattern.FindAllString(string(content), -1)...)
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// findFigure returns the number that follows the regular expression prefix in text.
func findFigure(b *testing.B, text, prefix string) float64 {
	match := regexp.MustCompile(prefix + `(\S+)`).FindStringSubmatch(text)
	require.NotNil(b, match, "%q has no match in %s", prefix, text)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(b, err)
	return value
}

func readMetric(b *testing.B, process *localcluster.Process, name string) float64 {
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+process.MonitoringAddress+"/metrics", nil)
	require.NoError(b, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(b, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	return findFigure(b, string(body), fmt.Sprintf(`(?m)^%s `, name))
}

func listRunningProcesses(cluster *clustertest.Cluster) []*localcluster.Process {
	return slices.DeleteFunc(slices.Clone(cluster.Processes), func(process *localcluster.Process) bool { return !process.IsRunning() })
}

// countConnections returns the number of connections between nodes, and the most that one node has.
func countConnections(b *testing.B, cluster *clustertest.Cluster) (total, highest float64) {
	for _, process := range listRunningProcesses(cluster) {
		count := readMetric(b, process, "tenure_rpc_connections")
		total, highest = total+count/2, max(highest, count)
	}
	return total, highest
}

// sumMemory returns the anonymous resident bytes of all nodes, which excludes their shared executable.
func sumMemory(b *testing.B, cluster *clustertest.Cluster) (totalBytes float64) {
	for _, process := range listRunningProcesses(cluster) {
		found, err := procfs.NewProc(process.GetPID())
		require.NoError(b, err)
		status, err := found.NewStatus()
		require.NoError(b, err)
		totalBytes += float64(status.RssAnon)
	}
	return totalBytes
}
