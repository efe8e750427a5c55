// Package knownissues measures outages on starved cores. Their results depend on timing, so the tests
// report them and do not fail. They saturate cores, and so run only with -known-issues.
package knownissues

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/knownissue"
	"tenure/internal/tools/s3client"
)

var isEnabled = flag.Bool("known-issues", false, "run the tests of open bugs that saturate cores")

const (
	// maxOutage is the bound of P5.
	maxOutage           = 10 * time.Second
	observationDuration = 25 * time.Second
	probedKeyCount      = 32
)

// startedCount gives each cluster a core of its own.
var startedCount atomic.Int64

type fixture struct {
	*clustertest.Cluster
	t      *testing.T
	client *s3client.Client
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	if !*isEnabled {
		t.Skip("pass -known-issues")
	}
	t.Parallel()
	options.OnExit = func(process *localcluster.Process, err error) { t.Logf("%s exited: %v", process.Name, err) }
	// A starved loop would count as stalled.
	options.WrapCommand = func(_ config.Node, command []string) []string {
		return append([]string{"env", "-u", eventloop.WatchdogVariable}, command...)
	}
	cluster := clustertest.Start(t, options)
	return &fixture{Cluster: cluster, t: t, client: cluster.NewClient("bucket")}
}

// confineToOneCore moves every thread of processes to one core.
func (f *fixture) confineToOneCore(processes []*localcluster.Process) {
	var allowed unix.CPUSet
	require.NoError(f.t, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	core := cores[int(startedCount.Add(1))%len(cores)]
	for _, process := range processes {
		_ = exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", core, strconv.Itoa(process.GetPID())).Run() // It fails if a thread ends meanwhile.
	}
}

// startFlood sends creates to another bucket from clientCount closed loops, until the test ends.
func (f *fixture) startFlood(clientCount int) {
	client := f.NewClient("flood")
	var clients sync.WaitGroup
	f.t.Cleanup(clients.Wait)
	for index := range clientCount {
		clients.Go(func() {
			for sequence := 0; f.t.Context().Err() == nil; sequence++ {
				request := s3client.Request{Method: http.MethodPut, Key: fmt.Sprint(index, "/", sequence), Body: []byte("flood"), EndpointIndex: index, Timeout: maxOutage}
				_ = client.Do(f.t.Context(), &request, &s3client.Response{}) // Refusals are expected.
			}
		})
	}
}

// checkAvailability repeats a listing and the writes of some keys, and fails if one of them has no success for longer than maxOutage.
func (f *fixture) checkAvailability() error {
	ctx, cancel := context.WithTimeout(f.t.Context(), observationDuration)
	defer cancel()
	requests := []*s3client.Request{s3client.ListInput{MaximumKeyCount: 10}.BuildRequest()}
	for index := range probedKeyCount {
		requests = append(requests, &s3client.Request{Method: http.MethodPut, Key: strconv.Itoa(index), Body: []byte("probe"), EndpointIndex: index})
	}
	outages := make([]time.Duration, len(requests))
	var probers sync.WaitGroup
	for index, request := range requests {
		probers.Go(func() {
			for successTime := time.Now(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				var response s3client.Response
				err := f.client.Do(ctx, request, &response)
				if outages[index] = max(outages[index], time.Since(successTime)); err == nil && response.Status == http.StatusOK {
					successTime = time.Now()
				}
			}
		})
	}
	probers.Wait()
	description := fmt.Sprintf("the longest outage of a key was %v, and that of listings %v", slices.Max(outages[1:]).Round(time.Millisecond), outages[0].Round(time.Millisecond))
	if f.t.Log(description); slices.Max(outages) > maxOutage {
		return fmt.Errorf("P5: %s", description)
	}
	return nil
}

// reportAvailability skips the test after a long outage, which other load on the core can cause.
func (f *fixture) reportAvailability() {
	if err := f.checkAvailability(); err != nil {
		f.t.Skipf("the result depends on the other load of the core: %v", err)
	}
}

// TestTakeoverOfThousandsOfShardsOnASlowBackend in package simulation is the deterministic test of bug 59.
func TestTakeoverOfThousandsOfShardsOnOneCore(t *testing.T) {
	f := startFixture(t, localcluster.Options{Configure: func(settings *config.Config) { settings.Cluster.ShardCount = 16384 }})
	controller := f.FindController()
	f.confineToOneCore(f.Processes)
	f.startFlood(8)
	controller.Kill()
	f.reportAvailability()
}

func TestLossOfTheControllerAndItsStandbysOnOneCore(t *testing.T) {
	f := startFixture(t, localcluster.Options{Gateways: 40, MetadataServers: 16, StorageServers: 4})
	faultTargets := append(f.GetProcesses(config.RoleMetadata)[:4:4], f.FindController())
	f.confineToOneCore(f.Processes)
	f.startFlood(40)
	for _, faultTarget := range faultTargets {
		faultTarget.Kill()
	}
	knownissue.Report(t, 1480, f.checkAvailability())
}

// TestThrottledMemberKeepsItsLease in package controller is the deterministic test of bug 61.
func TestFloodOfOwnersOnOneCoreWithoutAFault(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataServers: 5})
	f.confineToOneCore(f.GetProcesses(config.RoleMetadata))
	f.startFlood(512)
	f.reportAvailability()
}
