package faults_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// fourHostSeed selects a cluster with one storage server on each of four hosts.
const fourHostSeed = 2

// doubleFaultScenarios run only in the clusters of TestFaults that keep three copies.
var doubleFaultScenarios = []scenario{
	{name: "lose a host and a storage disk of another", target: otherHostTarget, run: newHostScenario(runLossOfHostAndDisk)},
	{name: "corrupt one storage disk and lose another", target: storageTarget, run: runCorruptionAndLoss},
}

func TestFaultsWithThreeCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts real clusters")
	}
	t.Parallel()
	for _, test := range []struct {
		scenario
		copyCount int
	}{
		{scenario{name: "loss of two storage disks", target: storageTarget, run: runLossOfTwoDisks}, 3},
		{scenario{name: "crash during each conversion", target: storageTarget, run: runConversions}, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			runSeed(t, fourHostSeed+4**firstSeed, []scenario{test.scenario}, newSummary(), func(settings *config.Config) { settings.Cluster.CopyCount = test.copyCount })
		})
	}
}

// runLossOfTwoDisks leaves two hosts, so the writes until their return get two copies.
func runLossOfTwoDisks(f *fixture, faultTarget *process) {
	second := f.drawProcess(config.RoleStorage, faultTarget)
	f.WaitForMap(func(current *clustermap.Map) bool {
		return !current.Volumes.HasVolume(func(volume clustermap.Volume) bool { return len(volume.Replicas) < clustermap.MaxReplicaCount })
	})
	f.wipeProcess(faultTarget)
	f.wipeProcess(second)
	f.holdLoad()
	f.requireSampleObjects()
	f.restartProcess(faultTarget)
	f.restartProcess(second)
	f.requireAllCopies()
}

// runLossOfHostAndDisk stands for the loss of a zone, since each host is one.
func runLossOfHostAndDisk(f *fixture, processes []*process) {
	lost := append(processes, f.drawProcess(config.RoleStorage, processes...))
	f.requireAllCopies()
	for _, p := range lost {
		f.killProcess(p)
	}
	for _, p := range lost {
		f.wipeProcess(p)
	}
	f.holdLoad()
	f.requireSampleObjects()
	f.restartProcesses(lost)
	f.requireAllCopies()
}

func runCorruptionAndLoss(f *fixture, faultTarget *process) {
	second := f.drawProcess(config.RoleStorage, faultTarget)
	f.requireAllCopies()
	f.killProcess(faultTarget)
	f.wipeProcess(second)
	f.corruptFiles(faultTarget.DataDirectory, ".extent")
	f.restartProcess(faultTarget)
	f.holdLoad()
	f.requireSampleObjects()
	f.restartProcess(second)
	f.replaceCorruptDisk(faultTarget)
}

// runConversions changes the count of the verified bucket beside a bucket that keeps two copies in the same volumes.
func runConversions(f *fixture, faultTarget *process) {
	neighbor := f.NewClient("neighbor")
	send := func(request *s3client.Request) {
		var response s3client.Response
		require.NoError(f.t, neighbor.Do(f.t.Context(), request, &response))
		require.Equal(f.t, http.StatusOK, response.Status, "%s", response.Body)
	}
	for index := range 20 {
		send(&s3client.Request{Method: http.MethodPut, Key: fmt.Sprint(index), Body: make([]byte, 1000)})
	}
	for _, copyCount := range []string{"3", "2"} {
		f.requireCommand("bucket", "set", bucketName, "--copies", copyCount)
		f.holdLoad()
		f.restartProcess(faultTarget)
		f.WaitForState("every object has the copies of its bucket", func() (bool, any) {
			status := f.GetAdminClient().ReadStatus()
			return status.Healthy && len(status.Buckets) == 2 && status.Buckets[0].IsComplete, status.FormatProblems()
		})
		require.Zero(f.t, f.countDegradedPieces())
	}
}
