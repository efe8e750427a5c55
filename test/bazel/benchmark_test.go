package bazel_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/cli/localcluster"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/config"
)

var (
	serverCores      = flag.String("server-cores", "0-3", "the cores of the measured servers")
	runCount         = flag.Int("runs", 3, "the number of alternating runs")
	workloadDuration = flag.Duration("duration", 5*time.Second, "the duration of each workload")
	workloadPattern  = flag.String("workloads", "", "a regular expression that selects workloads; a read needs its uploads")
	profileDirectory = flag.String("profile-directory", "", "the directory for CPU profiles of each of Tenure's roles")
)

// A batch has fewer callers than a single blob, as in a build.
const connectionCount, batchWorkerCount, singleWorkerCount = 4, 32, 256

// target is a running cache.
type target struct {
	address, authorization string
	// pids has the processes of each role.
	pids map[string][]int
	// cluster is nil for bazel-remote.
	cluster *fixture
}

func startTenure(b *testing.B, wrapper []string) target {
	f := startFixture(b, localcluster.Options{Gateways: 1, WrapCommand: func(_ config.Node, command []string) []string { return slices.Concat(wrapper, command) }})
	f.WaitForBalance()
	started := target{address: f.GetGRPCEndpoints()[0], authorization: f.authorization, pids: map[string][]int{}, cluster: f}
	for _, process := range f.Processes {
		started.pids[string(process.Role)] = append(started.pids[string(process.Role)], process.GetPID())
	}
	return started
}

// BenchmarkCaches measures fresh servers in turn, in a closed loop. scripts/bench-bazel runs it.
func BenchmarkCaches(b *testing.B) {
	wrapper := []string{"taskset", "--cpu-list", *serverCores}
	for run := range *runCount {
		b.Run(fmt.Sprint("tenure/", run), func(b *testing.B) { measureTarget(b, startTenure(b, wrapper)) })
		for _, mode := range []string{"zstd", "uncompressed"} {
			b.Run(fmt.Sprint("bazel-remote-", mode, "/", run), func(b *testing.B) {
				address, pid := startBazelRemote(b, wrapper, "--storage_mode", mode)
				measureTarget(b, target{address: address, pids: map[string][]int{"server": {pid}}})
			})
		}
	}
}

func measureTarget(b *testing.B, measured target) {
	var clients []*reapitest.Client
	for range connectionCount {
		clients = append(clients, reapitest.Dial(b, measured.address, instanceName, measured.authorization))
	}
	workers := make([]*worker, singleWorkerCount)
	for index := range workers {
		workers[index] = &worker{Client: clients[index%connectionCount], random: rand.New(rand.NewPCG(1, uint64(index)))}
	}
	getCorpus()
	for _, load := range workloads {
		if !regexp.MustCompile(*workloadPattern).MatchString(load.name) {
			continue
		}
		active := workers[:batchWorkerCount]
		if strings.HasPrefix(load.name, "single") {
			active = workers
		}
		measureWorkload(b, measured, load, active)
	}
}

func measureWorkload(b *testing.B, measured target, load workload, workers []*worker) {
	var group errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	var blobCount, byteCount int64
	if measured.cluster != nil && *profileDirectory != "" {
		defer saveProfiles(measured.cluster, load.name)()
	}
	initialSeconds, startTime := measured.readCPUSeconds(b), time.Now()
	for _, active := range workers {
		group.Go(func() error {
			for callTime := time.Now(); callTime.Sub(startTime) < *workloadDuration; callTime = time.Now() {
				count, size, err := load.run(active)
				if errors.Is(err, io.EOF) {
					break
				} else if err != nil {
					return err
				}
				mutex.Lock()
				latencies, blobCount, byteCount = append(latencies, time.Since(callTime)), blobCount+int64(count), byteCount+size
				mutex.Unlock()
			}
			return nil
		})
	}
	require.NoError(b, group.Wait(), load.name)
	seconds, totalMicroseconds, details := time.Since(startTime).Seconds(), 0.0, []string{}
	for role, cpuSeconds := range measured.readCPUSeconds(b) {
		microseconds := (cpuSeconds - initialSeconds[role]) * 1e6 / float64(blobCount)
		totalMicroseconds, details = totalMicroseconds+microseconds, append(details, fmt.Sprintf("%s %.1f", role, microseconds))
	}
	require.NotEmpty(b, latencies, "%s has too few uploads before it; raise -duration", load.name)
	slices.Sort(latencies)
	fmt.Printf("\nresult %-28s %-18s %8.0f blobs/s %5.0f MB/s  p50 %4d ms  p99 %4d ms  %.1f cores  %6.1f us/blob (%s)\n",
		strings.TrimPrefix(b.Name(), "BenchmarkCaches/"), load.name, float64(blobCount)/seconds, float64(byteCount)/seconds/1e6,
		latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(),
		totalMicroseconds*float64(blobCount)/seconds/1e6, totalMicroseconds, strings.Join(slices.Sorted(slices.Values(details)), ", "))
}

func (t target) readCPUSeconds(b *testing.B) map[string]float64 {
	seconds := map[string]float64{}
	for role, pids := range t.pids {
		for _, pid := range pids {
			seconds[role] += mustSucceed(mustSucceed(procfs.NewProc(pid))(b).Stat())(b).CPUTime()
		}
	}
	return seconds
}

// saveProfiles profiles one process of each role for the duration of a workload.
func saveProfiles(f *fixture, workloadName string) (wait func()) {
	var group errgroup.Group
	for _, role := range config.GetRoles() {
		group.Go(func() error {
			response, err := http.Get(fmt.Sprintf("http://admin:%s@%s/debug/pprof/profile?seconds=%.0f",
				f.Config.Monitoring.Password, f.GetProcesses(role)[0].MonitoringAddress, workloadDuration.Seconds()))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			profile, err := io.ReadAll(response.Body)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(*profileDirectory, workloadName+"-"+string(role)+".pprof"), profile, 0o600)
		})
	}
	return func() { require.NoError(f.t, group.Wait()) }
}
