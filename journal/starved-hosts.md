# Owners on starved hosts, and the maps of their moves

## Problem

Among [840 servers](thousand-machines.md) a slow owner was emptied 106 times in 22 minutes, the cluster had 5 to 11 maps a second, and the tail was still that of owners whose host took half of their time.
Does the [rule for slow owners](slow-owners.md) help there, and what do its maps cost?

That is one evacuation for each owner in 20 minutes, on machines that lose 30 to 60% of their time for 20 to 60 s now and then. The run's logs were not kept, but that rate needs no flapping to explain it.
Each evacuation of 21 shards is followed by a return in ten steps, and each step has a map for its request, and one or two each for the assignments and the opens. The simulator counts 26 to 32 maps for the whole; a real step is slower, and shares fewer.

## What a starved owner looks like

One of four or five real owners was stopped and continued at random, for half of the time, in stalls of 20 ms on average. All processes shared three cores.

| Build | Its late pings; its utilization, when it was marked | The cluster's p99 before; in the first 8 s; in the next 16 s, ms |
|---|---|---|
| Before, 5,000 creates/s | 21%; 15% | 20; 93; 23 |
| Before, 12,000/s, two runs | 22%; 18%. 13%; 11% | 47; 132; 32. 24; 73; 17 |
| After, 12,000/s, two runs | 17%; 20%. 12%; 15% | 108; 96; 30. 21; 96; 19 |

So an evacuation helps: it removes a p99 of three to five times the usual one. But only a fifth of the pings are late, and the rule allowed as many as the loop's utilization.
A stall within a turn counts as busy time, so starvation raises that allowance too. These owners were nearly idle. **One that needs half of its cores was found only once it had collapsed.**

## Options

`go test ./internal/simulation -v -run TailLatencyOnStarvedHosts -starvation-duration 180s -first-seed N` has 24 owners, 512 shards, 500 creates/s and round trips of 3 ms, with such stalls.
The utilization is modeled, as 40% divided by the share of time that remains, and no backlog builds up. A cell has seeds 1, 2 and 3, which have 7, 7 and 9 episodes. The median is 14 ms throughout.

| Rule | Evacuations | p99, ms | p99.9, ms | Maps/s | Rounds/s of an owner |
|---|---|---|---|---|---|
| None | 0 | 48, 56, 46 | 101, 112, 107 | 0.6, 0.7, 0.7 | 2.8, 2.9, 2.9 |
| Allow the utilization, as before | 0 | The same | | | |
| Allow at most 10% to an owner with the request rate of its peers | 7, 7, 9 | 21, 21, 21 | 67, 69, 72 | 1.6, 1.8, 2.3 | 3.7, 3.9, 4.4 |
| **That, and only assignments are announced to all** | 7, 7, 9 | 21, 21, 21 | 62, 68, 65 | 1.7, 1.8, 2.3 | 3.5, 3.6, 3.9 |
| That, after three late seconds instead of five | 7, 7, 9 | 21, 21, 21 | 57, 51, 60 | 1.7, 1.9, 2.2 | 3.5, 3.6, 3.9 |

The controller already polls each shard's request rate. Peers with the same rate show what that load causes, and the rule compares with their median anyway. An owner with a quarter more requests,
or without an answer to the poll, keeps the old allowance, so a hot key still moves nothing. The 10% is above the under 4% at which an earlier rule emptied owners without a fault.

**Cost.** More evacuations, and so more maps: about 6% of the simulated owners are empty at any time. [Among 840 servers](refreshes-on-840-servers.md), it emptied 79 owners in three minutes, and the p99 was a third lower than that of `c647f681`.

| Not chosen | Why |
|---|---|
| Three late seconds | The p99 is the same, and a real owner has short stalls of its own, which the model lacks |
| The loop's CPU time as the allowance | Not built. It needs a new field, and a guest kernel may charge stolen time to the thread |
| A return in fewer steps | Not built. It would halve the maps, but the steps are the fix of [bug 1061](bugs/bug-1061-share-returns-at-once.md), which only separate machines show |
| Moving half of the shards | Not built. A stall delays the remaining half just as much |

## Relapses never expired

By reading: each evacuation doubled the next period of the same process, however late it came. After seven episodes, which take an owner about two hours at that rate, each would have cost 640 s.
Five a minute would then have kept half of 100 owners empty, or as many as the limit on the receivers' utilization allows. Each minute with shards now cancels one relapse. An owner that is slow whenever it has shards still backs off.

## What a map costs

An owner runs a round of the witnesses for each map that it reads (R35). It did so ahead of its commits only if no shard moved at all, so in a large cluster the next answers of every owner waited for that round.
Now only a move of its own shards, or a change of the members or the controller, is adopted first. With 20 ms to the backend and to the witnesses, a simulated create of another owner took 64 ms twice during a move, and now takes 43 ms like any other. About one in a thousand takes 64 ms without any move or round, so the test counts rounds instead.
An independent model counted 13 such answers a second before and 5 after, among 12 real owners. **Cost:** the followers of such an owner get the map one round later, and 250 ms later once if its witnesses have stopped answering.

Two of a move's three maps concern only one owner, so only that one is told. That saves 30% of the rounds that moves cause: see the table. Of the 2.8 rounds a second that remain without any move, about 2.1 are for the periodic checkpoints of 21 shards, which could share one.

## Waiting for a healthy cluster

`tenure create` and `tenure status --wait` waited for a status without `owner_slow`, which 100 owners nearly never have. A slow owner without shards awaits no recovery, so they now return beside up to a fifth of such members, and still report them.
They do wait for an instant without a moving shard. The steps of all returns start together every 2 s, so there are such instants.
