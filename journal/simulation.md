# Simulation: design and the bugs that it found

## Problem

The promises depend on windows of a few milliseconds: a put in flight at a seal, a map that only some readers see. A
test on real processes takes seconds for each fault and cannot be replayed. The protocol code is written in blocking
style, so it could not be driven as a state machine either.

## Design

- **Coroutines.** Each goroutine is an `iter.Pull` coroutine, and a seeded scheduler picks the next one. `testing/synctest`
  gives virtual time but leaves the order of goroutines to the Go runtime, so it was not tried. A crash unwinds tasks with a
  panic; deferred calls run but cannot block or send.
- **Cost.** The aim was 0.1 s of CPU for a seed. The first version took 0.18 s for about 60,000 steps. The profile was flat
  apart from garbage collection; with `GCPercent` 600 a seed takes about 0.12 s.
- **One fault mix for each seed.** A seed uses 15% to 60% of the fault kinds, so that those occur often enough to interact.

## Bugs found

A seed reproduces a bug only at the commit where it failed, so the last column names what guards against each one now.

| # | Effect | Cause | Found by | Guard |
|---|---|---|---|---|
| 1 | A backend replica that missed any value over 1 KiB never caught up | `msgp:limit arrays:1024` also limits byte slices, so the fetch reply could not be decoded | 13 of the first 1,000 seeds | every replicated seed with a restart |
| 2 | A metadata server never rejoined | It was admitted and sealed in maps that it never read, so it had no log to reveal its fence, and was refused forever | 3 of the first 1,000 seeds | the convergence check |
| 3 | **A shard could never be opened again** (R7) | An open read its replay position before its flush. The shard was not yet in the log's table, so truncation passed that position | 2 of 1,000 seeds | a mutant |
| 4 | No controller, indefinitely | A drained server won the election, took dead members that it had not probed for successors, resigned before its seals committed, and won again | 1 of 12,000 seeds | the convergence check |
| 5 | **An acknowledged object kept one copy**, and the empty replica was a valid copy source (R18) | Processes act on a map before its put returns. A wiped storage server read an older map than its predecessor, and took a used volume for a new one | reading the code; then 1 of 12 directed runs | `TestDiskLossDuringPublicationIsRepaired`, a mutant |
| 6 | An outage that did not end (P5) | A member reached only the backend. Isolation needed a majority of gateways, but only a gateway with requests for the member complains | a controller test, after fix 5 changed its random draws | that test; `Scenario.UsesOneGateway` |
| 7 | A cut from the backend took 3.03 s, against a target of 3 s | Each put that landed late extended the lease | the same | that test; the worst of 120 runs is 2.40 s |
| 8 | An outage of 17 s (P5) | A drained controller resigned and won again, because each map restarted the campaign delay of a successor that had been cut off earlier | 1 of 200,000 seeds | `TestDrainedControllerYieldsToAServerThatWasCutOff` |
| 9 | With two members, no controller while one reached only the backend (P5) | The new controller resigned before any gateway could report to it | the set-up of the test for bug 8 | that test |
| 10 | The same, in a one-way partition | The controller heard gateways, so it never resigned, but none heard it | 50 of 1,500 seeds restricted to a new fault, "cut from all but the backend" | that fault |
| 11 | The same, after an earlier partition | Both members had the same campaign penalty, and the one that was cut off won by name. Penalties now decay | 13 of those 1,500 | that fault |
| 12 | An outage of 10.06 s | A gateway's heartbeats were missing for 6.6 s. They shared a router with bucket operations, whose timeouts diverted them to a dead relay | 1 of those 1,500 | that fault |

The first run of 100,000 seeds, at `d46d6f0`, had no failure. The second, at `35655cc`, found bug 8. Neither could find
bugs 9 to 12, because no single fault cut a member off from everything but the backend: a passing run covers only the faults
in its list. After the fixes, 2,000 seeds restricted to that fault passed, with a longest outage of 8.0 s.

Bug 5 shows a limit of random search: 12,000 random seeds missed it, and so did 6,000 more after slow map publication was
added as a fault. It needs a new volume, an append, a wipe and a restart inside one publication. For bug 7, shortening the
probe's validity from 2 ticks to 1.5 was tried first; it fixed one case and left the other at 3.03 s.

One failure was the simulation's own: it waited for clients before cancelling its drains, and two drained storage servers
of three left no volume. The controller now falls back to draining servers in that case.

## What the mutants showed

The first version caught 40 of 48 mutants within 600 seeds. The survivors pointed at faults that were missing:

| Survivor | Why | Change | First failing seed afterwards |
|---|---|---|---|
| A read needs no fence get | A gateway always learned of the takeover first | Cut an owner and a gateway off together | 6 |
| A seal does not put the tail again | A flickering batch was eventually read by a retry | A put that is read a few times and then vanishes | 99 |
| A replica merges only one peer | Backend faults were too far apart | Seeds with frequent, brief faults on one role | 58 |
| An owner accepts a condemned volume | The window is short | Background delays of up to 3 s | 1,356 |
| An owner accepts any stamp | No delay outlasted the retention. A 16 s pause at a random request did not help within 1,500 seeds | Also hold a gateway's requests in the network for 16 s | 130 |
| Bug 3 put back | A takeover tests one instant of a log | Check twice a second that a takeover could read everything | 156 |

A first failing seed is one sample of a wide distribution: after unrelated changes, the first row's was 532. Three mutants
are left to unit tests. Ignoring boot IDs, and sealing without waiting for appends, survived 1,500 seeds. Not sealing a
replica on request was caught at seed 994 once, and later survived 5,000, because the map seals the volume as well.

## History checker

Porcupine's memory is quadratic in a history's length, and its search is exponential in concurrent reads. Since each write
has its own content, a version is current during one interval, and most events are implied by others. The checker keeps
the last read and the first refusal of each version, orders equal reads, and cuts the history where nothing is in flight.
A purpose-built checker was not written, so that the verdict stays Porcupine's. A property test compares the reduced
check with Porcupine on 5,000 unreduced histories, a fifth or more of them illegal.

## The fault counts of 5,000 seeds, before the fourth release

`make simulate FIRST_SEED=8000000 SEED_COUNT=5000 WORKERS=12`: **all 5,000 seeds passed**, and so did 500 that moved 19,837 backend slots. The 5,000
covered 28 hours of virtual time. The run took 9 minutes on AMD EPYC cores that other loads saturated. The longest outage for a single fault was 6.1 s.

| Group | Counts |
|---|---|
| Processes | crash 2,796; drain 2,277; graceful stop 2,300; long delay of a gateway 266; pause 4,403; power loss of the whole cluster 1,416; power loss 2,827; reader delayed 3,995; task stalled 786,719 |
| Hosts | host crash 797; host disk wipe 343; host isolation 728; host link cut 1,544; host pause 695; host power loss 711; permanent host loss 160 |
| Network | cut from all but the backend 1,606; cut from one role 2,799; cut from the backend 2,131; cut from two backend servers 184; cut of one link 2,991; drain with gateways cut from the backend 1,529; isolation 2,946; message blocked by a partition 873,800; message delayed 1,667,187; message lost 34,550; network degradation 1,520; one-way partition 2,962; packet loss 2,851; random partition 1,531; slow link 1,556; slow sender 2,766; stale owner and gateway 3,143 |
| Disks | disk corruption 631; disk errors 1,447; disk full 1,843; disk operation failed 38,632; disk rollback 965; disk wipe 984; slow disk 1,473; storage power loss with a late return 865 |
| Clocks | clock rate skew 2,946; wall clock jump 2,712 |
| Operators' mistakes | missing directory 671; return of a replaced process 1,609; second process with one name 1,485; swapped addresses 1,092 |
| Backend servers | backend disk faults 906; backend drain 354; backend join 512; backend restart while a peer is dead 729; low space on all backend servers 871 |
| Hostile backend | call delayed 605,405; call failed 166,607; call timed out in a partition 24,366; degradation 1,458; deleted key returned 1,414,313; key flickered 766,079; list torn 46,649; map publication delayed 10,712; put landed late 3,638; unacknowledged put was read 5,007 |
| Faults aimed at a step | ballot put 975; batch get 1,084; batch put 1,453; fence get 1,482; fence put 968; index deletion 632; index get 1,147; index list 841; index put 1,114; log truncation 1,285; map publication 1,301; proposal put 1,379 |
| Paths reached | a process lost its name 1,330; bucket deleted 11,680; cached object refreshed 2,215; controller changed 14,125; former server released 235; group removed 3,443; object expired 2,477; owner marked slow 137; partial copy 417; patch inside a group 25,123; read of an evicted object 131,536; self-copy 18,739; shard moved by release 7,596; shard moved by seal 16,672; shard weight raised 562; volume copied 54,513; volume deleted 103,987 |
| Requests | acknowledged writes 820,312; listings 52,471; reads 483,715; refused writes 286,888; replayed writes 317,232; unknown writes 9,759 |
