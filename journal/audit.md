# Audit

A model that wrote none of the product's code listed the promises, recorded clients' histories under faults, and read
the commit, seal, catch-up, repair and collection paths. It then wrote the fixes for findings 2 and 3, which nobody else has reviewed.

## Promises and evidence

| Promise | Evidence | Result |
|---|---|---|
| P1 | Both copies of every key after each run; `fsck` after each wipe, rollback, repair and drain of a storage server | kept |
| P2, P3 | Linearizable histories; a separate SDK prober with one writer for each key | kept |
| P4 | Abandoned and replayed requests in those histories | kept; finding 3 |
| P5 | Every shard serves while the fault is in place | kept in the suite; **broken by finding 1**; finding 2 |
| An SDK with default settings sees no error in a failover | The prober | kept |
| Drain and rolling restart give no client error | The prober needs no retry | kept |
| Outage of 1.5 s after a crash, 3 s after a pause or cut, 1 s for a storage or backend server | Longest request | kept in run 2; missed in run 1, on an overloaded machine |
| A release pauses a shard for under 250 ms | Longest request, an upper bound | not shown: medians near 160 ms, longest 322 ms in run 2 |
| A deleted access key is refused within about a second | A one-off probe | broken by finding 1 |
| Write rules, expiry, space bounds, multipart, TLS, power loss, clock steps | Other tests | not audited |

## Runs

| Run | Faults | Attempts checked | Result |
|---|---|---|---|
| The first suite, at `7884112`, run by its author | 1,008 | | no violation; longest outage 6.7 s; see finding 4 |
| 1: seeds 10 to 15, load average up to 570 on 32 cores | 303 | 324,611 | no violation in five histories; seed 13 stopped unchecked (finding 5); longest request 5.5 s |
| 2: seeds 10 to 15, load average 40 to 110, before fixes 2 and 3 | 312 | 260,002 | no violation |

Repeat with `go test ./test/faults -v -timeout 0 -first-seed 10 -seed-count 6`.

## Findings

1. **Open: a gateway that is cut off from the backend alone never learns a new map.** With that link cut, a key deleted
   12 s earlier still got 200 there and 403 on the other gateway. After a drain, 8 of 30 puts got 503 after 12 s, while
   `/readyz` gave 200 and the status listed no problem. The suite's stale-map scenario restores the link within seconds, so it
   passes. Proposed fix: after a failed backend read, a gateway's watcher takes a newer published map from a metadata server,
   and `Refresh` still fails (R13).
2. **Fixed: candidates deposed each other on a slow backend.** A SIGTERM of the controller cost 5.5 s in run 1. An election
   is three puts, and outlasted the retry delay of 125 to 250 ms. A loser now waits two to four times its own election's duration. The
   first guess, a crash of the controller, did not reproduce it in simulation; a handover did. With puts of 200 to 400 ms, 40 seeds:
   the median outage rose from 2.8 s to 4.1 s, and the longest fell from a failed write to 5.2 s (`847297d`).
3. **Fixed for objects, found by reading and without a test:** outcomes had no slack for the steps of cluster time, so a retry in the window's last
   seconds that a gateway also delayed for an hour could apply twice (`2d05d02`). `getOutcomeCutoff` has the same gap for bucket operations.
4. **The first fault suite could not fail P5.** It undid every fault within 3.5 s, below the 10 s bound. The present suite replaced it.
5. **A corrupt dead record blocks a volume's repair.** Seed 13 lost a server while its partner had unscrubbed corruption. That is two
   disk faults, so the scenario was outside the assumptions: it keeps its assertions, and now ends by replacing the corrupt disk.
   That change has had no second review. The refusal to copy is deliberate, and is listed as a limit.
6. **The history checker matches P1 to P4, and is weaker than P5 in two ways.** It does not bound the outage of listings, and an answer
   through one gateway hides an outage at another. The prober lists, and uses one gateway.

Reading found no violation in the commit, seal, release, catch-up, copy or collection paths.
