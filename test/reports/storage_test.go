package reports_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/tools/s3client"
)

func (f *fixture) locate(key string) admin.Piece {
	location, err := f.GetAdminClient().Locate(bucketName, key)
	require.NoError(f.t, err)
	return location.Version.Pieces[0]
}

func (f *fixture) countVolumes(server string) int {
	return f.GetAdminClient().ReadStatus().FindNode(server).Storage.VolumeCount
}

// failWrites makes every write of the named node to a file fail, by a file size limit of 0.
func (f *fixture) failWrites(name string) (restore func()) {
	var original unix.Rlimit
	pid := f.FindProcess(name).GetPID()
	require.NoError(f.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &original))
	require.NoError(f.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil))
	return func() { require.NoError(f.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &original, nil)) }
}

func TestReportsOfFailedStorageServers(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, Configure: func(settings *config.Config) { settings.S3.CacheSize = "0" }}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	copies := f.locate("key-19").Copies
	first, second := f.FindProcess(copies[0].Server), f.FindProcess(copies[1].Server)
	volumeCount, gateway := f.countVolumes(first.Name), f.scrape("gateway")

	killedAt := time.Now()
	first.Kill()
	require.False(t, f.GetAdminClient().ReadStatus().FindNode(second.Name).SafeToStop, "the advice must not wait for the controller to notice")
	f.requireValues("metadata", bounds{
		"tenure_controller_down_storage_servers": expectExactly(1), "tenure_controller_degraded_volumes": expectExactly(volumeCount),
		"tenure_controller_unavailable_volumes": expectExactly(0), "tenure_controller_pending_copies": expectExactly(0),
	})
	f.requireValues("metadata", bounds{`tenure_map_volumes{state="sealed"}`: expectAtLeast(volumeCount)})
	problems, repairDelay := f.waitForProblem(admin.KindRepairDelayed, first.Name).FormatProblems(), f.Config.Cluster.RepairDelay.GetValue()
	_, printedDelay, _ := strings.Cut(problems, "waits for repair_delay, and starts in ")
	printedDelay, _, _ = strings.Cut(printedDelay, " ")
	remainingDelay, err := time.ParseDuration(printedDelay)
	require.NoError(t, err, problems)
	require.LessOrEqual(t, remainingDelay, repairDelay)
	require.GreaterOrEqual(t, remainingDelay, (repairDelay - time.Since(killedAt)).Truncate(time.Second))

	second.Kill()
	f.requireValues("metadata", bounds{"tenure_controller_down_storage_servers": expectExactly(2), "tenure_controller_unavailable_volumes": expectBetween(1, volumeCount)})
	problem := f.waitForProblem(admin.KindVolumesUnavailable, first.Name, second.Name).FindProblem(admin.KindVolumesUnavailable)
	require.Equal(t, "docs/monitoring.md#volumes_unavailable", problem.Runbook)
	output, _ := f.RunCommand("status")
	require.Regexp(t, `(?s)^Health +clients are affected\nClients +reads of some objects fail.*Clients +writes fail.*Cause +storage-\d and storage-\d are unreachable.*`+
		`storage +1 of 3 +2 unreachable.*Repair .*nodes are healthy`, output)
	require.Regexp(t, `(?m)^Clients +reads of some objects fail.* \[docs/monitoring.md#volumes_unavailable\]$`, output)
	require.NotContains(t, output, "backend-1")
	countStatuses := f.startRequests(1, s3client.Request{Method: http.MethodGet, Key: "key-19"})
	f.requireIncrease("gateway", gateway, bounds{"tenure_gateway_read_retries_total": expectAtLeast(1)})
	f.requireValues("gateway", bounds{"tenure_gateway_avoided_storage_servers": expectExactly(2)})

	require.NoError(t, first.Wipe())
	require.NoError(t, first.Start())
	f.waitForProblem(admin.KindNodeNotReady, first.Name)
	f.requireValues(first.Name, bounds{"tenure_storage_catching_up_volumes": expectBetween(1, volumeCount), "tenure_ready": expectExactly(0)})
	f.Restart(second)
	f.requireValues("storage", bounds{"tenure_storage_catching_up_volumes": expectExactly(0), "tenure_storage_transferred_bytes_total": expectAtLeast(bodyBytes)})
	f.requireValues("metadata", bounds{"tenure_controller_down_storage_servers": expectExactly(0), "tenure_controller_degraded_volumes": expectExactly(0)})
	countStatuses()
}

func TestReportsOfLostVolumes(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 4}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 1)
	copies := f.locate("key-0").Copies
	f.requireValues("metadata", bounds{"tenure_controller_lost_volumes": expectExactly(0)})
	for _, replica := range copies {
		f.FindProcess(replica.Server).Kill()
	}
	output, err := f.RunCommand("drain", copies[0].Server, copies[1].Server, "--lost")
	require.NoError(t, err, output)
	require.Contains(t, output, "objects may be lost")
	f.requireValues("metadata", bounds{"tenure_controller_lost_volumes": expectAtLeast(1)})
	f.waitForProblem(admin.KindVolumesLost)
}

func TestReportsOfADiskThatFailsUnderARunningServer(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.Cluster.RepairDelay = "1s" }}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 5)
	gateway, restoreWrites := f.scrape("gateway"), f.failWrites("storage-1")
	countStatuses := f.startRequests(1, s3client.Request{Method: http.MethodPut, Key: "failing", Body: buildBody("failing")})
	f.requireValues("storage-1", bounds{"tenure_storage_disk_failed": expectExactly(1), "tenure_storage_disk_errors_total": expectAtLeast(1)})
	f.requireValues("storage-2", bounds{"tenure_storage_disk_failed": expectExactly(0), "tenure_storage_disk_errors_total": expectExactly(0)})
	status := f.waitForProblem(admin.KindDiskFailed, "storage-1")
	require.NotNil(t, status.FindProblem(admin.KindWritesUnavailable))
	require.False(t, status.FindNode("storage-2").SafeToStop)
	f.WaitUntil("each volume of the server is due to be copied", func() bool {
		return int(f.scrape("metadata")["tenure_controller_pending_copies"]) == f.countVolumes("storage-1")
	})
	require.Contains(t, f.waitForProblem(admin.KindCopiesPending).FormatProblems(), "none is in progress")

	restoreWrites()
	f.requireValues("storage-1", bounds{"tenure_storage_disk_failed": expectExactly(0)})
	countStatuses()
	f.requireIncrease("gateway", gateway, bounds{"tenure_gateway_append_retries_total": expectAtLeast(1)})
}

func TestStopAdviceProbesTheDisks(t *testing.T) {
	for failed, stopped := range map[string]string{"storage-1": "storage-2", "backend-1": "backend-2"} {
		t.Run(failed, func(t *testing.T) {
			// A backend server exits after a failed write.
			f := createFixture(t, localcluster.Options{MetadataServers: 1, OnExit: func(*localcluster.Process, error) {}}).start()
			_, err := f.RunCommand("status", "--safe-to-stop", stopped, "--wait", "1m")
			require.NoError(t, err)
			f.failWrites(failed)
			_, err = f.RunCommand("status", "--safe-to-stop", stopped)
			require.ErrorContains(t, err, failed, "the advice must not wait for the periodic probes")
		})
	}
}

func TestReportsOfDamagedRecords(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.S3.CacheSize = "0" }}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 3)
	f.corruptBody("storage-1", "key-0")
	f.locate("key-0")
	f.requireValues("storage", bounds{"tenure_storage_repaired_records_total": expectExactly(1), "tenure_storage_lost_records_total": expectExactly(0)})

	// The repair waits while the other copy is unreachable.
	f.corruptBody("storage-1", "key-1")
	f.corruptBody("storage-2", "key-1")
	f.pause("storage-2")
	countStatuses := f.startRequests(1, s3client.Request{Method: http.MethodGet, Key: "key-1"})
	f.requireValues("storage-1", bounds{"tenure_storage_damaged_volumes": expectExactly(1)})
	f.FindProcess("storage-2").Resume()
	f.requireValues("storage-1", bounds{"tenure_storage_lost_records_total": expectAtLeast(1), "tenure_storage_repaired_records_total": expectExactly(1)})
	require.Zero(t, countStatuses()[http.StatusOK])
	output, _ := f.RunCommand("status")
	require.Regexp(t, `Warning +storage-1.* found records that are invalid in every copy`, output)
}

func TestReportsOfAFullStore(t *testing.T) {
	const quotaBytes, objectBytes = 16 << 20, 256 << 10
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize = "1MiB"
		for index := range settings.Nodes {
			if settings.Nodes[index].Role == config.RoleStorage {
				settings.Nodes[index].DiskQuota = "16MiB"
			}
		}
	}}).start()
	f.requireValues("storage-1", bounds{"tenure_storage_free_bytes": expectBetween(quotaBytes/2, quotaBytes)})
	for index := 0; ; index++ {
		require.Less(t, index, 2*quotaBytes/objectBytes)
		if f.startRequests(1, s3client.Request{Method: http.MethodPut, Key: fmt.Sprint(index), Body: make([]byte, objectBytes)})()[http.StatusOK] == 0 {
			break
		}
	}
	f.requireValues("gateway", bounds{formatRequestSeries("PutObject", http.StatusInsufficientStorage): expectExactly(1)})
	f.requireValues("storage-1", bounds{"tenure_storage_free_bytes": expectExactly(0), "tenure_storage_used_bytes": expectBetween(quotaBytes/2, quotaBytes)})
	require.NotNil(t, f.waitForProblem(admin.KindWritesUnavailable).FindProblem(admin.KindDiskFull))
}

func TestMetricsOfAStorageServerWhoseReadQueueIsFull(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "large", Body: make([]byte, 1<<20)})
	piece, server := f.locate("large"), f.FindProcess("storage-1")
	extent, err := strconv.ParseUint(piece.Extent, 16, 64)
	require.NoError(t, err)
	// A gateway limits its reads, so the test sends twice the queue's size itself. The pause makes them arrive at once.
	request := &storagerpc.ReadRequest{Address: record.Address{Volume: piece.Volume, Extent: extent}, RecordCount: storagerpc.MaxRecordCount, Unverified: true}
	const requestCount = 2 * (256 << 20) / (storagerpc.MaxRecordCount * record.Size)
	method, endpoint := storagerpc.Read.WithLane(rpc.LaneInteractive), f.GetAdminClient().Endpoint
	_, err = method.Call(endpoint, server.GetPeer(), time.Minute, request) // A paused server completes no handshake.
	require.NoError(t, err)
	f.pause(server.Name)
	transport := endpoint.Transport.(*tcp.Transport)
	expectedFrameCount := transport.GetStatistics().FramesSent + requestCount
	for range requestCount {
		method.Send(endpoint, server.GetPeer(), time.Minute, request, func(*storagerpc.ReadReply, error) {})
	}
	f.WaitUntil("the requests are sent", func() bool { return transport.GetStatistics().FramesSent >= expectedFrameCount })
	server.Resume()
	f.requireValues(server.Name, bounds{"tenure_storage_overloaded_requests_total": expectAtLeast(1)})
	f.requireValues("storage-2", bounds{"tenure_storage_overloaded_requests_total": expectExactly(0)})
}

func TestMetricsOfTheScrub(t *testing.T) {
	const count = 20
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) { settings.Cluster.ScrubPeriod = "1m" }}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, count)
	f.requireValues("storage-1", bounds{"tenure_storage_scrubbed_bytes_total": expectAtLeast(count * bodyBytes)})
	// The age falls only when a pass has verified every volume.
	previousAge := 0.0
	f.WaitUntil("the scrub's age falls", func() bool {
		age := f.scrape("storage-1")["tenure_storage_scrub_age_seconds"]
		defer func() { previousAge = age }()
		return age < previousAge
	})
}

func TestReportsOfADrain(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 20)
	drained := f.locate("key-0").Copies[0].Server
	volumeCount := f.countVolumes(drained)
	_, err := f.RunCommand("drain", drained, "--wait", "1m")
	require.NoError(t, err)
	f.requireValues("metadata", bounds{"tenure_controller_moved_copies_total": expectExactly(volumeCount), "tenure_controller_pending_copies": expectExactly(0)})
	f.requireValues(drained, bounds{"tenure_storage_volumes": expectExactly(0), "tenure_storage_used_bytes": expectExactly(0)})
	f.FindProcess(drained).Kill()
	f.WaitForHealth()
	f.requireValues("metadata", bounds{"tenure_controller_down_storage_servers": expectExactly(0)})
}

func TestReportsOfCollection(t *testing.T) {
	const count, deletedCount = 300, 200
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) {
		settings.Cluster.VolumeSize, settings.Collection.Interval, settings.Collection.GracePeriod = "1MiB", "250ms", "1s"
	}}).start()
	for index := range count {
		// A volume accepts four times its size until the controller seals it, so a fast client would fill only one.
		if index == count/2 {
			f.requireValues("metadata", bounds{`tenure_map_volumes{state="sealed"}`: expectAtLeast(1)})
		}
		key := fmt.Sprint("key-", index)
		f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: buildBody(key)})
	}
	f.requireValues("metadata", bounds{
		"tenure_collector_stored_bytes": expectBetween(count*bodyBytes, 2*count*bodyBytes), "tenure_collector_live_bytes": expectBetween(count*bodyBytes, count*bodyBytes*11/10),
	})
	for index := range count {
		if index%3 != 0 {
			f.send(http.StatusNoContent, s3client.Request{Method: http.MethodDelete, Key: fmt.Sprint("key-", index)})
		}
	}
	const liveBytes = (count - deletedCount) * bodyBytes
	f.requireValues("metadata", bounds{
		"tenure_collector_relocated_bytes_total": expectBetween(liveBytes/2, 3*liveBytes), "tenure_collector_removed_volumes_total": expectAtLeast(2),
		"tenure_collector_live_bytes": expectBetween(liveBytes, liveBytes*11/10), "tenure_collector_stored_bytes": expectBetween(liveBytes, 2*liveBytes),
		`tenure_map_volumes{state="condemned"}`: expectExactly(0), "tenure_collector_failures_total": expectExactly(0),
		"tenure_collector_scanned_entries_total": expectAtLeast(count - deletedCount), "tenure_collector_removal_lag_seconds": expectExactly(0),
	})
	collected := f.scrape("metadata")
	require.InDelta(t, collected["tenure_collector_relocated_bytes_total"]/bodyBytes, collected["tenure_collector_relocated_pieces_total"], 2)

	// Relocation cannot read a piece that is invalid in both copies, so its volume stays condemned.
	// No other object is left that could keep the volume too full to collect.
	f.sendToKeys(http.StatusNoContent, http.MethodDelete, count)
	f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "damaged", Body: buildBody("damaged")})
	for _, server := range []string{"storage-1", "storage-2"} {
		f.corruptBody(server, "damaged")
	}
	for range count {
		f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "garbage", Body: buildBody("garbage")})
	}
	f.requireValues("metadata", bounds{
		"tenure_collector_failures_total": expectAtLeast(1), "tenure_collector_removal_lag_seconds": expectAtLeast(1), `tenure_map_volumes{state="condemned"}`: expectAtLeast(1),
	})
}
