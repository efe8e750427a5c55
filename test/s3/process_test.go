package s3_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

func TestGatewaysOfASharedMachineHaveTheirOwnCores(t *testing.T) {
	t.Parallel()
	if runtime.NumCPU() < 4 || runtime.GOMAXPROCS(0) != runtime.NumCPU() || os.Getenv("GOMAXPROCS") != "" {
		t.Skip("the nodes divide only four or more cores that have no quota")
	}
	cluster := startCluster(t, func(settings *config.Config) {
		for index := range settings.Nodes {
			settings.Nodes[index].MaxProcs = 0
		}
	})
	var usedCores, allCores unix.CPUSet
	coreCount := 0
	for _, process := range append(cluster.GetProcesses(config.RoleGateway), cluster.GetProcesses(config.RoleStorage)[0]) {
		require.NoError(t, unix.SchedGetaffinity(process.GetPID(), &usedCores))
		for index := range allCores {
			allCores[index] |= usedCores[index]
		}
		coreCount += usedCores.Count()
		attributes, err := unix.SchedGetAttr(process.GetPID(), 0)
		require.NoError(t, err)
		require.NotEqualValues(t, unix.SCHED_NORMAL, attributes.Policy)
	}
	require.Equal(t, []int{runtime.NumCPU(), runtime.NumCPU()}, []int{coreCount, allCores.Count()}, "each core must be in exactly one set")
	require.NoError(t, unix.SchedGetaffinity(cluster.GetProcesses(config.RoleMetadata)[0].GetPID(), &usedCores))
	require.Equal(t, allCores, usedCores, "a metadata server may run on every core")
}

func TestStoppingGatewayServesUntilItsLoadBalancerHasNoticed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	gateway := cluster.GetProcesses(config.RoleGateway)[0]
	f := newFixture(t, cluster, func(options *s3.Options) {
		options.RetryMaxAttempts, options.BaseEndpoint = 1, new("http://"+gateway.S3Address)
	})
	var stopping errgroup.Group
	for pollCount, failedCount := 0, 0; failedCount < 3; pollCount++ {
		if pollCount == 3 {
			stopping.Go(func() error { return gateway.Terminate(time.Minute) })
		}
		f.requirePut("key", generateContent(pollCount, 100))
		response := mustSucceed(http.Get("http://" + gateway.MonitoringAddress + "/readyz"))(t) //nolint:bodyclose // The next line closes it.
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			failedCount++
		}
		time.Sleep(300 * time.Millisecond) // The load balancer's interval.
	}
	require.NoError(t, stopping.Wait())
}

func TestGatewayStaysWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitMiB, clientCount = 256, 3000
	cluster := clustertest.Start(t, localcluster.Options{WrapCommand: func(node config.Node, command []string) []string {
		if node.Role != config.RoleGateway {
			return command
		}
		return append([]string{"env", fmt.Sprintf("GOMEMLIMIT=%dMiB", limitMiB)}, command...)
	}})
	f := newFixture(t, cluster, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	content := generateContent(1, 80<<10)
	var keyCount atomic.Int32
	codes := runConcurrently(clientCount, func(int) string {
		return getCode(f.putThrough(f.writer, fmt.Sprint(keyCount.Add(1)), content))
	})
	require.Positive(t, codes["OK"])
	require.Equal(t, clientCount, codes["OK"]+codes["SlowDown"], "%v", codes)
	status := mustSucceed(os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.GetProcesses(config.RoleGateway)[0].GetPID())))(t)
	peakKiB := mustSucceed(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))(t)
	if os.Getenv("TENURE_TEST_BINARY") == "" { // The race detector multiplies the memory.
		require.Less(t, peakKiB>>10, limitMiB, "%v", codes)
	}
	t.Log(peakKiB>>10, codes)
}
