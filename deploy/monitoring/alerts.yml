# Prometheus alert rules. They expect one cluster, scraped as the job "tenure".
# Each runbook is a path in the repository and in the release archive.
groups:
  - name: tenure
    rules:
      - alert: TenureNodeDown
        expr: up{job="tenure"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurenodedown
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: TenureNodeNotReady
        expr: tenure_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurenodenotready
          summary: "{{ $labels.instance }} has not finished joining or catching up."
      - alert: TenureNoController
        expr: (max(tenure_controller_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurenocontroller
          summary: "No metadata server is the controller, so no failure is handled."
      - alert: TenureShardsUnavailable
        expr: sum(tenure_metadata_shards) < max(tenure_map_shards)
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenureshardsunavailable
          summary: "Only {{ $value }} shards are served."
      - alert: TenureRepeatedTakeovers
        expr: sum(increase(tenure_metadata_fenced_total[10m])) > 3
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurerepeatedtakeovers
          summary: "Running metadata servers keep losing their leases."
      - alert: TenureSlowOwner
        expr: max by (owner) (tenure_controller_slow_owner) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenureslowowner
          summary: "{{ $labels.owner }} answers more slowly than its peers, and gets no shards."
      - alert: TenureVolumesUnavailable
        expr: max(tenure_controller_unavailable_volumes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurevolumesunavailable
          summary: "{{ $value }} volumes have no complete, reachable copy."
      - alert: TenureVolumesLost
        expr: max(tenure_controller_lost_volumes) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurevolumeslost
          summary: "{{ $value }} volumes may hold objects that were lost with their disks."
      - alert: TenureVolumesDegraded
        expr: max(tenure_controller_degraded_volumes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurevolumesdegraded
          summary: "{{ $value }} volumes lack a complete, reachable copy."
      - alert: TenureNoWritableVolume
        expr: max(tenure_map_volumes{state="open"}) == 0 or sum(tenure_storage_free_bytes > bool 0) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurenowritablevolume
          summary: "No volume accepts writes."
      - alert: TenureRecordsLost
        expr: increase(tenure_storage_lost_records_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurerecordslost
          summary: "{{ $labels.instance }} found records that are invalid in every copy."
      - alert: TenureWritesLost
        expr: tenure_storage_witnessed_writes_lost == 1
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurewriteslost
          summary: "{{ $labels.instance }} has witnessed writes that the backend lacks."
      - alert: TenureDiskErrors
        expr: >-
          increase(tenure_storage_disk_errors_total[15m]) > 0
          or increase(tenure_storage_repaired_records_total[15m]) > 0
          or tenure_storage_disk_failed == 1
          or tenure_backend_corrupt_keys > 0
          or tenure_backend_disk_failed > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurediskerrors
          summary: "The disk of {{ $labels.instance }} fails operations or corrupts data."
      - alert: TenureScrubOverdue
        expr: tenure_storage_scrub_age_seconds > 2 * 86400 # Twice the default scrub_period.
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurescruboverdue
          summary: "{{ $labels.instance }} has not verified some of its data for {{ $value | humanizeDuration }}."
      - alert: TenureStorageSpaceLow
        expr: tenure_storage_free_bytes / (tenure_storage_free_bytes + tenure_storage_used_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurestoragespacelow
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
      - alert: TenureBackendSpaceLow
        expr: tenure_backend_free_bytes < tenure_backend_used_bytes / 2 + 2^31
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurebackendspacelow
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, and needs room for compactions."
      - alert: TenureLimitNear
        expr: max by (limit) (tenure_limit_used / tenure_limit_maximum) >= 0.8 < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurelimitnear
          summary: "The cluster uses {{ $value | humanizePercentage }} of its limit of {{ $labels.limit }}."
      - alert: TenureLimitReached
        expr: max by (limit) (tenure_limit_used / tenure_limit_maximum) >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurelimitreached
          summary: "The cluster has reached its limit of {{ $labels.limit }}."
      - alert: TenureCollectionFailing
        expr: increase(tenure_collector_failures_total[5m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurecollectionfailing
          summary: "{{ $labels.instance }} cannot reclaim space or expire objects."
      - alert: TenureRemovalBehind
        expr: max(tenure_collector_removal_lag_seconds) > 1800
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenureremovalbehind
          summary: "Space has waited {{ $value | humanizeDuration }} to be freed."
      - alert: TenureCacheOverSize
        expr: (tenure_bucket_bytes + tenure_bucket_upload_bytes) / (tenure_bucket_cache_size_bytes > 0) > 1.1
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurecacheoversize
          summary: "Cache {{ $labels.bucket }} holds {{ $value | humanizePercentage }} of its size."
      - alert: TenureQuotaNearlyFull
        expr: (tenure_bucket_bytes + tenure_bucket_upload_bytes) / (tenure_bucket_quota_bytes > 0) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurequotanearlyfull
          summary: "Bucket {{ $labels.bucket }} uses {{ $value | humanizePercentage }} of its quota."
      - alert: TenureOverloaded
        expr: sum by (bottleneck) (rate(tenure_gateway_refusals_total[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenureoverloaded
          summary: >-
            {{ $value | humanize }} requests/s are refused, and the {{ $labels.bottleneck }} role is the limit.
            {{ with query "topk(1, sum by (access_key, bucket) (tenure_gateway_tenant_refusals_per_second))" }}Most are from
            access key {{ . | first | label "access_key" }}, in bucket {{ . | first | label "bucket" }}.{{ end }}
      - alert: TenureRequestsRefused
        expr: >-
          sum by (reason) (rate(tenure_s3_refusals_total{reason=~"quota|storage_full"}[1m])) > 0
          or sum by (reason) (rate(tenure_s3_refusals_total{reason=~"write_rule|access_denied"}[1m])) > 0.1 * scalar(sum(rate(tenure_s3_requests_total[1m])))
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurerequestsrefused
          summary: "{{ $value | humanize }} requests/s are refused, for the reason {{ $labels.reason }}."
      - alert: TenureRequestsStalled
        expr: max(tenure_gateway_stall_seconds) >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenurerequestsstalled
          summary: "Requests keep waiting for up to {{ $value | humanizeDuration }} without progress."
      - alert: TenureServerErrors
        expr: sum(rate(tenure_s3_server_errors_total[5m])) / sum(rate(tenure_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/operations.md#tenureservererrors
          summary: "{{ $value | humanizePercentage }} of S3 requests fail."
      - alert: TenureHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(tenure_s3_request_duration_seconds_bucket{operation=~"PutObject|HeadObject"}[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurehighlatency
          summary: "The 99th percentile of PutObject and HeadObject is {{ $value | humanizeDuration }}."
      - alert: TenureCertificateExpiring
        expr: tenure_s3_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurecertificateexpiring
          summary: "The HTTPS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: TenureHandshakesRejected
        expr: rate(tenure_rpc_rejected_handshakes_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurehandshakesrejected
          summary: "{{ $labels.instance }} and a peer disagree on the secret, the certificates or the cluster version."
      - alert: TenureBackupLate
        expr: min(tenure_backup_age_seconds) > max(tenure_backup_max_age_seconds) or max(tenure_backup_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurebackuplate
          summary: "The backup is late, or fails to write or prune its archive."
      - alert: TenureBackupGap
        expr: time() - max(tenure_backup_gap_end_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenurebackupgap
          summary: "The backup has resumed after a time without restore points."
      - alert: TenureUpgradeUnfinished
        expr: max(tenure_max_cluster_version) > max(tenure_cluster_version > 0)
        for: 7d
        labels: {severity: warning}
        annotations:
          runbook: docs/operations.md#tenureupgradeunfinished
          summary: "An upgrade has been neither finalized nor undone for a week."
