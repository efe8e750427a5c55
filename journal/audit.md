# Audit

Two audits, each by a model that wrote none of the audited code, listed the promises, recorded clients' requests under
faults, and read the code. The first covered P1 to P5 and gave findings 1 to 7. The second covered the rest of the S3
API, reviewed the changes from `2007ed4` to `2cfa13a` to the protocol code, and gave findings 8 to 12. It wrote the fix of finding 8, which nobody else has reviewed.
A [third audit](#third-audit) followed.

## Promises and evidence

| Promise | Evidence | Result |
|---|---|---|
| P1 | Both copies of every key after each run; `fsck` after each wipe, rollback, repair and drain of a storage server | kept |
| P2, P3 | Linearizable histories; a separate SDK prober with one writer for each key | kept |
| P4 | Abandoned and replayed requests in those histories; 220,381 replays of the operations below | kept; finding 3 |
| P5 | Every shard serves while the fault is in place | kept; was broken by findings 1 and 7; finding 2 |
| An SDK with default settings sees no error in a failover, and needs no retry in a drain or rolling restart | The prober | kept |
| Outage of 1.5 s after a crash, 3 s after a pause or cut, 1 s for a storage or backend server | Longest request | kept in runs 2 and 4; one cut took 3.1 s in run 3; missed in run 1 |
| A release pauses a shard for under 250 ms | Longest request, an upper bound | not shown: medians of 118 to 141 ms, longest 399 ms in runs 3 and 4 |
| Complete, copy, put and DeleteObjects decide conditions atomically; Complete and Abort exclude each other | 10,150 races: one winner each, whose bytes are then read | kept |
| A copy reads one whole, current version, and its retry ignores later changes | 13,602 copies of a source that is being overwritten | kept |
| A listing includes every acknowledged write; a replayed DeleteObjects deletes nothing | 28,659 pages equal to a model, with writes between the pages | kept |
| DeleteBucket and a racing write never both succeed; a new bucket has no old object or upload | 5,976 races of DeleteBucket with a put and a Complete | kept |
| A write rule holds when its command returns | 1,191 rules, each followed at once by ten writes of five kinds | kept |
| A new key works at once, within its grants; a deleted key is refused within 2 s | 5,527 keys, polled through every gateway | was broken by findings 1 and 8; now at most 1.75 s |
| Nothing expires early, and an overwrite restarts the age | 462 objects and uploads with a limit of 120 s expired after 125 to 143 s | kept; finding 9 |
| The promises hold with HTTPS and mutual TLS | Three of the four clusters of run 5 | kept |
| Space bounds; power loss and clock steps of real machines | Other tests and the simulation | not audited |

## Runs

| Run | Faults | Attempts checked | Result |
|---|---|---|---|
| The first suite, at `7884112`, run by its author | 1,008 | | no violation; longest outage 6.7 s; see finding 4 |
| 1: seeds 10 to 15, load average up to 570 on 32 cores | 303 | 324,611 | no violation in five histories; seed 13 stopped unchecked (finding 5); longest request 5.5 s |
| 2: seeds 10 to 15, load average 40 to 110, before fixes 2 and 3 | 312 | 260,002 | no violation |
| 3: `make test-faults` at `725944d` | 1,060 | 817,356 | no violation; longest request 4.6 s |
| 4: the same at `2cfa13a`, after fix 8 | 1,060 | 847,142 | no violation; longest request 4.4 s |
| 5: the API probe on `tenure up`, on each backend before and after fix 8 | 368 | 1,039,630 | finding 8; longest request 3.1 s |
| 6: the API probe during the first 65 s of three 90 s runs of the suite's partitions, pauses and drains | up to 99 | 55,083 | no violation; longest request 3.6 s |
| Simulation at `725944d` | 100,000 seeds | | none failed |
| Simulation at `2cfa13a` | 40,000 seeds | | none failed |

The API probe was a throwaway client with no code of the product. It abandoned a sixth of its writes within 8 ms, and
retried every request through the next gateway under one ID, with a timeout of 3 s for each attempt. Run 5 killed, paused,
terminated or wiped one node at a time, for up to 12 s. A fourth cluster of run 6 never started: its first listener got
"address already in use". Two clusters may have drawn one loopback subnet, but that was not confirmed.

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
   The refusal to copy is deliberate: publishing the copy would make the absent server delete
   what may be the only valid record. A storage server cannot tell live records from dead ones, but collection can, so the controller now
   condemns the volume. The intact objects move, and the volume stays for as long as a pointer names a corrupt record.
6. **The history checker matches P1 to P4, and is weaker than P5 in two ways.** It does not bound the outage of listings, and an answer
   through one gateway hides an outage at another. The prober lists, and uses one gateway.
7. **Fixed: an owner could renew its lease and never open a shard.** Cut off from two of six backend servers, it may still reach
   its own log, but not the map or a shard's index. With a drain of another server, seed 10 of `TestOwnerWithoutSomePartitionsLosesItsShards`
   was the first with an outage over 10 s. A time limit on opens in the controller was rejected on paper: a partition that is down for everyone would get each
   healthy owner sealed in turn, and the sealed server would rejoin and get shards again. Instead the server compares itself with
   two others, and suspends all of its backend calls while they reach a partition that it does not (`internal/metadata/breaker`).
   300 seeds of that test then passed. The fault suite has no such scenario; see finding 11.
8. **Fixed: a gateway that resumed from a pause accepted a deleted access key.** In run 5 it served a request that was sent 9.2 s after
   the deletion, because it answered before its next poll. Owners check buckets and rules against their own map, but nobody rechecks a key.
   A gateway now trusts a key only if its last successful read of the map started within 2 s, and otherwise holds the request for a
   new read (`abdb810`). The cost: while no route to the map works, only the configured administrator's key is served.
   The real processes showed it once in two runs, so the evidence is a simulated test, which fails without the fix for a pause and for a cut.
9. **Documented: a very short `day_length` expires entries early.** With days of 3 s, an object expired after 4.6 s of its 6 s. The margin
   is a 24th of a day, and cluster time advances in steps of 2 s. A real day has a margin of an hour, and the setting is for tests. Run 5 used days of 120 s.
10. **The two scenarios that their authors changed are as strict as before.**
    - *Stale map.* The new form ends the staleness sooner, since the resumed owner relays the map. Both forms ran on 12 seeds against
      two mutants, the old one with relays disabled. Each caught a read without a fence get 4 times, and an ignored fence 9 times.
    - *Corruption.* The earlier form was never committed. The added replacement of the disk follows every assertion, and
      `TestCorruptRecordDoesNotBlockRepair` covers the state that it removes. The scenario is weaker than its comment, with or without that step:
      `fsck` met damage in only 13 of 20 seeds, and a server that does not repair on a read passed 9 of 9, with the damaged pieces gone
      within the timeout, presumably by collection. `TestReadRepairsCorruptCopy` catches that mutant.
11. **The breaker works on real processes.** A throwaway scenario cut a metadata server from two of six backend servers and killed
    another: 24 faults, no violation, longest request 4.8 s. Not tested: a server whose own link is saturated could fail
    its probe while a peer passes, and so give up its lease under overload.
12. **Two limits had no test, and now have one:** the hedge budget and `MaxTotalQueuedBytes`. The budget is repaid by uploads, not by time, so after a
    burst a write to a paused server can wait for the 3 s call timeout.

Reading found no violation in the commit, seal, release, catch-up, copy or collection paths. Nor did it in the election back-off, the slack
of outcomes, relayed map reads, condemnation by repair, CreateBucket's record at an owner, the catch-up throttle, the pacing of flushes
or the timer slack. One doubt was not measured: merges share one throttle, and those with few runs charge it up to 16 times their
bytes, so they also slow a merge whose index is at `MaxRunCount`.

## Third audit

A third model, which wrote none of the code, read the changes from `fe183da` to `b14c818`. It wrote the fixes of findings 13 and 14.

| Run | Faults | Checked | Result |
|---|---|---|---|
| 7: `make test-faults` at `b14c818` | 1,032 | 805,125 attempts | no violation in 19 histories; **seed 7 failed** and stopped unchecked (finding 13); longest request 4.6 s |
| 8: the same at `ebd8819`, after both fixes | 1,060 | 764,030 attempts | no violation; longest request 4.2 s; longest after a kill 1.13 s, of a controller |
| 9: the multipart probe on each backend, at `b14c818` | 69 | 137,580 calls | no violation and no SDK error; longest call 2.3 s |
| Simulation at `b14c818` | 20,000 seeds | | none failed; longest outage 6.4 s |
| `make test-mutants` at `b14c818` | 58 mutants | | all caught |

The multipart probe was a throwaway aws-sdk-go-v2 client with default retries. It killed or paused one backend, storage or metadata
server at a time, or wiped its disk, for up to 11 s, with collection running. At the end it killed every process, and read every key again.

| Promise | Evidence in run 9 |
|---|---|
| P1 | After the last restart, every part of 340 objects was intact, and `fsck` found two copies of each piece |
| P2 | 1,681 races of two completions under `If-None-Match: *` or `If-Match`: one winner each, and no loser was ever read |
| P3, reads by part number | 38,233 parts and 39,958 GetObjectAttributes replies had the expected bytes, ranges, sizes, counts and checksums, and none was stale |
| P4 | 42,980 replayed completions returned their first status and ETag |

13. **Fixed in the fault suite: a proxy could not reopen its listener.** The seeds share one process, and a child that one of them has forked holds
    every descriptor until its exec. Beside five forking goroutines, 100 of 2,018 reopenings got "address already in use", and without them 0 of 2,075.
    With a `shutdown` before the close, 0 of 2,759 did (`5958535`). No limit, timing, workload or seed changed.
14. **Fixed: the backend's pacing prolonged write stalls.** Commits give a flush its credit, and stalled commits give none. After a slow write, the
    next flush holds three memtables and gets credit for two, so the rest went at 16 MiB/s while every commit waited. On an in-memory disk with unthrottled
    commits, a delay of 1 s held one log commit for 2.1 s, longer than a lease, against 1.0 s unpaced. Pacing now stops during a stall (`ebd8819`): 1.0 s.
    The stall needs four full memtables, and was not seen on a cluster.
15. **Three changed tests are as strict as before.**
    - *Power loss.* The two moved tests differ only in the file system's constructor. Its mutex excludes a clone only during `Lock` and `ReuseForWrite`, and the crash points are drawn before it is taken.
    - *Two R18 mutants.* The edits are the same, and the 200 seeds include the earlier 40. The named test must fail with its mutant and pass without it.
      The random seeds no longer have to reach a copy from a replica that has not caught up, so only that storage test is known to cover it.
    - *Deployment.* The content, the mode and every assertion are the same.

Reading found no defect in the staging pages, the marker syncs, the log sweeps, the object codec or the part boundaries. Pacing ends before
`Close` waits, and its floor lets a full disk reclaim space. One doubt was not measured: the flush throttle keeps its rate for a shard's whole flush.
After an idle period, that is 4 MiB/s for up to 8 s. A release waits for it while the shard serves, and a burst of 128 MiB of log meanwhile would get writes refused as overload.
