# The disk's slow state, and the owners' cores

## Problem

[At 16,000 writes/s](time-on-four-cores.md#after) the disk's slow state had hit only the newest build, so that build seemed to provoke it. And nobody knew what limits four cores while the disk is fast.

## Method

Each table is from one idle 32-core AMD EPYC virtual machine, and different tables from different ones. The code is `dfb4f638` with version 12, unless a commit is named. The stores had 2 to 5 million objects.
Variants took turns every 0.6 s in random order within one running cluster. "Slice p99" is the median p99 of a variant's intervals of 100 ms. Small bodies keep the disk out of a comparison.

## The slow state limits new bytes, whatever the pattern

A test program offered 500 MiB/s of random bytes with `O_DIRECT`, in five patterns that took turns every 0.5 s. The slow state began and ended during that run, and lasted for about 8 s.

| Pattern | Other syncs/s | MiB/s in the slow state | Median before it; in it, ms |
|---|---|---|---|
| Synced appends of 128 KiB | 4,000 | 323, 339, 332 | 0.5; 1.0 |
| The same after `fallocate` | 4,000 | 359, 321, 345 | 0.5; 1.0 |
| Synced appends of 512 KiB | 1,000 | 451, 416, 443 | 0.7; 4.4 |
| Appends of 128 KiB without any sync | 0 | 468, 454, 453 | 0.1; 1.3 |
| **Synced overwrites of 288 MiB** | 4,000 | All that was offered | 0.4; 0.3 |

So it limits the bytes that go to new blocks, to about 460 MiB/s here, and each sync takes about 40 µs from that. Meanwhile everything waits: beside a cluster, a read of 4 KiB took 2.8 ms instead of 0.17.

**It begins after about 9 GiB.** These are consecutive runs of `publish:24000` on one store, each for 2 s of warm-up and 20 s, at about 470 MiB/s.

| Build | Rest before it, s | Slow from second | p99 of each 2 s outside that state, ms | p99 of the run |
|---|---|---|---|---|
| With the change below | 35 | 16 | 16 to 22, and 45 in the first | 77 |
| `1b0036b7` | 0 | 0, until 8 | 19 to 65 | 204 |
| `1b0036b7` | 35 | 17 | 15 to 37 | 122 |
| With the change | 0 | 0, throughout | | 418 |
| With the change | 35 | Not before the last interval | 15 to 20, and 42 in the last | 21 |

That resembles a host that caches the disk's image, and throttles a writer with too many dirty pages. It cannot be verified from inside, and the hosts differ: one took 50 GiB in 42 s, and then 650 MiB/s for 30 s.

It does explain the earlier results. A run of 33 s at 16,000/s writes 10.5 GiB, which is just at the limit. The bad runs had followed other writes, and the good ones of `7f9a478` had 40 s of rest.
**No pattern was built,** since four fifths of the new bytes are the bodies' two copies. Blocks that are written ahead in idle time would only lengthen the first burst.

## With a fast disk, owners lacked a core

While the disk was fast, `publish` of 8 KiB had a p99 of 16 ms at 20,000/s for 14 s, and of 19 ms at 22,000/s for 22 s. But a gateway [lent its core](time-on-four-cores.md) to the owners only while it used under 70% of it,
which ends at about 24,000/s. The owners thus lost those cores at the rates that need them, and a quarter of the gateways' time stayed idle.

| Median / slice p99, ms, with 1.5 KiB | 32,000/s | 36,000/s | 39,000/s |
|---|---|---|---|
| Owners stay on the servers' cores | 15.5 / 29.4 | 12.1 / 23.2 | 13.4 / 26.4 |
| **Owners use all cores** | 9.5 / 17.0 | 10.9 / 18.9 | 10.1 / 18.4 |
| The same, and gateways preempt them (`SCHED_NORMAL`, nice -5) | 9.9 / 19.5 | 10.6 / 20.5 | 11.2 / 20.7 |
| All servers use all cores | 11.5 / 23.0 | 11.9 / 20.7 | 12.9 / 23.0 |

With 4 KiB at 28,000/s on another machine, the first two rows had 8.0 / 14.3 and 8.9 / 16.1, so the gain needs busy servers. In closed loops of 1, 8, 32, 256 and 1,024 clients, the second row made 3, 14, 19, 7 and 2% more creates than the first.
So `1b27d9da` confines no owner, and deletes the lending. That change, applied to `1b0036b7`, then alternated with it:

| Load | `1b0036b7`: median; p99, ms | With the change |
|---|---|---|
| `publish:34000` of 2 KiB, 8 s | 15.7, 14.2, 15.2; 55, 43, 49 | 13.3, 12.0, 10.8; 49, 28, 33 |
| `publish:20000` of 8 KiB with TLS, empty store, 6 s | 10.9, 8.6; 23, 18 | 9.3, 7.8; 17, 14 |
| `cache:20000`, 4 s | 14.0, 5.4, 5.8; 75, 33, 35 | 5.4, 4.4, 3.0; 38, 28, 23 |
| `read:56000`, 4 to 6 s: the median of 12 runs, and the worst | 3.6; 20, and 360 | 4.0; 34, and 91 |
| 12 cores, 1,024 clients: thousands of creates/s | 120, 101 | 117, 107 |

**Lookups near saturation are worse.** At that rate each gateway needs its whole core. A rule that takes the core back only then was not built: a gateway's busy time includes the owners' turns on its core, so it resembles saturation at high write rates too.
The main job decided.

## Tried, and not kept

| Change | Guess | Result |
|---|---|---|
| Half the pacer's intervals | A put mostly waits for batches | Median 6.9 ms against 8.9 at 28,000/s of 4 KiB, for 50% more flushes. No gain at 32,000/s, and the limit is what counts |
| 1.5 times the intervals | Fewer wake-ups | Within 2 ms either way |
| An interval of at most 1.5 times the mean latency | Short while cores are free | 9% more for 256 clients, but 11% less in a wide cluster |
| At most 2.5 times | | Slice p99 17.3 against 18.9, but whole runs had a p99 of 39, 28, 37 against 49, 28, 33 |
| All owners start their batches at the same instants | Their puts share syncs | 11 to 18% fewer flushes, and no consistent gain in latency |
| Merges sleep or call `sched_yield`, put 128 KiB at a time, and skip the sort before a filter | Slow intervals had twice the time in merges | Slice p99 18.2 to 18.8 against 18.9. Pausing all flushes and merges gave 18.9 too, so they were not the cause |

A gateway's garbage collection takes 12 to 37 ms, about every 15 s. With a fast disk, six of them coincided with two intervals above 26 ms, at 32 and 35. That was left.

## Where the time goes

This is `publish:20000` of 8 KiB under a profiler, in µs for each write.

| | Gateways | Servers |
|---|---|---|
| Sends to clients | 11.2 | |
| Sends to nodes | 8.5, of which 2.0 copy and 2.1 wake a core | 15.2, of which 4.8 wake a core |
| Receives | 3.9 | 6.8 |
| `epoll_pwait` | 2.0 | 7.4 |
| Submission to the disk | | 6.9 |
| The rest: user code, hashes and io_uring's workers | 38 | 49 |
| All | 64 | 85 |

## What stands in the way

- **In runs of 30 s, the disk.** From about 15,000 writes/s a run passes 9 GiB. In the slow state, the p99 was above 25 ms at 20,000/s and more.
- **In shorter runs, the gateways' 56 to 59 µs.** Two cores are 80% busy at 28,000/s. 40,000/s would need 40 µs, and the kernel and the hashes alone take 33. Bodies of 1.5 KiB do reach 39,000/s, but with a p99 of about 40 ms over a run.
- **A serial writer** was not changed. One client's create of 2 KiB has a median of 1.6 ms with either placement.
