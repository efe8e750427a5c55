# The latency of a light load

## Problem

Since `7f9a478` the median at 4,000 creates/s on four cores had risen from 3 ms to between 4 and 6. With 40 gateways, 24 owners and 24 storage servers at 10,000/s, it had risen from 7 to 12.
Two things had been added in between: the [copies of log batches](log-copies.md), and the [pacer](batch-pacing.md) of appends and log batches. The goal was to be within 10% of `7f9a478`, with no loss at the peak.

## Method

All runs are on an otherwise idle 32-core AMD EPYC virtual machine with one disk, on empty stores. "Four cores" is `tenure up` with 8 KiB bodies. "Wide" is 40/24/24 on 24 cores with 1 KiB.
Variants were switches that a running cluster read from a file, and each load took 0.8 to 1 s. A cell lists three runs, each on a new cluster. Only rows of one table compare, and differences below 15% are noise.

## Finding the cause

| Median, ms | Four cores, 4,000/s | Wide, 10,000/s | Wide, 1,024 clients, thousands/s |
|---|---|---|---|
| `7f9a478` | 3.5, 3.9, 3.0 | 7.5, 7.0, 10.2 | 58, 53, 41 |
| `22c2a533` | 4.0, 5.9, 4.7 | 12.1, 13.7, 17.2 | 64, 67, 69 |
| Without the pacer | 3.7, 3.6, 3.3 | 8.7, 10.8, 17.8 | 50, 56, 48 |
| That, and storage and backend servers also use the gateways' cores | 3.4, 3.6, 3.0 | | |
| That, and two copies instead of three | 3.2, 3.8, 3.2 | | |
| An interval of at most twice the mean latency | | 10.8, 11.7, 11.0 | 60, 66, 51 |
| That, with timers finer than 1 ms (`epoll_pwait2`) | 3.7, 4.0, 3.5 | | |
| A factor of the mean latency over the lowest | | 14.0, 10.7, 12.4 | 56, 58, 51 |

The host was busy during the third wide run. So the pacer was the cause on four cores, and the wide cluster needs it at its peak.

It took the mean latency beyond twice the lowest for queueing, and multiplied that by 12 or by the size of the last batch, whichever was larger. But an idle disk's mean is already about twice its luckiest sample:
pacers logged means of 0.63 to 0.93 ms beside lowest values of 0.32 to 0.37. A surplus of 0.3 ms thus became an interval of 4 ms. The delay then enlarged the batch, which raised both the latency and the factor.

My first guess was the servers' two cores, which the commits fill. Lending them the gateways' cores gained nothing clear, so it was not built.

## A factor from the rate

A delay saves much only if many requests share it. Let *n* be the number that arrive during one mean latency. Unlike the size of a batch, it does not count the arrivals during the delay.

| Factor | Four cores, 4,000/s: median, ms | 24,000/s: CPU, µs | Wide, 10,000/s: median, ms | Wide, 1,024 clients, thousands/s |
|---|---|---|---|---|
| `7f9a478` | 2.9, 3.4, 2.9 | | 7.2, 7.7, 8.5 | 56, 49, 58 |
| 12, or the batch's size | 5.2, 4.1, 4.1 | 124, 118, 129 | 12.9, 14.0, 12.5 | 64, 62, 57 |
| *n* | 3.5, 3.6, 3.3 | 130, 131, 132 | 10.4, 11.1, 13.6 | 62, 61, 53 |
| 2*n* | 3.6, 3.3, 3.8 | 122, 127, 124 | 9.2, 12.1, 11.7 | 64, 59, 55 |
| 4*n* | 3.5, 3.9, 3.1 | 127, 125, 120 | 10.3, 10.9, 11.5 | 65, 65, 60 |
| ***n*², chosen at `6373b053`** | | | 7.6, 9.2, 13.1 | 67, 64, 58 |

The square stays out of a light load, and reaches the old intervals at a high one. Its price is CPU time that was idle: at 4,000/s a write takes about 660 µs instead of 540.

## What remains in the wide cluster

| Wide, 10,000/s; each run is the median of three loads | Median, ms |
|---|---|
| `7f9a478` | 6.7, 6.5, 6.3 |
| The old factor | 9.9, 10.2, 11.5 |
| *n*² | 9.3, 8.6, 10.6 |
| That, with witnesses that answer without writing | 6.1, 7.6, 9.2 |
| A log batch overlaps the previous one after 2 ms instead of 4 | 8.8, 9.7, 10.8 |
| After 1 ms, with three puts in flight | 7.9, 8.6, 10.0 |

A fence get takes 0.3 ms there, an append 2.1 to 2.6, a log put 3.2 to 4.1 and a copy 2.8 to 3.6. So the loops keep up, and the one disk of all 91 processes does not: the appends alone are 17,000 syncs a second.
The witnesses add theirs, and a commit waits for the slowest of three. That is the price of [bug 15](bugs/bug-15-snapshots-of-current-boots.md)'s fix, so this goal is missed.

## The hold of frames

On four cores, half of the hold or none changed the median at 4,000/s by less than the noise. At 12,000/s it was 6.4, 6.1 and 6.3 ms with the hold and 5.2, 5.6 and 5.0 without, but a second comparison showed the opposite.

A model of one pair at the full size's rate (210 puts and 60 lookups a second, appends every 5 ms) compared rules for ending a hold. It has no CPU, so it ranks only the wait against the packets.

| The hold ends | Mean wait, ms | Segments for each put |
|---|---|---|
| With the first reply, or after the mean reply delay, as now | 2.7 | 1.23 |
| After three quarters of that delay; half of it; at once | 2.3; 1.5; 0 | 1.33; 1.48; 1.70 |
| Also when a request arrives, and no other is expected in time | 2.3 | 1.28 |
| By that rule and the timer, but not by a reply | 2.5 | 1.19 |

I had expected the last two to save 2 ms at an equal number of packets. They save about 0.2 and 0.3, and were not built.

## Shorter waits on separate machines

With 10 gateways, 6 owners and 43 storage servers, the hold and the two batches were most of a put's time beyond its round trips, and 40 to 54% of the cores were idle. So two variants spent some of those.
`d90a1221` halves the hold. `6f18f84b` also lets appends and log batches overlap after 2 ms instead of 4, and about halves the pacer's intervals. They alternated for 22 s each at 50,000 writes/s with lookups.

| | Create: median, ms | p99, ms | An owner's packets, thousands/s | Its cores, with the tunnel | The highest steal of a gateway; an owner, % |
|---|---|---|---|---|---|
| **Neither** | 20.7, 21.9, 20.6 | 40, 45, 40 | 13.1, 12.7, 12.6 | 1.18–1.24 | 6, 18, 5; 5, 14, 5 |
| Half of the hold | 21.4, 20.7, 20.1 | 66, 58, 38 | 12.7, 13.0, 13.6 | 1.25–1.29 | 34, 12, 7; 8, 20, 4 |
| And shorter intervals | 19.6, 18.3, 17.7 | 49, 39, 36 | 18.2, 18.6, 18.7 | 1.48–1.51 | 25, 10, 5; 11, 7, 7 |

Half of the hold gains about 0.5 ms, since a pair that busy soon has its 1 KiB. The full size has a quarter of that rate for each pair, which was not run. The shorter intervals gain 2.5 ms, but cost an owner 45% more packets
and a fifth more CPU time, and owners on starved hosts already cause the tail. They also lose at the peak, as the next table shows. So `5970b4dd` removed both.

## Result

These are whole builds: `04075c89`, that with the change of `6373b053`, and that with both variants. Their order rotated, and each load took 1.5 or 2 s. The host withheld time in parts of the second and third runs.

| | `7f9a478` | Before | **After** | With both variants |
|---|---|---|---|---|
| Four cores, 4,000/s: median, ms | 3.4, 3.6, 3.6 | 4.5, 11.1, 4.7 | 3.5, 3.7, 2.9 | 4.8, 3.7, 3.3 |
| One serial writer, creates/s | 655, 616, 671 | 598, 463, 604 | 693, 621, 718 | 247, 559, 662 |
| Wide, 10,000/s: median, ms | 5.1, 13.7, 6.6 | 9.8, 11.1, 11.2 | 8.3, 9.3, 9.6 | 8.5, 8.3, 19.2 |
| Four cores, 29,000/s: p99, ms | 28, 40, 40 | 21, 90, 22 | 16, 27, 24 | 64, 27, 68 |
| Four cores, 256 clients, thousands/s | 26, 25, 27 | 27, 20, 28 | 26, 28, 30 | 28, 27, 22 |
| Wide, 1,024 clients, thousands/s | 58, 21, 55 | 70, 68, 69 | 68, 67, 65 | 65, 62, 55 |

The first two rows meet the goal. The pacer never delayed a serial writer, so the change does not explain that row: in the first comparison above, `22c2a533` already had 606 to 620 against 575 to 642.
The third row misses it by about half in the quiet runs. The peak on four cores is level. The wide cluster's is 2 to 5% lower here, and was level where both factors ran in one cluster.
