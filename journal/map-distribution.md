# Distributing the cluster map

## Problem

At 24 TB the map lists 25,000 to 50,000 volumes, and several fill up every second. A thousand processes follow it. Its
snapshot is 1.8 MB at 50,000 volumes, so whole maps at 4 versions per second would be 7 GB/s out of one backend partition.
That arithmetic ruled out whole maps before anything was built.

## Options

1. **A whole map as the first proposal of each ballot, and deltas after it.** This is the obvious answer to gaps: an
   adopted proposal may never have been published, so a delta against it has no base that readers can find. It was
   dropped on paper, because every process would download the whole map exactly during a failover.
2. **Repeat the adopted deltas in the new ballot's first record.** Built. The record's base is then always a published
   map. A record grows by one delta for each consecutive election that commits at most one map. Snapshots are written in
   the background and are never on the path of a takeover.
3. **A persistent tree for volumes**, so that applying a delta does not copy the list. Not built. A sorted slice keeps
   lookups trivial, and the copy costs what the table shows. The controller instead spaces volume changes by 5 µs per
   volume (250 ms at 50,000), which caps the copy at about 1% of a core per process. Lists that a map does not change
   are shared, so ownership changes and cluster time never pay for volumes.

`go test ./internal/mapstore -bench VolumeChange -cpu 2`, one run on a 32-core EPYC that was shared with other jobs (load
average about 100), with an in-memory backend, 200 storage servers and one volume replaced:

| Volumes | Record | Snapshot | Commit | Read the delta | Decode the snapshot |
|---|---|---|---|---|---|
| 500 | 158 B | 43 kB | 0.05 ms | 0.02 ms | 0.2 ms |
| 5,000 | 158 B | 205 kB | 0.6 ms | 0.2 ms | 1.3 ms |
| 25,000 | 158 B | 923 kB | 2.9 ms | 1.0 ms | 5.7 ms |
| 50,000 | 158 B | 1.8 MB | 4.8 ms | 2.3 ms | 12.5 ms |
| 100,000 | 162 B | 3.7 MB | 10.7 ms | 4.0 ms | 23.7 ms |

## Load against cluster size

`go test ./internal/controller -bench ClusterSize -benchtime 1x` runs the production roles on virtual time over a model
backend: 10% metadata servers, 15% gateways, 75% storage servers, 256 shards. Rates are for the idle cluster. Recovery
is after a power loss of the controller and a tenth of the metadata servers. Virtual time ignores CPU, so the two times
show only that the protocol adds no rounds with size.

| Processes | Calls to and from the controller /s | Map calls /s | Lease lists /s | Node pairs that talk | Map | Formation | Recovery |
|---|---|---|---|---|---|---|---|
| 30 | 123 | 45 | 36 | 54 | 9 kB | 0.31 s | 2.03 s |
| 100 | 440 | 153 | 176 | 199 | 19 kB | 0.30 s | 2.05 s |
| 264 | 773 | 398 | 496 | 533 | 45 kB | 0.29 s | 2.13 s |
| 500 | 1,198 | 754 | 976 | 1,019 | 83 kB | 0.30 s | 2.14 s |
| 1,000 | 2,030 | 1,502 | 1,976 | 2,044 | 164 kB | 0.29 s | 2.07 s |

With real processes (40 gateways, 24 metadata, 200 storage and 6 backend servers on the same busy machine), the cluster
was ready in 2.2 s. Idle, it used 2.3 cores in all, of which the controller's process used 0.13. With 487
processes (70, 48, 360 and 9) it was ready in 2.8 s and used 5.1 cores, the controller 0.21. An idle metadata server costs
about 0.03 cores and a storage server or gateway 0.005; that has not been profiled.

## Outcomes of bucket operations

They live in the map, because the map is the only thing that a new controller inherits. The first version recorded every
refusal. But a client that sends CreateBucket at each start, on 2,000 runners, would fill the 49,000 entries at 12.6
requests per second, and each request would cost a map. Raising the limit only moves the problem, and not recording breaks
P4 if the bucket is deleted before the retry. So past a threshold the bucket is pinned: it cannot be deleted for a retry
window, which makes the unrecorded answer permanent. The price is a delayed DeleteBucket, and only after such a flood.

That price was too high: 5,000 runs of rclone within an hour made DeleteBucket answer 503 for another hour, and each of those
refusals still cost a map. The pin is gone. The gateway now reads a fresh map, and records "exists" or "proceed" under the request
ID in a shard's index, which has no limit on outcomes. The first record wins, so a retry can neither turn a refusal into a
creation, nor a creation into a refusal. Only "proceed" reaches the controller. The new price is one more log commit for each
CreateBucket, which now needs that shard to be served. Answering 200 for an existing bucket, as AWS does in us-east-1, was
rejected: a late duplicate would create a deleted bucket again.
