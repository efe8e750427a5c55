package reports_test

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	metadataserver "tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// maxShardEntryCount bounds the index entries that belong to no object, such as those of writers.
const maxShardEntryCount = 4 * shardCount

func formatRequestSeries(operation string, status int) string {
	return fmt.Sprintf(`tenure_s3_requests_total{operation="%s",status="%d"}`, operation, status)
}

func TestMetricsCountEachRequest(t *testing.T) {
	const count, totalBytes = 40, 40 * bodyBytes
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	gateway, metadata, storage, backend := f.scrape("gateway"), f.scrape("metadata"), f.scrape("storage"), f.scrape("backend")
	start := time.Now()
	f.sendToKeys(http.StatusOK, http.MethodPut, count)
	elapsed := time.Since(start)
	f.requireCallTimings(gateway, metadata, storage, count, elapsed)
	f.requireIncrease("gateway", gateway, bounds{
		formatRequestSeries("PutObject", 200):                             expectExactly(count),
		`tenure_s3_request_duration_seconds_count{operation="PutObject"}`: expectExactly(count),
		`tenure_s3_request_duration_seconds_sum{operation="PutObject"}`:   {1e-6, elapsed.Seconds()},
		"tenure_s3_received_bytes_total":                                  expectExactly(totalBytes),
		"tenure_s3_sent_bytes_total":                                      expectExactly(0),
		"tenure_gateway_bodies_total":                                     expectExactly(count),
		"tenure_gateway_appends_total":                                    expectAtLeast(count),
		"tenure_rpc_sent_frames_total":                                    expectAtLeast(3 * count),
		"tenure_rpc_writes_total":                                         expectAtLeast(3 * count),
		"tenure_rpc_sent_bytes_total":                                     expectAtLeast(2 * totalBytes),
	})
	f.requireIncrease("storage", storage, bounds{
		"tenure_storage_appends_total": expectAtLeast(2 * count), "tenure_storage_syncs_total": expectAtLeast(2 * count),
		"tenure_storage_appended_bytes_total": expectBetween(2*totalBytes, 4*totalBytes), "tenure_storage_used_bytes": expectBetween(2*totalBytes, 4*totalBytes),
	})
	f.requireIncrease("metadata", metadata, bounds{
		"tenure_metadata_writes_total": expectExactly(count), "tenure_metadata_refused_writes_total": expectExactly(0),
		"tenure_metadata_index_entries": expectBetween(count, count+maxShardEntryCount), "tenure_metadata_log_batches_total": expectAtLeast(count),
		"tenure_metadata_log_bytes_total": expectAtLeast(count * 50), "tenure_metadata_unflushed_bytes": expectAtLeast(count * 50),
	})
	f.requireIncrease("backend", backend, bounds{
		"tenure_backend_puts_total": expectAtLeast(3 * count), "tenure_backend_put_bytes_total": expectAtLeast(3 * count * 50),
		"tenure_backend_commits_total": expectAtLeast(2 * count), "tenure_backend_gets_total": expectAtLeast(2 * count), "tenure_backend_keys": expectAtLeast(3 * count),
	})

	gateway, metadata, storage = f.scrape("gateway"), f.scrape("metadata"), f.scrape("storage")
	for range 3 {
		f.sendToKeys(http.StatusOK, http.MethodGet, count)
	}
	f.requireIncrease("gateway", gateway, bounds{formatRequestSeries("GetObject", 200): expectExactly(3 * count), "tenure_s3_sent_bytes_total": expectExactly(3 * totalBytes)})
	missCount := int(f.scrape("gateway")["tenure_gateway_cache_misses_total"] - gateway["tenure_gateway_cache_misses_total"])
	require.Contains(t, []int{count, 2 * count}, missCount, "the cache admits a body at its first or its second read")
	f.requireIncrease("gateway", gateway, bounds{"tenure_gateway_cache_hits_total": expectExactly(3*count - missCount)})
	f.requireIncrease("storage", storage, bounds{"tenure_storage_read_bytes_total": expectBetween(missCount*bodyBytes, 4*missCount*bodyBytes)})
	f.requireIncrease("metadata", metadata, bounds{"tenure_metadata_reads_total": expectExactly(3 * count)})

	f.sendToKeys(http.StatusPreconditionFailed, http.MethodPut, 10)
	for range 3 {
		f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "retried", IfAbsent: true, ID: "one-request"})
	}
	f.requireIncrease("gateway", gateway, bounds{formatRequestSeries("PutObject", 412): expectExactly(10)})
	f.requireIncrease("metadata", metadata, bounds{
		"tenure_metadata_writes_total": expectExactly(13), "tenure_metadata_refused_writes_total": expectExactly(10), "tenure_metadata_replayed_outcomes_total": expectExactly(2),
	})

	backend = f.scrape("backend")
	for range count {
		f.send(http.StatusOK, s3client.Request{Method: http.MethodHead}) // Each HeadBucket lists the newest map.
	}
	f.requireIncrease("backend", backend, bounds{"tenure_backend_lists_total": expectAtLeast(2 * count)})
}

func TestMetricsDescribeTheClusterAndItsConnections(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 2}).start()
	status := f.WaitForHealth()
	for _, node := range status.Nodes {
		f.requireValues(node.Name, bounds{
			"tenure_ready": expectExactly(1), "tenure_rpc_connections": expectAtLeast(2),
			"tenure_loops": expectAtLeast(1), "tenure_loop_turn_duration_seconds_count": expectAtLeast(1),
			fmt.Sprintf(`tenure_node_info{cluster="%s",node="%s",role="%s",version="%s"}`, status.ClusterID, node.Name, node.Role, node.Version): expectExactly(1),
		})
	}
	current := f.WaitForBalance()
	f.requireValues("metadata-1", bounds{
		"tenure_map_version": expectBetween(int(current.Version), int(current.Version)+100), "tenure_map_shards": expectExactly(shardCount),
		"tenure_metadata_shards": expectExactly(shardCount / 2), `tenure_map_volumes{state="open"}`: expectExactly(status.Volumes.OpenCount),
	})
	f.requireValues("metadata", bounds{"tenure_controller_leading": expectExactly(1), "tenure_controller_members": expectExactly(2)})
	f.requireValues("storage", bounds{"tenure_storage_volumes": expectExactly(2 * current.Volumes.CountVolumes())})

	metadata := f.scrape("metadata")
	for index := range 10 {
		_, err := f.RunCommand("public", "set", fmt.Sprint(bucketName, "/", index, "/"))
		require.NoError(t, err)
	}
	f.requireIncrease("metadata", metadata, bounds{"tenure_controller_maps_total": expectBetween(10, 50), "tenure_map_version": expectBetween(2*10, 2*50)})

	gateway, process := f.scrape("gateway"), f.FindProcess("gateway-1")
	for range 5 {
		connection, err := net.Dial("tcp", process.S3Address)
		require.NoError(t, err)
		defer connection.Close()
	}
	f.requireIncrease("gateway", gateway, bounds{"tenure_s3_connections": expectExactly(5)})

	f.Config.Cluster.Secret += "-other"
	path := t.TempDir() + "/tenure.toml"
	require.NoError(t, f.Config.Save(path))
	_, err := f.RunCommand("status", "--config", path)
	require.Error(t, err)
	f.requireIncrease("gateway", gateway, bounds{"tenure_rpc_rejected_handshakes_total": expectAtLeast(1)})
}

func TestReportsOfAGatewayThatWaitsForItsOwner(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	owner, gateway := f.FindProcess("metadata-1"), f.scrape("gateway")
	f.pause(owner.Name)
	countStatuses := f.startRequests(7, s3client.Request{Method: http.MethodHead, Key: "absent"})
	f.requireValues("gateway", bounds{"tenure_s3_requests_in_flight": expectExactly(7), "tenure_gateway_held_requests": expectExactly(7)})
	f.requireIncrease("gateway", gateway, bounds{`tenure_rpc_failed_calls_total{cause="timeout"}`: expectAtLeast(1), "tenure_gateway_owner_retries_total": expectExactly(0)})

	// Each DeleteObjects reserves memory for its keys, so these exceed the gateway's budget.
	const deletionCount = 120
	document := "<Delete>" + strings.Repeat("<Object><Key>absent</Key></Object>", 1000) + "</Delete>"
	countDeletions := f.startRequests(deletionCount, s3client.Request{Method: http.MethodPost, Query: url.Values{"delete": {""}}, Body: []byte(document)})
	const ownRefusalSeries = `tenure_gateway_refusals_total{bottleneck="gateway"}`
	f.requireIncrease("gateway", gateway, bounds{
		"tenure_s3_rejected_requests_total": expectAtLeast(20), ownRefusalSeries: expectAtLeast(20), "tenure_s3_server_errors_total": expectExactly(0),
	})
	require.Contains(t, f.waitForProblem(admin.KindOverloaded).FormatProblems(), fmt.Sprintf("access key %q", f.Config.S3.AccessKey))

	// The other requests are held until their timeout.
	require.Equal(t, map[int]int{http.StatusServiceUnavailable: 7}, countStatuses())
	require.Equal(t, map[int]int{http.StatusServiceUnavailable: deletionCount}, countDeletions())
	rejectedCount := int(f.scrape("gateway")["tenure_s3_rejected_requests_total"])
	f.requireIncrease("gateway", gateway, bounds{
		ownRefusalSeries: expectExactly(rejectedCount), "tenure_s3_server_errors_total": expectExactly(7 + deletionCount - rejectedCount),
		formatRequestSeries("DeleteObjects", 503): expectExactly(deletionCount), "tenure_s3_requests_in_flight": expectExactly(0), "tenure_gateway_held_requests": expectExactly(0),
	})
	require.Contains(t, f.waitForProblem(admin.KindServerErrors).FormatProblems(), "most of them DeleteObjects")

	countStatuses = f.startRequests(7, s3client.Request{Method: http.MethodHead, Key: "absent"})
	f.requireValues("gateway", bounds{"tenure_gateway_held_requests": expectExactly(7)})
	owner.Resume()
	require.Equal(t, map[int]int{http.StatusNotFound: 7}, countStatuses())
}

func TestMetricsOfARequestThatIsSentToASuccessor(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	owner, gateway := f.FindProcess("metadata-1"), f.scrape("gateway")
	f.pause(owner.Name)
	countStatuses := f.startRequests(1, s3client.Request{Method: http.MethodHead, Key: "absent"})
	f.requireValues("gateway", bounds{"tenure_gateway_held_requests": expectExactly(1)})
	owner.Kill()
	require.NoError(t, owner.Start())
	require.Equal(t, map[int]int{http.StatusNotFound: 1}, countStatuses())
	f.requireIncrease("gateway", gateway, bounds{"tenure_gateway_owner_retries_total": expectAtLeast(1)})
}

func TestReportsOfAnOwnerThatWaitsForTheBackend(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	current, metadata := f.WaitForBalance(), f.scrape("metadata")
	for _, name := range []string{"backend-1", "backend-2"} {
		f.pause(name)
	}
	// A gateway admits too few listings to fill the owner's queue.
	request := &metadatarpc.Request{Bucket: current.Buckets[0].ID, Shards: []clustermap.ShardID{0}, List: &metadatarpc.List{Limit: 1, KeyLimit: 1}}
	// The listings of one bucket get a third of the queue's memory, at 136 KiB each.
	limit := int(metadataserver.GetDefaultOptions().QueueBytes / 3 / (137 << 10))
	for range limit + limit/4 {
		metadatarpc.Execute.Send(f.GetAdminClient().Endpoint, current.Members[0].GetPeer(), time.Minute, request, func(*metadatarpc.Reply, error) {})
	}
	f.requireIncrease("metadata", metadata, bounds{"tenure_metadata_waiting_requests": expectBetween(limit, limit+limit/4), "tenure_metadata_overloaded_requests_total": expectBetween(1, limit/2)})

	status := f.waitForProblem(admin.KindBackendUnavailable, "backend-1", "backend-2")
	require.Equal(t, []string{"backend-1", "backend-2"}, status.ListProblems(admin.CategoryCause)[0].Nodes)
	require.False(t, status.FindNode("backend-3").SafeToStop)
	f.requireValues("gateway", bounds{"tenure_backend_client_failures_total": expectAtLeast(1), "tenure_ready": expectExactly(0)})
	for _, name := range []string{"backend-1", "backend-2"} {
		f.FindProcess(name).Resume()
	}
	f.requireValues("metadata", bounds{"tenure_metadata_waiting_requests": expectExactly(0)})
}

func TestMetricsOfASlowBackendServer(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	const series = "tenure_backend_client_hedges_total"
	baseline, servers, attemptCount := f.scrape("gateway")[series], f.GetProcesses(config.RoleBackend), 0
	// A read starts at two of the three replicas, so only a pause of one of those causes a hedge.
	f.WaitUntil("a read is repeated on another replica", func() bool {
		attemptCount++
		paused := servers[attemptCount%len(servers)]
		f.pause(paused.Name)
		defer paused.Resume()
		f.send(http.StatusOK, s3client.Request{Method: http.MethodHead})
		return f.scrape("gateway")[series] > baseline
	})
}

func TestReportsOfATakeover(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 2}).start()
	f.sendToKeys(http.StatusOK, http.MethodPut, 60)
	paused, survivor := f.FindController(), f.FindProcess("metadata-1")
	if paused == survivor {
		survivor = f.FindProcess("metadata-2")
	}
	before, pausedBefore := f.scrape(survivor.Name), f.scrape(paused.Name)
	f.pause(paused.Name)
	f.requireIncrease(survivor.Name, before, bounds{
		"tenure_controller_elections_total": expectExactly(1), "tenure_controller_seals_total": expectExactly(1), "tenure_controller_leading": expectExactly(1),
		"tenure_controller_members": expectExactly(1), "tenure_metadata_shards": expectExactly(shardCount / 2), "tenure_controller_unavailable_shards": expectExactly(0),
	})
	takeover := f.waitForProblem(admin.KindNodeUnreachable, paused.Name).Takeovers[0]
	require.Equal(t, fmt.Sprintf("3 shards of %s went to %s", paused.Name, survivor.Name), takeover.FormatSummary())
	paused.Resume()
	f.requireIncrease(paused.Name, pausedBefore, bounds{"tenure_metadata_fenced_total": expectExactly(1), "tenure_controller_leading": expectExactly(-1)})

	// A release flushes each shard to a sorted run, after which the backend deletes the log.
	f.WaitForBalance()
	f.requireValues(paused.Name, bounds{"tenure_metadata_index_runs": expectBetween(shardCount/2, shardCount), "tenure_metadata_index_bytes": expectBetween(10*50, 60*1000)})
	f.requireValues("metadata", bounds{"tenure_metadata_index_entries": expectBetween(60, 60+maxShardEntryCount)})
	f.requireValues("backend", bounds{"tenure_backend_tombstones": expectAtLeast(1)})
}

func TestReportsOfALinkBetweenRunningNodes(t *testing.T) {
	f := createFixture(t, localcluster.Options{Gateways: 3, Configure: func(settings *config.Config) {
		for _, name := range []string{"metadata-2", "backend-2"} {
			moveListener(settings, name)
		}
	}})
	ownerProxy, backendProxy := f.startProxy("metadata-2"), f.startProxy("backend-2")
	f.start()
	gateway, relays := f.scrape("gateway-1"), f.scrape(allNodes)
	ownerProxy.blockCaller(f.FindProcess("gateway-1").Address)
	f.sendToKeys(http.StatusOK, http.MethodPut, 30)
	f.requireIncrease(allNodes, relays, bounds{"tenure_metadata_relayed_requests_total": expectBetween(1, 2*30)})
	f.requireIncrease("gateway-1", gateway, bounds{`tenure_rpc_failed_calls_total{cause="disconnected"}`: expectAtLeast(1), "tenure_rpc_dials_total": expectAtLeast(1)})
	require.ElementsMatch(t, []string{"gateway-1", "metadata-2"}, f.waitForProblem(admin.KindLinkDown).FindProblem(admin.KindLinkDown).Nodes)
	ownerProxy.blockCaller("")
	f.WaitForHealth()

	backendProxy.blockCaller(f.FindProcess("metadata-1").Address)
	f.waitForProblem(admin.KindLinkDown, "metadata-1", "backend-2")
	_, err := f.RunCommand("status", "--safe-to-stop", "backend-1")
	require.ErrorContains(t, err, "metadata-1 cannot reach backend-2")
}
