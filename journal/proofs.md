# Closing the gaps in the proofs

## Problem

An independent check of the first release lost acknowledged objects in four ways, and found an outage that lasted as long as one
cut link, although 100,000 simulation seeds and 1,060 injected faults had passed. The tests gave each process its own machine, used
short keys, never made an operator's mistake, and never read the status. `tenure verify` printed "P1 kept" for a build whose log
stored no records.

## Hosts

Grouping the simulation's nodes into hosts was not enough to show the outage of a cut link. A simulated client moves to the next
gateway after a failure, and the checker measures an outage for each key over all clients, so one working gateway hides a broken one.
A real load balancer keeps using a gateway whose `/readyz` is 200. With clients that are pinned to a gateway, on keys of their own,
12 of the 18 directed cuts (3 links, 3 directions, 2 backends) failed at once, each for the length of the cut.

Permanent loss of a host among overlapping faults failed 1 of 2,000 seeds: a second copy was never restored. Both were known defects,
and both tests landed with their fixes.

## ETags in the checker

The checker computed the ETag of a replace whose outcome was unknown. That formula changed, and the new one includes the request ID.

| Option | Why not, or cost |
|---|---|
| Teach the checker the new formula | It would share a mistake with the store, and be wrong for other stores |
| Read the body after every HEAD and listing | It changes the workload, and the version may be gone by then |
| Attribute an unexplained ETag to the writes that could have produced it (chosen) | With one candidate nothing is lost. With several, the read shows only that the key existed; two winners against that ETag are still caught, by its text |

A copy of a key onto itself is a read in the model, so a copy that brings back a replaced version has no valid order. Modelling it as
a write was rejected: versions are identified by content, and the reductions need each version to be current in one interval.

## What `tenure verify` may call kept

The first idea was to call P1 tested if the events file lists any fault. That is wrong: after the kill of a storage server, the build
with the empty log still answers from memory. Only a takeover reads a log, so P1 needs an observed takeover, and thus `--config`.
Against another store P1 is therefore never "kept", though it can be violated. A condition counts as tested only if it was both
accepted and refused. In 6 s, the empty log gave 74 violations of P1 with a takeover and "not tested" without one, and the completion
that ignores conditions gave 32 violations of P2.

## Failing disks without a switch in the binary

| Option | Result |
|---|---|
| Permissions | They affect neither root nor open files |
| A test-only build with a failing file layer | Not built: it would miss what Pebble and the kernel do after an error |
| An ext4 image in the server's own mount namespace (chosen) | `FS_IOC_SHUTDOWN` gives EIO on every call, `chattr +i` fails only writes, and `fallocate` takes all space. The mount ends with the process, so a killed test leaves none. It needs root |

Read errors without write errors are covered only by the simulation.

## Mutants in CI

Each mutant had its own build, and a search of up to 5,000 seeds. Now one overlay holds all mutants: each changed function starts with
a branch on an environment variable, which runs the mutated body in a function literal. An `if` block would not do, because `err :=`
inside it shadows a named result. One build serves all mutants of a test package.

Seeds until four failures, for the mutants that relied on the simulation: most needed under 90. Three were not caught in 300 seeds,
and eleven more by 0.3% to 3.5% of the seeds. Running each package's own tests against those 14 showed that 12 already had a test that
fails in milliseconds; two got new tests. Six more, the slowest, were given existing tests later. The whole target then took 4.8 minutes of CPU
time for 139 mutants on a busy machine. Running it also showed that one mutant had become harmless, because a second guard covered it.

## What the new scenarios found

| Finding | Found by |
|---|---|
| When a replaced storage process resumed just after its replacement became ready, both exited. A registration that was still waiting for the paused process rejected the replacement on an old map | the first run of "a replaced process returns" |
| An owner that is cut off from the storage servers blocked a patched key for the whole cut | 2 seeds in a sweep of under 5,000 |
| A metadata server behind a cut link joined through a relay, received shards and was sealed, every 6 s. Each round was short, so P5 held until the machine was overloaded. Rebalancing now waits for a probe's answer | a host link cut on two busy cores; then a directed simulation test |
| A backend server on a full file system had no problem in the status | "disk with no space" |

A wrong guess: simultaneous drains of every server all pass the command's check, which looked like a defect. The controller keeps drained
servers in service while nothing can replace them, and the status says so, so the scenario requires that instead of a refusal.

## Sizes of the searches

`spec/check.sh full` stored these numbers of states, as last recorded before the fifth release.

| Model | Rules | Largest bounds checked | States |
|---|---|---|---|
| `log.pml` | R4 to R7, R9, R10 | 4 batches, 3 in flight, 2 sealers | 22,438,950 |
| `shard.pml` | R7, R8, R10, R11, R14 | 2 owners, 4 batches each, 3 runs, 2 decisions; or 3 owners with 2 batches each | 9,481,284 |
| `identical.pml` | R31 | 1 completion, 4 changes of its part or key | 8,270 |
| `content.pml` | R41 | 1 completion, 3 changes of its part | 1,156 |
| `role.pml` | R30, R40 | 1 write, 4 changes of a role | 7,700 |
| `map.pml` | R12, R13 | 4 candidates, 2 maps each | 3,180,180 |
| `retention.pml` | R19 to R22 | 1 key, 5 writes, 4 steps of time | 5,563,944 |
| `copies.pml` | R18, R39 | 1 volume, 1 record, 9 maps, 1 lost disk | 2,598,877 |
| `quorum.pml` | R3, R25 | 3 replicas, 1 exclusion, and either 3 new boots, or 2 and a replaced process that keeps running | 62,706,857 |
| `witness.pml` | R4, R9, R35 | 2 batches, 1 rollback, 1 change of the list, and either 3 log witnesses, or 2 and a wiped disk and 2 seals | 15,848,325 |
| `rollback.pml` | R32 | 2 metadata servers, 1 write, and either 3 witnesses and 2 restarts of the backend, or 4 and 1 | 5,519,525 |
| `move.pml` | R26 | 2 replica sets, 1 move, 2 lost disks | 12,902,443 |
| `plan.pml` | R37 | 2 planners, 1 volume, 6 maps | 35,465,471 |
| `pipeline.pml` | R34 | 4 writes, any number of copies and handoffs | 411,900 |

The history checker had these rates.

| One key, 200,000 operations, one core (`go test ./internal/tools/history -bench .`) | Operations/s |
|---|---|
| Create races and reads, 256 clients | 590,000 |
| Replace-if-match chain, 256 clients | 690,000 |
| All kinds of write, 8 clients | 360,000 |
| All kinds of write, 16 clients | 37,000 |
