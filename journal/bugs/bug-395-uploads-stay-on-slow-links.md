# Bug 395: uploads stay on slow storage servers while healthy ones are idle (fixed)

**Found by** an independent model, testing the fix of [bug 187](bug-187-window-after-a-bandwidth-drop.md), which made it worse.

**How it showed.** The links of four of six storage servers dropped to 4 Mbit/s, and eight gateways each got sequential PUTs of 2,000 KiB. In three runs 8 of 114 failed, and the slowest took 31 s to over 40 s.
With `43cfe07`, 4 of 137 failed, and none took over 10.1 s. With the same servers paused, none failed.

**Cause,** from reading the code, and not traced. A chunk that advances to two slow servers is repeated only once, after 10 s, and that repeat may go to slow servers too.
From the third attempt on, progress still prevents a repeat, but no longer extends the timeout.

**What failed.** Real processes, two runs each, with a client timeout of 40 s:

| Build | Failed | Slowest in each run |
|---|---|---|
| Unchanged | 6 of 70 | Both over 40 s |
| Every advancing attempt is repeated after 2 s, if some volume seems healthy | 7 of 75 | Both over 40 s |
| That, and every attempt's progress extends the timeout | 3 of 79 | 27 s, and over 40 s |

With all six links slow, at most one of eight uploads succeeded within 40 s in each build.
Neither change removed the failures or the long waits, so neither was kept. Bug 187's fix stays, since that bug failed many more requests.

## Repeats that followed the latency (`2c98f63`, reverted)

A trace showed two more causes. A repeat went to a random volume among those that seemed healthy, and a slow server seemed healthy until this gateway had an overdue append there.
So all five or six attempts could miss the healthy volume. And in some runs the two healthy servers shared no open volume.

**The attempt.** A gateway keeps each server's last latency for a large append for 30 s. A repeat goes to the equally healthy volume with the lowest.
An advancing chunk is repeated after 1 s if neither server of that volume is known to be slow. Both apply only if some server has stored a large append within 0.4 s since the chunk began.
Without that evidence all servers, or the gateway's own link, may be slow, and the code behaves as before: three tests of slow disks gave the same totals over 48 seeds.

Real processes, with up to 15 clusters on four cores. "After" includes the fixes of bugs 398 and 399.

| Case | `15bf3d2` | After |
|---|---|---|
| Four of six links are slow, and the other servers share a volume; five runs | 15 of 144 fail or exceed 40 s | 2 of 177. The slowest of each run took 21 s to over 40 s |
| The same, and they had shared no volume before the fault; two runs | 12 of 51 | 9 of 42 |
| Five of six links are slow; two runs | 14 of 17 | 13 of 16 |
| The gateway's own link has 10 Mbit/s; four uploads of 4 MiB | 30 s | 29 s |

**Why it was reverted.** An independent model gave a gateway an uplink of 40 Mbit/s, and clients with bodies of 4 MiB and 300 KiB. The small appends counted as evidence of a fast server, so chunks were sent again over the same link.
In three runs the goodput fell from 18.8 Mbit/s to between 13.3 and 14.3, and in two the slowest PUT took 7 and 9 s instead of 3. One slow link is likelier than four.

**Cost.** A chunk on two slow servers may be repeated after 1 s instead of 10 s, which adds garbage and a piece. A repeat may take a faster volume of another class.
`scripts/bench-overload ROLE overload-3 flood-large` ran for both builds at once on four cores, with half the default limits, a fixed `CAPACITY` and 15 s of overload. Each cell has one figure for each run.

| Limit and figure | `15bf3d2` | After |
|---|---|---|
| Storage: goodput, divided by `CAPACITY` | 0.49, 0.11, 0.18 | 0.45, 0.19, 0.87 |
| Storage: large uploads/s | 0.2, 0.33, 0.47 | 0.33, 0.47, 0.13 |
| Storage: failed large uploads | 24, 41, 36 | 29, 61, 28 |
| Gateway: goodput, divided by `CAPACITY` | 0.39, 0.51, 0.71 | 0.42, 0.55, 0.44 |
| Gateway: large uploads/s | 0.33, 0.2, 1.47 | 0.47, 1.13, 2.13 |
| Gateway: failed large uploads | 257, 254, 249 | 253, 257, 236 |

The noise exceeds the differences. No answer was wrong. The failures that were inspected were the load generator's timeouts.

Even with it, a gateway whose only chunks were on two slow servers had no such evidence, and repeated them after 10 s on a random volume.
A prototype that needed no evidence passed it in all eight seeds, and none of 138 real uploads failed. It was not kept: by reading, a gateway whose own link is slow would send each chunk up to five times to a large cluster.

**Left to try.** The evidence could scale each latency to a full chunk. Gateways could learn the servers' latencies from each other, or from small probes. The controller could open a volume on two fast servers that share none.

## Probes of the links

A gateway whose chunk is on a slow link now sends 16 KiB to up to six other servers, and moves the chunk only to a volume whose servers have all answered fast enough.
Without a fast server in the attempt itself, that means a rate at which all of the gateway's pending chunks would have been sent twice by now, which its own slow link cannot show. This replaces the blind repeat after 10 s.

Real processes as above, for 30 s, with up to seven clusters on a busy machine. A run is clean if no upload fails.

| Build | Clean runs | Slowest upload of each clean run |
|---|---|---|
| Before | 0 of 4 | |
| The [attempt runner](../attempt-runner.md) alone | 0 of 2 | |
| Probes, only for a chunk that has no fast server | 6 of 9 | 3 to 26 s |
| Probes also choose the volume of a failover | 3 of 7 | 3 to 12 s |
| **And a chunk on a slow link never moves without them** | 22 of 32 | 2 to 14 s |

The differences between the last three rows are within the noise. The last is the simplest rule, and a trace of the others showed failovers that paired a fast server with one slow server after another.
In eight of the last row's ten other runs, all eight gateways failed together, from the start or once about one volume's capacity was stored.
Eight runs logged the open volumes. The one such run among them had lost the only volume that the healthy servers shared. In another, 3 of 136 uploads failed although they shared one, which was not traced.

**Cost.** With a gateway's own link at 40 and 6 Mbit/s, the goodput was 17.4 to 19.6 and 2.6 to 2.7 Mbit/s, against 19.2 to 19.7 and 0.4 to 2.7. With all six links at 10 Mbit/s and 12 gateways, it was 11.4 to 19.4 Mbit/s in eight runs with probes, and 12.4 to 18.1 in six without.
With one slow link of six, the slowest upload took 0.45 s in both.

**What remained.** Nothing opened a volume on two fast servers that share none.

## A volume on request

A gateway whose probes find enough fast servers, and no volume on them, names them in its heartbeat, and the planner opens one. With ten servers, one simulated seed in four still took 16 s:
a round probes six, and both fast ones had to be among them. A round now repeats the two fastest of the previous one, and takes the others in turn. All of 24 seeds then took under 2.5 s.

Real processes as above, for 15 s or 250 uploads, on a machine with a load average of 130 to 400:

| Build | Clean runs | Uploads that failed or took over 40 s |
|---|---|---|
| Before | 2 of 6 | 29 of 489 |
| Volumes on request | 2 of 6 | 9 of 945 |
| **And gateways remember slow links** | 12 of 12 | 0 of 2,780; the slowest took 16 s |

A trace of the second row showed the cause of the failures that had "not been traced". A chunk waited for transfer permits at two slow servers, behind the abandoned chunks of other uploads. It was not in transit, so nothing moved it,
and each new chunk went to a slow server again, since a server counted as slow for 1 s. A server whose link a chunk has left now gets no chunk for 8 s, and a chunk that is queued there moves too.
Moving every queued chunk was not tried: under overload all servers have queues, and fast probes.

**Limit.** The fast servers must be on as many hosts and zones as a volume needs.
