package backend

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/verify"
)

// startCreates sends creates without retries until the returned function is called. Each must succeed.
func (f *fixture) startCreates() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	var longest [4]time.Duration
	for worker := range longest {
		group.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				request := s3client.Request{Method: http.MethodPut, Key: fmt.Sprintf("load-%d-%d", worker, index), IfAbsent: true, Body: []byte("body"), SingleAttempt: true}
				var response s3client.Response
				start := time.Now()
				if !assert.NoError(f.t, f.client.Do(context.WithoutCancel(ctx), &request, &response)) || !assert.Equal(f.t, http.StatusOK, response.Status) {
					return
				}
				longest[worker] = max(longest[worker], time.Since(start))
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		f.t.Logf("longest create: %s", slices.Max(longest[:]))
	})
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) requireSlotCount(expected int, servers []*localcluster.Process) {
	f.t.Helper()
	f.waitForStatus(fmt.Sprintf("the servers have %d slots each", expected), func(status *admin.Status) bool {
		return !slices.ContainsFunc(servers, func(process *localcluster.Process) bool {
			backend := status.FindNode(process.Name).Backend
			return backend == nil || backend.SlotCount != expected
		})
	})
}

// The running nodes never see a configuration with the new servers, and in the end none of the servers that they know is left.
func TestServersAreAddedAndDrainedUnderLoad(t *testing.T) {
	for _, model := range []string{config.BackendOrdered, config.BackendWideColumn} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Create(t, localcluster.Options{Backend: model, Gateways: 1, MetadataServers: 2, BackendServers: 6})
			servers, allProcesses, firstSettings := cluster.GetProcesses(config.RoleBackend), cluster.Processes, *cluster.Config
			firstSettings.Nodes, cluster.Processes = firstSettings.Nodes[:len(allProcesses)-3], allProcesses[:len(allProcesses)-3]
			require.NoError(t, firstSettings.Save(cluster.ConfigPath))
			cluster.StartAll()
			f := newFixture(t, cluster)
			members := f.WaitForBalance().Members
			verifier, err := verify.Start(t.Context(), f.NewClient("verified"), verify.GetDefaultOptions())
			require.NoError(t, err)
			stopCreates := f.startCreates()

			cluster.Processes = allProcesses
			require.NoError(t, cluster.Config.Save(cluster.ConfigPath))
			cluster.StartAll()
			f.runCommand("status", "--wait", "1m")
			f.requireSlotCount(backendrpc.SlotCount/2, servers)
			require.EqualValues(t, backendrpc.SlotCount/2, f.readMetric(servers[5], "tenure_backend_slots"))
			for _, drained := range servers[:3] {
				f.runCommand("drain", drained.Name, "--wait", "0")
			}
			for _, drained := range servers[:3] {
				f.runCommand("drain", drained.Name)
				drained.Kill()
			}
			f.requireSlotCount(backendrpc.SlotCount, servers[3:])
			_, err = f.RunCommand("drain", servers[3].Name)
			require.ErrorContains(t, err, "add a server first")
			f.WaitForHealth()

			stopCreates()
			report := verifier.Finish(t.Context())
			require.NoError(t, report.History.GetError())
			require.Empty(t, report.Failures)
			require.Equal(t, members, f.WaitForBalance().Members, "a move has cost a metadata server its lease, or has made it count as slow")
			// The takeover reads logs and indexes that have only ever been copied to these servers.
			servers[3].Kill()
			f.FindProcess("metadata-1").Kill()
			f.requireObjects(0)
		})
	}
}

func TestDrainReturnsWithoutAController(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2, BackendServers: 4})
	for _, process := range cluster.GetProcesses(config.RoleMetadata) {
		process.Kill()
	}
	output, err := cluster.RunCommand("drain", "backend-4", "--wait", "1m")
	require.NoError(t, err, output)
	require.Contains(t, output, "backend-4 is drained")
}

func TestDrainNamesAnUnreachableTarget(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, BackendServers: 5})
	cluster.GetProcesses(config.RoleBackend)[4].Kill()
	_, err := cluster.RunCommand("drain", "backend-4", "--wait", "1s")
	require.ErrorContains(t, err, "backend-5, or run 'tenure drain NODE --wait 0'")
}

// This is what `tenure up --backend-servers 6` does with a directory of three.
func TestLocalClusterGrowsAtItsNextStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	t.Run("three servers", func(t *testing.T) {
		newFixture(t, clustertest.Start(t, localcluster.Options{Directory: directory, Gateways: 1, MetadataServers: 2}))
	})
	t.Run("six servers", func(t *testing.T) {
		cluster := clustertest.Start(t, localcluster.Options{Directory: directory, BackendServers: 6})
		f := &fixture{Cluster: cluster, t: t, client: cluster.NewClient("bucket")}
		f.WaitForHealth()
		f.requireSlotCount(backendrpc.SlotCount/2, f.GetProcesses(config.RoleBackend))
		f.requireObjects(0)
	})
	_, err := localcluster.Open(localcluster.Options{Directory: directory, BackendServers: 3})
	require.ErrorContains(t, err, "run 'tenure drain backend-4'")
}
