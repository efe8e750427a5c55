# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed.
A file describes the code of its time. [bugs/](bugs) has one file for each bug, named by its number. The title of an [open one](../docs/known-issues.md) says so.

## Commit and ownership

- [Fencing an owner with only put, get, delete and list](fencing.md)
- [Two serial syncs: copies of log batches, or groups of witnesses](log-copies.md)
- [A takeover on a saturated cluster](takeover.md)
- [Failure detection](failure-detection.md)
- [One table of liveness, and a controller that is chosen by its reach](liveness.md)
- [Sealing before the lease expires](early-seals.md)
- [A takeover over slow links](takeover-round-trips.md)
- [Slow owners, hot shards and the pause of a handoff](slow-owners.md)
- [Owners on starved hosts, and the maps of their moves](starved-hosts.md)
- [Peer health, resends and the relay](peer-health.md)
- [Distributing the cluster map](map-distribution.md)
- [Liveness in a cluster of 1,000 processes](large-clusters.md)
- [The control plane on 1,000 machines](thousand-machines.md)
- [Administrative changes](administrative-changes.md)
- [The takeover after an election in a large cluster](takeover-after-election.md)
- [A change of the map costs only what changed](map-changes.md)
- [A controller that only controls](planner.md)

## Backend

- [Backend replication](backend-replication.md)
- [Backend membership: exclusion, replacement and growth](backend-membership.md)
- [Backend storage and its cost](backend-storage.md)
- [Value logs in place of Pebble](value-logs.md)
- [The backend under overload](backend-flow.md)
- [Backend slots move from where they are](incremental-backend-placement.md)

## Identity, restores and losses

- [Names, disks and creations](identity.md)
- [Nodes without a table, secrets in files, and a read-only status](joined-nodes.md)
- [Lost data](lost-data.md)
- [A restore is a new cluster](explicit-restore.md)
- [An online backup ships entries, not volumes and logs](online-backup.md)
- [A round of the backup ships in small steps](backup-pacing.md)
- [Restores from an archive](archive-restores.md)
- [Recovery is a command on stopped disks](explicit-recovery.md)
- [One verdict on the evidence of a rollback](rollback-evidence.md)
- [Unprotected answers: a reserve witness](unprotected-answers.md)

## Index and listings

- [Index layout: sorted runs or a row per object](index-layout.md)
- [Listings beside deleted keys, and of common prefixes](listings.md)
- [Reaching 200 million objects](scale.md)
- [An owner and a backend server at 30 billion objects](full-servers.md)
- [Where the time goes](where-the-time-goes.md)
- [A cache that is larger than its disks](full-cache-disks.md)

## Storage

- [Packing bodies into appends](extent-batching.md)
- [A congested gateway sends each batch once](forwarded-appends.md)
- [Syncing extents](extent-syncing.md)
- [Placing volumes](volume-placement.md)
- [Repair when the surviving copy is imperfect](repair.md)
- [Disk I/O from an event loop](disk-io.md)
- [Finding dead bytes: counters or scans](space-collection.md)
- [A full store](full-store.md)
- [Removing objects as fast as they arrive](retention.md)
- [Remembering the hits of a cache](cache-hits.md)
- [Replicas as lists](replica-lists.md)
- [Three copies for each bucket](three-copies.md)
- [Repair at the rate of all servers](repair-rate.md)
- [One attempt runner for appends and reads](attempt-runner.md)
- [Volume sizes](volume-sizes.md)

## Requests

- [ETags that never revive a stale If-Match, and still are MD5s](etags.md)
- [An identical PUT under `create-only`](identical-puts.md)
- [Many writers of one key with If-Match](contended-replaces.md)
- [A hot manifest: syncs in series or overlapped](hot-manifests.md)
- [Patches that the owner applies](patches.md)
- [Retries after a bucket is deleted and created again](outcomes-of-deleted-buckets.md)
- [Revoking a key or a public prefix](revocation.md)
- [Credentials for each CI job](job-credentials.md)
- [Verifying that a key names its bytes](verified-content.md)
- [Bazel's cache](bazel-cache.md)
- [Basic authentication and anonymous reads](plain-http-clients.md)
- [Naming the writer of each version in four bytes](writer-ids.md)
- [Limits of decoders](decoding-limits.md)
- [A protocol-neutral API in the gateway](gateway-api.md)
- [Pipelined replaces of one key](pipelined-replaces.md)

## Speed of small requests

- [The gateway's CPU time for a small request](small-requests.md)
- [Small requests advance with their batches](batched-requests.md)
- [The HTTP server](http-server.md)
- [Event loops in the gateway](event-loops.md)
- [Run to completion in every role](run-to-completion.md)
- [Owners that use their cores](owner-loops.md)
- [Placing a machine's nodes on its cores](core-placement.md)
- [Pacing: batches at low and high load](pacing.md)
- [The tail of create latency](tail-latency.md)
- [Hedges on machines that stall, and the segments of clients](stalled-machines.md)
- [The tail at 10 million objects](tail-at-ten-million.md)
- [Where the time goes on four cores](time-on-four-cores.md)
- [The disk's slow state, and the owners' cores](disk-bursts-and-owner-cores.md)
- [What delays requests in a full cache](refresh-bursts.md)
- [A full cache's first refreshes on 840 servers](refreshes-on-840-servers.md)
- [The transport between nodes](transport.md)
- [The cost of TLS between nodes](node-tls.md)
- [Hashing several bodies at once](body-hashing.md)
- [A cache of bodies in the gateway](body-cache.md)
- [Small costs in the gateway](gateway-small-costs.md)
- [Pacing batches by their queueing delay](batch-pacing.md)
- [The latency of a light load](light-load.md)
- [The owner's cost for each request and for each commit](owner-batches.md)
- [Reads share the fence get of a batch](shared-fence-gets.md)
- [What an idle process spends](idle-cost.md)
- [The cost of a create in a wide cluster](wide-clusters.md)
- [Each role's memory beside `684e2d1`](memory-by-role.md)

## Overload

- [One flow control](flow-control.md)
- [An owner under overload](owner-overload.md)
- [Memory for slow uploads](slow-uploads.md)
- [Idle connections, and how connections end](idle-connections.md)
- [The first seconds of an overload](overload-onset.md)
- [A gateway whose CPU is the limit](gateway-overload.md)

## Operation

- [A status that names the problem](status.md)
- [The access log](access-log.md)

## Tests and measurements

- [Simulation: design and the bugs that it found](simulation.md)
- [Races in the tests of real processes](races-in-tests.md)
- [Closing the gaps in the proofs](proofs.md)
- [An independent audit of the promises](audit.md)
- [The load generator](load-generator.md)
- [The baseline](baseline.md)
- [The cost of each S3 operation](operation-timings.md)
- [The figures of `a7bf9d5` on one machine](figures-of-a7bf9d5.md)
- [The figures of the third and fourth releases on one machine](figures-of-220fb29e.md)
- [Figures of `a4729481` on one machine](figures-of-a4729481.md)
- [Figures of the sixth release on one machine](figures-of-dfb4f638.md)
- [The seventh release beside three earlier builds and the floor](seventh-release-comparisons.md)
- [What the eighth release's fixes cost in speed](cost-of-the-eighth-release.md)
- [The figures of runs on separate machines](figures-on-separate-machines.md)
- [Speed on separate machines](speed-on-separate-machines.md)
- [Tiers of tests, and lanes in CI](test-tiers.md)
- [A schema for each type, in place of one digest](schemas.md)
- [A cluster version that every frame carries](cluster-version.md), with a rehearsal, and the first upgrade from a real release
- [A compact form of objects and outcomes](compact-values.md)
- [Restarts that clients do not notice](graceful-restarts.md)
- [An independent check of client histories at format 7](history-check-format-7.md)
- [An independent check of batched requests, the planner, three copies and jobs](history-check-batches-and-planner.md)
- [An independent check of the online backup, rolling upgrades, joining nodes and Bazel's cache](history-check-backup-upgrade-and-bazel.md)
- [An independent check of client histories at format 9](history-check-format-9.md)
- [The final check of the seventh release](final-check.md)
