# An independent audit of the promises

The problem: every checker so far was written by the authors of the code that it checks. The auditor wrote none of it, and used
a client and a checker of their own (Python, with its own signer and HTTP client; not in the repository).

## What was checked

| Promise, and where it is made | Check of the record |
|---|---|
| P1 | Every written key is read after the faults, then `tenure fsck` |
| P2, P3 | Each key's creates, replaces, puts, deletes, multipart completions, reads and listings are linearizable, by a search of its own |
| P4 | 4% of the writes are abandoned within 4 ms and retried. Old requests are replayed throughout, those of evicted creates too |
| P5 | No operation, retried over the gateways, takes 10 s. Not checked while the whole cluster or two backend servers are down |
| ETags (s3.md) | Replaces among three or four bodies never get an earlier ETag; any other ETag is the body's MD5 |
| Caches and expiry (retention.md) | An object may vanish only after its minimum age or lifetime, never returns, and keeps its ETag and date in a refresh |
| Quotas and usage | A 403 has no effect and is replayed; `tenure bucket list` equals a listing once writes have stopped |
| Patches (patches.md) | The final list holds each acknowledged patch or replace once, in real-time order; each read is a prefix with that version's ETag |
| Superseded processes (identity.md) | They exit within 15 s of resuming |

Each cluster had four hosts and 15 or more processes, in a network namespace of its own, with 66 clients and keys of up to 1,024 bytes.
The faults: kill, SIGTERM, pause, isolation, a one-way cut, wipe, rollback, a missing and remounted disk, replacement while the old
process is paused, a slow owner, drains with a wipe meanwhile, `drain --lost` of a server that returns, backend growth with a kill,
a restart beside a dead backend server, a kill of everything, and `tenure exclude`. A kill keeps the page cache, so only the simulation loses unsynced writes.

The checker was checked: a build with three planted bugs (no outcome for a displaced evicted create, no history of ETags,
no minimum age) gave hundreds of violations, of all three kinds. It also flags the repeated ETags of the first release.

## Results at `0e712d1`

The machine's load average was 180 to 420.

| Run | Faults | Operations | Acknowledged writes | Replays | Violations |
|---|---|---|---|---|---|
| `ordered` | 26 | 237,359 | 58,562 | 20,736 | 0; longest wait 5.0 s |
| `widecolumn` | 25 | 264,611 | 64,193 | 22,112 | 0; longest wait 4.3 s |
| Upgrade from `a7bf9d5` under load: both backends, after a clean stop and after a kill | 11 | 538,377 | 98,214 | 61,406 | 0 |
| `make simulate`, seeds from 8,000,000 | | 5,000 + 500 seeds | 820,312 | 317,232 | 0; longest outage 6.1 s |
| Fault suite, 99 scenarios on each backend | 198 | 821,843 | 250,202 | | 0 of P1 to P4; **one outage of 10.05 s** (finding 5) |

After the fix, at `042d6b1`, the failed share of the suite (24 scenarios, the same seeds, both backends) passed with a longest outage of 6.0 s, but at a much
lower load. All 140 mutants were caught there. The other runs were not repeated.

The upgrades also kept an unfinished upload, a rule, a key, a lifecycle and the outcomes of copies, parts, DeleteObjects and bucket operations.
A cache size and a lifetime then worked on the old objects.

Earlier runs, from `5ec72da` on, found no violation either: 57 faults and 1.3 million operations, part of them with `retry_window = "1m"`; upgrades with a host down, a host wiped,
or all storage disks unmounted at the first start; 45,000 keys with maximal metadata through eight kills during the backend's conversion; 580 listings
beside up to 150,000 deleted or expired keys, with 37 short pages; and about 350 checks of limits, pipelining and malformed framing.

## Findings

The faults found little. The losses of data were all in input and procedures.

1. **A malformed lifecycle filter expired the whole bucket.** `<Filter>logs/</Filter>`, and a repeated or nested `Prefix`, decoded to an empty prefix.
   DeleteObjects had the same leniency. Both now answer 400.
2. **Shortening `day_length` expired existing objects** in every bucket with a rule, and the manual suggested it for testing a rule. Allowing it only on
   loopback addresses would have needed no new field, but a local cluster holds data too. The first map now fixes it.
3. **The backup held only the link** of a `data_dir` that is a symbolic link. By reading, a restore also unpacked over the present files when `mv` failed, as it
   does at a mount point and in a second restore. The test now has links and a second restore, but no mount point.
4. **A start with every disk unmounted forms a new cluster**, which answered `NoSuchBucket` until the nodes restarted on their disks. Nothing was lost.
   No process can tell this from a first start without an explicit format step. The systemd units now require their mounts; no real systemd ran that.
5. **`tenure exclude` waited 3 s for a controller** that cannot exist while the backend waits. With the 3 s that the status spends in the same way, the outage after a
   power loss was 7.4 to 7.5 s, and 10.05 s at a load of 420. It now probes only backend servers: 4.1 to 4.2 s in four runs beside the old build. The status still waits.

Two statements of the manual were too strong, and were corrected instead of the code. A replace can get the ETag of a version that expired or was evicted, since
removal writes nothing for each key; the bytes are then identical, as after a delete and a create. And eviction takes objects within a 64th of their age together, so
an old bulk import leaves in one step (from reading the code).

One gap comes from the first release: it kept no record of a deleted bucket, so a write that it acknowledged in a bucket that it then deleted and created again
applies again if it is retried after the upgrade.

Wrong guesses: the value log's recovery, the hot bodies and the new HTTP framing looked the likeliest places for a wrong answer. Reading and the runs found none.

## Changed tests

The replaced tests and mutants of the backend, identity, repair, placement, S3 and history packages are as strict as before. Two were not:

- The test that a rule removed during a scan expires nothing went with per-object expiry, but uploads still take that path. `TestRuleRemovedDuringScanAbortsNoUpload` covers it again.
- `tenure bench` accepts any ETag of the opaque form for a replace, where it used to compute it. It still compares every body, and the gateway's tests check the ETags. This stays.

Pebble's power-loss tests were deleted although the conversion still writes to Pebble; `TestImportContinuesAfterPowerLossAtAnyStep` has since replaced them.

## A second reading of changed tests

A model that wrote none of the changes read every change or deletion of an existing test, harness, mutant, model or test target from `a985d3b` to `3219b04`.
Most followed from an intended change of behavior. These had become weaker, and are restored:

| Commit | What was no longer checked | Restored by |
|---|---|---|
| `0108fdf` | The first advice on stops after a disk fault. The change hid that the advice trusted an old probe | `840fa43`, after the fix in `ba99c29` |
| `bc1921a` | That a move of backend slots marks no member as slow | `32a45b5` |
| `40808f0` | The wait of `tenure exclude` after a power loss | `840fa43` |
| `5e5fd46`, `0b93e1e`, `b85a3e0` | That the metric of resends ever rises, a slow body's exact memory, and a refusal's whole document | `840fa43` |
| `ffb6803` | One identical put for each simulated run | `840fa43` |
| `c537511` | A lone writer's latency. The bound for three writers is now 1.5 times that: they take 1.44, as at `6a2e6f6`, and only the removed hold met 1.25 | `840fa43` |
| `f06c5c1` | The release of a former server within a fixed number of runs | `977330f` |
| `cdaf607` | A simultaneous start of the large cluster | `1795568` |
| `7aa9db4` | That an idle cache reaches its size. It did not | `7ccb104`, after the fix in `1795568` |

The release of a former server looked like a defect: 14 of 200 runs reached it, against 44 at `b48a5d6`. Counting each partial copy's end showed none left behind;
fewer arise, and collection removes more of them before the server returns. Skipping the seeds with frequent collection, a longer repair delay and fewer kinds of fault
did not bring the rate back, so the test has 100 runs in place of 25.

The fault suite also gave every node two processors, and so one event loop. Some gateways and owners now have two loops.

## The audit of the third release

A model that wrote none of the code used its own client, signer and checker (Go, with Porcupine; not in the repository). Each cluster had three gateways, three owners, four storage servers and
five or six backend servers, with three or seven loops in each gateway and owner. About 50 clients sent creates, replaces, patches with `test-absent`, identical puts, copies, multipart uploads,
listings, cache reads and replays, and revoked keys and public prefixes during requests. Nodes and hosts were killed, paused, wiped, rolled back and drained; no link was cut, and no unsynced write was lost.
For overload, 3,000 closed-loop clients of a second key flooded a cluster with one role under a CPU quota. The machine's load average was 14 to 360.
The checker caught all seven violations that were planted in a record, among them a second winner, a lost patch and a read after a revocation.

| Run | Commit | Faults | Operations | Acknowledged writes | Violations of P1–P4, R30, R31 | Requests of the light key over 10 s |
|---|---|---|---|---|---|---|
| Seven runs, both backends | `977330f` to `564546d` | 107 | 8,847,507 | 4,543,454 | 0 | 47, up to 14.9 s |
| Upgrades under load from `6a2e6f6` and `a7bf9d5` | `977330f` | 8 | 395,772 | 97,093 | 0 | 0 |
| `ordered`; floods on owners and storage | `084db26` | 31 | 989,497 | 628,307 | 0 | 0; longest 4.2 s |
| `widecolumn`; floods on gateways and backend | `084db26` | 30 | 679,922 | 298,407 | 0 | 34, up to 17.4 s |
| Upgrade under load from `6a2e6f6` | `084db26` | 4 | 169,114 | 41,270 | 0 | 0 |

Every request over 10 s fell in an overload with faults. These findings remain:

1. **P5 fails when an owner dies on a saturated backend.** With backend servers at 2% of a core, five takeovers ended 4.5 to over 17 s after the kill; the slowest ended only when the quota was lifted.
   The light key was refused too, `tenure key` commands timed out, and the status reported no controller although one was elected.
   Since `e338dab` the status calls no owner safe to stop then. That is true, but the fault suite follows that advice, so it no longer tests this case.
2. **One lease expired without a fault** at `977330f`, with owners at 20% of a core, after two other nodes had been killed. Three requests took 14 s. Six repetitions at half that quota did not reproduce it, and the cause is unknown.
3. **A resumed gateway refuses part of its backlog** far below the capacity, and the count of evictions starts again after an upgrade. The manual now says both.
4. **A cache of 40 MiB that turned over in 16 s lost nearly all of its 60 hot keys** after a change of controller, and after a pass that read every key. By reading, the first exhausts the 10% by which a cache may exceed its size. At 120 MiB it kept them through all faults.

At `977330f`, missing backend and storage directories with six backend servers, the confirmation of removals, revocation beside a paused gateway, the procedure for lost data, and the README's first steps worked as documented.

## The audit after takeovers without a flush

A model that wrote none of the code read the production changes from `7a4c9e0` to `7a93b48`, and used its own client, signer and checker (Go, with Porcupine; not in the repository). Each local cluster had three gateways, five owners, four storage and
three or four backend servers, each in its own network namespace, on six pinned cores of a shared machine with the data on tmpfs. About 90 clients sent conditional writes, patches, listings, replays and, in the later runs, self-copies in a cache.
Bodies had 0 to 256 KiB, in seven framings, and some were truncated or had a wrong digest. The faults were chains of two to four owner failures 30 ms to 2 s apart, crash loops, kills of everything during a takeover, pauses, cut links and wipes.
For overload, 3,000 closed-loop clients of a second key flooded a role under a CPU quota or a bandwidth limit. Multipart uploads, revocations, quotas and drains were not part of it.

The checker caught all 12 violations that were planted in a record. It also found 378 in a run of a build whose checkpoints omit the logs that they inherit (R10), so the chains reach that rule.

| Runs | Commits | Faults | Operations | Acknowledged writes | Violations of P1–P4 | Longest request of the light key: for a key; a listing |
|---|---|---|---|---|---|---|
| Five with chains and mixed faults, both backends | `541b5db` to `7a93b48` | 251 | 5,169,915 | 3,099,704 | 0 | 6.2 s; 6.3 s |
| Three on a saturated backend, before releases took turns | `541b5db`, `d6191a5` | 23 | 2,715,934 | 1,619,616 | 0 | **13.1 s, with 10 over 10 s**; 18.8 s |
| Three on a saturated backend, after that | `f0be87d` to `5ba4acd` | 24 | 2,786,206 | 1,941,503 | 0 | 8.0 s; **11.6 s** |
| Saturated owners; saturated gateways | `f0be87d` | 12 | 2,261,412 | 1,840,565 | 0 | 6.6 s; 8.2 s |
| Six upgrades under load, from `a7bf9d5`, `6a2e6f6` and `7a4c9e0`, each after SIGTERM and after SIGKILL | `541b5db` to `f0be87d` | 108 | 1,664,831 | 953,043 | 0 | 5.8 s; 5.9 s |
| 12 machines, with losses of power | `7a93b48` | 14 | 487,698 | 195,511 | 0 | 3.4 s; 3.5 s |
| 25 machines, beside a doubled load | `7a93b48` | 2 | 188,768 | 67,005 | 0 | 5.7 s; 2.6 s |

The first checks of two upgrades failed by the auditor's mistakes: `6a2e6f6` takes no chunked body, and `a7bf9d5` gives every replace an opaque ETag. One was run again, and the other checked again.

1. **A scan lost objects that were copied onto themselves** (from `4258383`; fixed in `d6191a5`). It skipped an entry whose write time in the snapshot had expired, but a self-copy dates the object anew and keeps its pointer, so the volume was deleted under it.
   Reading found it. With self-copies added to the client and `relocation_rate = "1MiB"`, a run of 90 s then lost 5 objects without any fault, and none after the fix. The simulation had not caught it.
2. **The controller panicked when two owners died at once** (fixed in `7a93b48`), once in about 450 faults. The detector found an exit between two reads in one round, so a member was predicted as its own successor. The simulator does not interleave there.
3. **`4c6131b` cut the goodput where the gateways' machines are the limit, and is reverted.** It let no refused client overtake older regular input. On the same 25 machines, with `publish` doubled to 36,000 operations/s and no fault, `7a93b48` had a goodput of 16,300/s, and answered or refused 65% within 2 s.
   `7a4c9e0` had 22,700/s and 100%. Each is one run. In both, a gateway got a fifth of its core, and the machine had no idle time.
   On other machines, with 22 s of overload, `bfcc5a7`, `3dfc27a` and `f0be87d` had 23,400, 20,200 and 22,900/s, and at least 99.97% within 2 s. `7a93b48` without `4c6131b` had 24,400/s and 100% over 30 s, on a third set.
   The budget did not cover a control on that set, or a repetition of the run with an owner's death. The revert also removes that commit's test, and with it the bound on a light key's wait during long turns.
4. **A listing can exceed 10 s** while shards move in turn on a saturated backend, for a client that abandons an attempt after 3 s. The guarantees now say so.
5. A scan went on after its shard had moved, with up to 2,900 failed relocations each second. It now ends. Beside a saturated backend, the status also named the storage role as a limit, which it was not; that remains.

### Changed tests, from `3219b04` to `7a93b48`

| Commit | Change | Result |
|---|---|---|
| `4a78766`, `481f3ec` | The simulated overloads postponed flushes, and then disabled them. With the defaults, the light key was refused on a saturated backend | Flushes are back (`ca856a0`), and yield to commits. The test now has index chunks of 512 bytes, and measures the capacity after a flush period; with 64 KiB it would still fail |
| `abd69d8` | The tolerance of the test of paced removal doubled | Restored in `711c0d4` |
| `84c653d` | The test of partial copies draws more seeds until it reaches its rare path | Kept. Every run is still checked, but the path may be half as frequent |
| `bb87e89` | Two mutants of R7 and R10 are caught by a unit test, in place of the simulation | Kept. The real chains above catch that of R10 |
| `cba5449`, `836fb22` | Fewer seeds with `-short` | Kept. Only the race detector's run uses it |
| `889aa9e`, `54ef8f8`, `cc42c5c` | A burst of overwrites no longer runs beside other tests, and three setups are paced | Kept. The assertions are the same |

The tests of the collector's three throttles went with them, and those of the pacer cover the same cases. The pacing of maintenance is now tested against a model of the log, not a real one.
