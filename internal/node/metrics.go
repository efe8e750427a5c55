package node

import (
	"strconv"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller"
	"tenure/internal/metadata/collector"
	"tenure/internal/node/admin"
	"tenure/internal/node/telemetry"
)

// docs/monitoring.md lists these metrics, and deploy/monitoring uses them. A test checks both.

func (p *process) collectCommonMetrics(sample *telemetry.Sample) {
	sample.AddGauge("node_info", "Identity of the node.", 1, "cluster", p.settings.Cluster.ID, "node", p.self.Name, "role", string(p.self.Role), "version", p.arguments.Version)
	p.collectCallTimings(sample)
	transport := p.Transport.GetStatistics()
	sample.AddGauge("rpc_connections", "Open connections to and from other nodes and administration commands.", float64(transport.OpenConnections))
	sample.AddCounter("rpc_sent_frames_total", "Requests and replies sent to other nodes.", float64(transport.FramesSent))
	sample.AddCounter("rpc_sent_bytes_total", "Bytes sent to other nodes.", float64(transport.BytesSent))
	sample.AddCounter("rpc_writes_total", "Batches of frames written to sockets.", float64(transport.Writes))
	sample.AddCounter("rpc_dials_total", "Attempts to connect to other nodes.", float64(transport.Dials))
	sample.AddCounter("rpc_rejected_handshakes_total", "Connections that failed because of a secret, certificate or version.", float64(transport.RejectedHandshakes))
	sample.AddCounter("metadata_relayed_requests_total", "Calls passed on for a node that cannot reach their destination.", float64(p.Transport.GetRelayedCount()))
	const failedCallsHelp = "Calls that the transport failed, by cause."
	sample.AddCounter("rpc_failed_calls_total", failedCallsHelp, float64(transport.TimedOutCalls), "cause", "timeout")
	sample.AddCounter("rpc_failed_calls_total", failedCallsHelp, float64(transport.OverloadedCalls), "cause", "overloaded")
	sample.AddCounter("rpc_failed_calls_total", failedCallsHelp, float64(transport.DisconnectedCalls), "cause", "disconnected")
}

func (p *process) collectFollowerMetrics(sample *telemetry.Sample, watcher *mapstore.Watcher) {
	sample.AddGauge("map_version", "Version of the newest cluster map that the node knows.", float64(watcher.GetStatistics().MapVersion))
	client := p.BackendClient.GetStatistics()
	sample.AddCounter("backend_client_hedges_total", "Backend reads that were repeated on another replica.", float64(client.HedgeCount))
	sample.AddCounter("backend_client_failures_total", "Backend calls that reached no quorum.", float64(client.FailedCallCount))
}

func (g *gatewayService) collectMetrics(sample *telemetry.Sample) {
	g.collectFollowerMetrics(sample, g.Watcher)
	front := g.server.GetStatistics()
	var serverErrorCount uint64
	for _, operation := range front.Operations {
		serverErrorCount += operation.ServerErrorCount
		for status, count := range operation.StatusCounts {
			sample.AddCounter("s3_requests_total", "Answered S3 requests, by operation and HTTP status.", float64(count), "operation", operation.Name, "status", strconv.Itoa(status))
		}
		sample.AddHistogram("s3_request_duration_seconds", "Time until the response headers are ready, by operation.", front.LatencyBounds, operation.LatencyCounts, operation.LatencySum, "operation", operation.Name)
	}
	for reason, count := range front.RefusalCounts {
		sample.AddCounter("s3_refusals_total", "Refused S3 requests, by reason: overload, quota, storage_full, write_rule or access_denied.", float64(count), "reason", reason.String())
	}
	sample.AddCounter("s3_server_errors_total", "Responses with a 5xx status, except refusals and 501.", float64(serverErrorCount))
	sample.AddGauge("s3_connections", "Open client connections.", float64(front.OpenConnections))
	sample.AddGauge("s3_requests_in_flight", "S3 requests in progress.", float64(front.RequestsInFlight))
	sample.AddCounter("s3_rejected_requests_total", "S3 requests refused by admission control.", float64(front.RejectedRequests))
	sample.AddCounter("s3_received_bytes_total", "Bytes of object content received from clients.", float64(front.ReceivedBytes))
	sample.AddCounter("s3_sent_bytes_total", "Bytes of object content sent to clients.", float64(front.SentBytes))

	sample.AddGauge("s3_certificate_expiry_timestamp_seconds", "Unix time at which the HTTPS certificate expires, or +Inf without one.", g.getCertificateExpiry())
	g.collectAccessLogMetrics(sample)

	routing := g.Store.GetStatistics()
	collectRefusalMetrics(sample, routing)
	collectPutTiming(sample, g.Store.GetPutTiming())
	collectLookupMetrics(sample, g.Watcher.GetMap(), g.Store.GetLookupCounts())
	sample.AddGauge("gateway_stall_seconds", "Longest time for which requests have waited for other servers without progress, in the last 10 s.", g.traffic.findLongestStall().Duration.Seconds())
	sample.AddGauge("gateway_held_requests", "Requests that are being repeated because no owner has served them yet.", float64(routing.HeldRequests))
	sample.AddCounter("gateway_owner_retries_total", "Requests sent to an owner again.", float64(routing.RetryCount))
	data := g.Data.GetStatistics()
	sample.AddCounter("gateway_bodies_total", "Bodies written to storage servers.", float64(data.WriteCount))
	sample.AddCounter("gateway_appends_total", "Batches of bodies sent to the replicas of a volume.", float64(data.AppendCount))
	sample.AddCounter("gateway_append_retries_total", "Batches written again to another volume.", float64(data.AppendRetryCount))
	sample.AddCounter("gateway_read_retries_total", "Reads repeated on another copy.", float64(data.ReadRetryCount))
	sample.AddCounter("gateway_cache_hits_total", "Reads served from the body cache.", float64(data.CacheHitCount))
	sample.AddCounter("gateway_cache_misses_total", "Cacheable reads that went to a storage server.", float64(data.CacheMissCount))
	sample.AddGauge("gateway_avoided_storage_servers", "Storage servers that the gateway routes around.", float64(data.AvoidedServers))
}

func (m *metadataService) collectMetrics(sample *telemetry.Sample) {
	m.collectFollowerMetrics(sample, m.Watcher)
	owner := m.Server.GetStatistics()
	sample.AddGauge("metadata_shards", "Shards that the server serves.", float64(owner.ServingShards))
	sample.AddGauge("metadata_waiting_requests", "Requests that wait for a commit or a fence check.", float64(owner.WaitingRequests))
	sample.AddGauge("metadata_commit_latency_seconds", "Recent mean time of a log put plus a fence get.", owner.CommitLatency.Seconds())
	sample.AddCounter("metadata_writes_total", "Writes received as an owner, including refused ones, retries and relocations.", float64(owner.WriteCount))
	sample.AddCounter("metadata_reads_total", "Reads of one key received as an owner.", float64(owner.ReadCount))
	sample.AddCounter("metadata_refused_writes_total", "Writes refused by a precondition or a rule.", float64(owner.RefusedCount))
	sample.AddCounter("metadata_overloaded_requests_total", "Requests sent back to a gateway because the owner's queues were full.", float64(owner.OverloadCount))
	sample.AddCounter("metadata_patches_total", "Patches applied.", float64(owner.PatchCount))
	sample.AddCounter("metadata_patch_groups_total", "Bodies stored for patches; each holds all the patches that waited for its key.", float64(owner.PatchGroupCount))
	sample.AddCounter("metadata_replayed_outcomes_total", "Retries answered with their original outcome.", float64(owner.ReplayedCount))
	sample.AddCounter("metadata_fenced_total", "Times that the server was fenced and joined again.", float64(owner.FenceCount))
	sample.AddCounter("metadata_unprotected_answers_total", "Answers of the current incarnation, and seals and changes, that too few witnesses had recorded.",
		float64(owner.UnprotectedCount))
	sample.AddCounter("metadata_witness_rounds_total",
		"Rounds of the cluster witnesses for the current incarnation. Many per second mean that its log copies fail or are late.",
		float64(owner.WitnessRoundCount))
	sample.AddCounter("metadata_log_batches_total", "Batches in the current incarnation's log.", float64(owner.BatchCount))
	sample.AddCounter("metadata_log_bytes_total", "Bytes in the current incarnation's log.", float64(owner.LogBytes))
	sample.AddGauge("metadata_unflushed_bytes", "Log bytes that a takeover would replay.", float64(owner.UnflushedBytes))
	sample.AddGauge("metadata_index_entries", "Index entries of the served shards, including old versions, outcomes and writers.", float64(owner.IndexEntries))
	sample.AddGauge("metadata_index_runs", "Sorted runs of the served shards.", float64(owner.IndexRuns))
	sample.AddGauge("metadata_index_bytes", "Size of the served shards' sorted runs.", float64(owner.IndexBytes))

	collection := m.Collector.GetStatistics()
	sample.AddCounter("collector_relocated_bytes_total", "Live bytes copied out of condemned volumes.", float64(collection.RelocatedBytes))
	sample.AddCounter("collector_relocated_pieces_total", "Live pieces copied out of condemned volumes.", float64(collection.RelocatedCount))
	sample.AddCounter("collector_refreshed_bytes_total", "Bytes of cached objects that were copied forward after a hit.", float64(collection.RefreshedBytes))
	sample.AddCounter("collector_dropped_hits_total", "Hits whose object was not refreshed in time.", float64(collection.DroppedHitCount))
	sample.AddCounter("collector_scanned_entries_total", "Index entries that the collector's scans have read.", float64(collection.ScannedEntryCount))
	sample.AddCounter("collector_expired_total", "Entries that were removed one by one, such as aborted uploads.", float64(collection.ExpiredCount))
	sample.AddCounter("collector_removed_volumes_total", "Volumes whose space was reclaimed.", float64(collection.RemovedVolumeCount))
	sample.AddCounter("collector_failures_total", "Scans, relocations and expirations that failed and will be repeated.", float64(collection.FailureCount))
	sample.AddGauge("collector_stored_bytes", "Size of one copy of all volumes. Only the planner reports it.", float64(collection.StoredBytes))
	sample.AddGauge("collector_live_bytes", "Referenced part of the stored bytes. Only the planner reports it.", float64(collection.LiveBytes))
	sample.AddGauge("collector_removal_lag_seconds",
		"Longest wait of a condemned volume, or for the overdue counts of a shard, under all controllers. Only the planner reports it.",
		collection.RemovalLag.Seconds())
	collectBucketMetrics(sample, m.Collector.GetUsage())
	m.collectBackupMetrics(sample)
	if current := m.Watcher.GetMap(); current != nil {
		collectMapMetrics(sample, current)
	}
	statistics := m.Controller.GetStatistics()
	collectControllerMetrics(sample, statistics)
	if layout, _ := m.BackendClient.GetDirectory().GetPlacement(); statistics.Planning {
		for _, limit := range admin.ListLimits(statistics.Limits, layout) {
			sample.AddGauge("limit_used", "Use of each limit of the cluster. Only the planner reports it.", float64(limit.Used), "limit", limit.Name)
			sample.AddGauge("limit_maximum", "Value at which the limit is reached.", float64(limit.Maximum), "limit", limit.Name)
		}
	}
}

// collectBucketMetrics adds nothing except on the planner, for an authenticated scrape, while every shard is counted.
func collectBucketMetrics(sample *telemetry.Sample, usage *collector.Usage) {
	if !sample.IsAuthenticated || !usage.IsComplete {
		return
	}
	for _, bucket := range usage.Buckets {
		sample.AddGauge("bucket_objects", "Objects in the bucket. Only the planner reports the metrics of buckets.",
			float64(bucket.ObjectCount), "bucket", bucket.Name)
		sample.AddGauge("bucket_bytes", "Size of the bucket's objects.", float64(bucket.ObjectBytes), "bucket", bucket.Name)
		sample.AddGauge("bucket_upload_bytes", "Size of the parts of the bucket's unfinished uploads.", float64(bucket.UploadBytes), "bucket", bucket.Name)
		sample.AddGauge("bucket_cache_size_bytes", "Size above which the bucket's objects are evicted, or 0.", float64(bucket.Limits.CacheBytes), "bucket", bucket.Name)
		sample.AddGauge("bucket_quota_bytes", "Size above which the bucket refuses writes, or 0.", float64(bucket.Limits.QuotaBytes), "bucket", bucket.Name)
		sample.AddCounter("bucket_evicted_objects_total", "Objects that the cache size has removed since the bucket was created.", float64(bucket.EvictedCount), "bucket", bucket.Name)
		sample.AddCounter("bucket_evicted_bytes_total", "Size of the objects that the cache size has removed.", float64(bucket.EvictedBytes), "bucket", bucket.Name)
		sample.AddGauge("bucket_retention_age_seconds", "Age of the bucket's oldest object that will expire or be evicted.", bucket.RetentionAge.Seconds(), "bucket", bucket.Name)
	}
}

func collectMapMetrics(sample *telemetry.Sample, current *clustermap.Map) {
	sample.AddGauge("map_shards", "Shards in the cluster.", float64(len(current.Shards)))
	for state, name := range [...]string{clustermap.VolumeOpen: "open", clustermap.VolumeSealed: "sealed", clustermap.VolumeCondemned: "condemned"} {
		sample.AddGauge("map_volumes", "Volumes in the cluster, by state.", float64(current.Volumes.CountVolumes(clustermap.VolumeState(state))), "state", name)
	}
}

func (s *storageService) collectMetrics(sample *telemetry.Sample) {
	s.collectFollowerMetrics(sample, s.Watcher)
	server := s.Server.GetStatistics()
	sample.AddGauge("storage_used_bytes", "Size of the server's volumes.", float64(server.UsedBytes))
	sample.AddGauge("storage_free_bytes", "Space that remains within the disk's reserve and the quota.", float64(server.FreeBytes))
	sample.AddGauge("storage_volumes", "Volumes with a copy on the server.", float64(server.Volumes))
	sample.AddGauge("storage_catching_up_volumes", "Volumes that are being compared with their other copies.", float64(server.CatchingUpVolumes))
	sample.AddGauge("storage_damaged_volumes", "Volumes with records that await repair.", float64(server.DamagedVolumes))
	sample.AddFlag("storage_disk_failed", "1 while the disk fails its probes or writes.", server.DiskFailed)
	sample.AddFlag("storage_witnessed_writes_lost", "1 until an operator acknowledges lost writes that this witness has recorded.", s.Witness.GetLoss() != nil)
	sample.AddGauge("storage_scrub_age_seconds", "Longest time for which a volume has not been verified.", server.ScrubAge.Seconds())
	sample.AddCounter("storage_appends_total", "Appended batches.", float64(server.AppendCount))
	sample.AddCounter("storage_appended_bytes_total", "Appended bytes.", float64(server.AppendBytes))
	sample.AddCounter("storage_syncs_total", "Syncs of extents.", float64(server.SyncCount))
	sample.AddCounter("storage_read_bytes_total", "Bytes read for other nodes.", float64(server.ReadBytes))
	sample.AddCounter("storage_overloaded_requests_total", "Requests refused because a disk queue was full.", float64(server.OverloadCount))
	sample.AddCounter("storage_disk_errors_total", "Failed disk operations.", float64(server.DiskErrorCount))
	sample.AddCounter("storage_transferred_bytes_total", "Bytes received for repair, drain and catch-up.", float64(server.TransferredBytes))
	sample.AddCounter("storage_scrubbed_bytes_total", "Bytes verified by the scrub.", float64(server.ScrubbedBytes))
	sample.AddCounter("storage_repaired_records_total", "Records restored from another copy.", float64(server.RepairedRecordCount))
	sample.AddCounter("storage_lost_records_total", "Records found invalid in every copy.", float64(server.LostRecordCount))
}

func (b *backendService) collectMetrics(sample *telemetry.Sample) {
	status, server := b.server.GetStatus(), b.server.GetStatistics()
	sample.AddGauge("backend_used_bytes", "Disk space of the server's databases.", float64(status.DiskUsedBytes))
	sample.AddGauge("backend_free_bytes", "Free space on the server's disk, within its quota.", float64(status.DiskAvailableBytes))
	sample.AddFlag("backend_space_low", "Whether the server has only its reserve of disk space left.", status.IsSpaceLow)
	sample.AddFlag("backend_disk_failed", "Whether a read failed recently, or a write does not complete.", status.DiskError != "")
	sample.AddGauge("backend_slots", "Slots whose keys the server holds, moving ones included.", float64(status.SlotCount))
	sample.AddGauge("backend_excluded_peers", "Peers that the server has excluded from quorums.", float64(len(status.ExcludedPeers)))
	sample.AddGauge("backend_keys", "Stored keys.", float64(status.KeyCount))
	sample.AddGauge("backend_tombstones", "Stored tombstones.", float64(status.TombstoneCount))
	sample.AddGauge("backend_corrupt_keys", "Keys that failed a read and await repair.", float64(status.CorruptKeyCount))
	sample.AddGauge("backend_catching_up_groups", "Groups of keys for which the server does not count toward quorums yet.", float64(status.GroupCount-status.CaughtUpGroupCount))
	sample.AddCounter("backend_fetched_bytes_total", "Bytes copied from peers.", float64(status.FetchedBytes))
	sample.AddCounter("backend_puts_total", "Received puts.", float64(server.PutCount))
	sample.AddCounter("backend_put_bytes_total", "Bytes of received puts.", float64(server.PutBytes))
	sample.AddCounter("backend_gets_total", "Received gets.", float64(server.GetCount))
	sample.AddCounter("backend_lists_total", "Received lists.", float64(server.ListCount))
	sample.AddCounter("backend_commits_total", "Synced batches of writes.", float64(server.CommitCount))
	sample.AddCounter("backend_refused_writes_total", "Writes refused because the disk or a queue was full.", float64(server.RefusedWriteCount))
}

// collectControllerMetrics adds gauges that are 0 except on the controller or the planner, so queries take their maximum.
func collectControllerMetrics(sample *telemetry.Sample, statistics controller.Statistics) {
	sample.AddFlag("controller_leading", "Whether the server is the controller.", statistics.Leading)
	sample.AddCounter("controller_elections_total", "Elections that the server won.", float64(statistics.ElectionCount))
	sample.AddCounter("controller_maps_total", "Maps that the server committed.", float64(statistics.CommitCount))
	sample.AddCounter("controller_seals_total", "Incarnations that the server sealed.", float64(statistics.SealCount))
	sample.AddCounter("controller_moved_copies_total", "Copies of volumes moved by repair or drain.", float64(statistics.ReplicaMoveCount))
	sample.AddGauge("controller_members", "Metadata servers in the map.", float64(statistics.MemberCount))
	sample.AddGauge("controller_unavailable_shards", "Shards that are moving or have no owner.", float64(statistics.UnavailableShardCount))
	sample.AddGauge("controller_hot_shards", "Shards that count for several in placement, because of their request rate.", float64(statistics.HotShardCount))
	for index, status := range statistics.Members {
		if index > 0 && status.Member.Name == statistics.Members[index-1].Member.Name {
			continue // A restarted server has two incarnations until the older one is sealed.
		}
		sample.AddFlag("controller_slow_owner", "Whether the metadata server gets no shards because it is slow.", status.Member.Slow, "owner", status.Member.Name)
		sample.AddGauge("controller_late_ping_ratio", "Share of the gateways' recent pings that the metadata server answered late.", status.LatePingRatio, "owner", status.Member.Name)
	}
	sample.AddGauge("controller_down_storage_servers", "Storage servers that do not answer.", float64(statistics.DownStorageServerCount))
	sample.AddGauge("controller_degraded_volumes", "Volumes with some, but not all, copies complete and reachable.", float64(statistics.DegradedVolumeCount))
	sample.AddGauge("controller_lost_volumes", "Volumes that may have lost objects with a server that was declared lost.", float64(statistics.LostVolumeCount))
	sample.AddGauge("controller_unavailable_volumes", "Volumes with no complete, reachable copy.", float64(statistics.UnavailableVolumeCount))
	sample.AddGauge("controller_pending_copies", "Volumes that repair or drain has yet to copy.", float64(statistics.PendingCopyCount))
}
