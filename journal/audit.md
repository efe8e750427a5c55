# Audit

A model that wrote none of the product's code listed the promises, recorded clients' histories under faults, and read
the commit, seal, catch-up, repair and collection paths. It then wrote the fixes for findings 2 and 3, which nobody else has reviewed.
Another model wrote the fixes for findings 1, 5 and 7 and the rest of 3; those have had no second review either.

## Promises and evidence

| Promise | Evidence | Result |
|---|---|---|
| P1 | Both copies of every key after each run; `fsck` after each wipe, rollback, repair and drain of a storage server | kept |
| P2, P3 | Linearizable histories; a separate SDK prober with one writer for each key | kept |
| P4 | Abandoned and replayed requests in those histories | kept; finding 3 |
| P5 | Every shard serves while the fault is in place | kept in the suite; was broken by findings 1 and 7; finding 2 |
| An SDK with default settings sees no error in a failover | The prober | kept |
| Drain and rolling restart give no client error | The prober needs no retry | kept |
| Outage of 1.5 s after a crash, 3 s after a pause or cut, 1 s for a storage or backend server | Longest request | kept in run 2; missed in run 1, on an overloaded machine |
| A release pauses a shard for under 250 ms | Longest request, an upper bound | not shown: medians near 160 ms, longest 322 ms in run 2 |
| A deleted access key is refused within about a second | A one-off probe | was broken by finding 1; a gateway that loses the backend now needs up to 3 s |
| Write rules, expiry, space bounds, multipart, TLS, power loss, clock steps | Other tests | not audited |

## Runs

| Run | Faults | Attempts checked | Result |
|---|---|---|---|
| The first suite, at `7884112`, run by its author | 1,008 | | no violation; longest outage 6.7 s; see finding 4 |
| 1: seeds 10 to 15, load average up to 570 on 32 cores | 303 | 324,611 | no violation in five histories; seed 13 stopped unchecked (finding 5); longest request 5.5 s |
| 2: seeds 10 to 15, load average 40 to 110, before fixes 2 and 3 | 312 | 260,002 | no violation |

Repeat with `go test ./test/faults -v -timeout 0 -first-seed 10 -seed-count 6`.

## Findings

1. **Fixed: a gateway that was cut off from the backend alone never learned a new map.** With that link cut, a key deleted
   12 s earlier still got 200 there and 403 on the other gateway. After a drain, 8 of 30 puts got 503 after 12 s, while
   `/readyz` gave 200 and the status listed no problem. The suite's stale-map scenario restores the link within seconds, so it
   passes. The proposed fix was to take a metadata server's cached map. That cannot prove freshness (R13), so HeadBucket, a new bucket
   and a deleted key would all have got 503. Instead a metadata server executes the gateway's get or list, which also keeps the deltas
   (`14c1733`). With the link cut during a drain, the longest request was 1.9 s in both of two runs: one backend timeout. The simulation
   had the cut but missed the bug, because its clients leave a failing gateway; the new fault cuts every gateway.
   The stale-map scenario now also cuts the gateway from the other metadata servers. Its map is then stale until the deposed owner resumes and relays.
2. **Fixed: candidates deposed each other on a slow backend.** A SIGTERM of the controller cost 5.5 s in run 1. An election
   is three puts, and outlasted the retry delay of 125 to 250 ms. A loser now waits two to four times its own election's duration. The
   first guess, a crash of the controller, did not reproduce it in simulation; a handover did. With puts of 200 to 400 ms, 40 seeds:
   the median outage rose from 2.8 s to 4.1 s, and the longest fell from a failed write to 5.2 s (`847297d`).
3. **Fixed, found by reading:** outcomes had no slack for the steps of cluster time, so a retry in the window's last
   seconds that a gateway also delayed for an hour could apply twice (`2d05d02`). `getOutcomeCutoff` had the same gap for bucket operations.
   Each now has a test that fails without the slack.
4. **The first fault suite could not fail P5.** It undid every fault within 3.5 s, below the 10 s bound. The present suite replaced it.
5. **Fixed: a corrupt dead record blocked a volume's repair.** Seed 13 lost a server while its partner had unscrubbed corruption. That is two
   disk faults, so the scenario was outside the assumptions: it keeps its assertions, and now ends by replacing the corrupt disk.
   That change has had no second review. The refusal to copy is deliberate: publishing the copy would make the absent server delete
   what may be the only valid record. A storage server cannot tell live records from dead ones, but collection can, so the controller now
   condemns the volume. The intact objects move, and the volume stays for as long as a pointer names a corrupt record.
6. **The history checker matches P1 to P4, and is weaker than P5 in two ways.** It does not bound the outage of listings, and an answer
   through one gateway hides an outage at another. The prober lists, and uses one gateway.
7. **Fixed: an owner could renew its lease and never open a shard.** Cut off from two of six backend servers, it may still reach
   its own log, but not the map or a shard's index. With a drain of another server, seed 10 of `TestOwnerWithoutSomePartitionsLosesItsShards`
   was the first with an outage over 10 s. A time limit on opens in the controller was rejected on paper: a partition that is down for everyone would get each
   healthy owner sealed in turn, and the sealed server would rejoin and get shards again. Instead the server compares itself with
   two others, and suspends all of its backend calls while they reach a partition that it does not (`internal/metadata/breaker`).
   300 seeds of that test then passed. The fault suite has no such scenario.

Reading found no violation in the commit, seal, release, catch-up, copy or collection paths.
