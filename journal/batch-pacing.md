# Pacing batches by their queueing delay

[light-load.md](light-load.md) has since replaced the factor of 12.

## Problem

A log put or an append started as soon as the previous one had ended. At 4,000 creates/s the nine servers of a four-core cluster therefore
kept 1.8 of their two cores busy. With 40 gateways, 24 owners and 24 storage servers, a batch held one or two requests.

The batch itself has little to remove. In a profile at 3,000 creates/s, a backend server spent 56% of its time in system calls, 3.6% in the handler
of a put, 2.3% in that of a get, and 5.5% in the value log. An owner spent 3.0% in the backend client's put and 2.9% in its get, against 27% in
socket writes. So the client and the server were left as they are, and the number of batches had to fall.

Two earlier timers were removed, because they slowed a few clients in a closed loop: one [by the rate](pacing.md), and a
[hold of appends](extent-batching.md#many-gateways). Neither the rate nor the number of waiting requests tells those clients from a busy cluster.
Eight clients give a gateway 1,100 creates/s, and the wide cluster at 15,000/s gives it 375.

## Method

`scripts/bench-commit` on a 32-core AMD EPYC virtual machine with one disk, with the log witnesses. Variants alternated as switches of one binary.
"Four cores" is `2/3/3` with 8 KiB for 2 s. "Wide" is `40/24/24` on 24 cores with 1 KiB for 3 s. The stores were empty, and each run had 1 s of warm-up.
Each cell lists the runs. CPU time is that of all servers, in µs for each write.

## Fixed intervals

They applied only after a batch that had several requests, or for which another waited.

| Four cores | 8 clients, creates/s | 4,000/s: CPU | 4,000/s: median, ms | 256 clients, creates/s |
|---|---|---|---|---|
| None | 2,387, 2,112, 2,322 | 625, 582, 609 | 5.1, 5.5, 4.6 | 24,408, 24,730, 25,937 |
| 3 ms for both | 1,648, 1,817, 1,787 | 418, 437, 426 | 6.0, 6.7, 6.8 | 19,945, 20,856, 25,921 |

| Wide | 15,000/s: CPU | 15,000/s: median, ms | 1,024 clients, creates/s |
|---|---|---|---|
| None | 896, 838, 797 | 20.2, 20.6, 17.7 | 40,273, 38,723, 44,483 |
| 8 ms for appends alone | 838, 808, 825 | 15.3, 15.2, 15.6 | 50,474, 50,327, 45,811 |
| 8 ms for log puts alone | 759, 778, 761 | 18.3, 19.4, 20.6 | 44,078, 45,024, 41,542 |

Paced appends give the rate, and paced log puts the CPU time. Eight clients lose a quarter, as before.

## The queueing delay as the signal

A pause pays only if the receivers are the limit, and then their latency rises. `sched.BatchPacer` spaces batches by a multiple of the mean latency
beyond twice the lowest, up to 8 ms. A long round trip raises the lowest latency too, and so causes no pause.

The first version had a factor of 3. It left eight clients alone (2,055, 2,328, 2,314), but gained nothing clear in the wide cluster
(40,696, 48,946, 33,287). It also paused log batches that were large already, and 256 clients on four cores got 25,179, 21,008 and 22,234.
So the interval now ends once 16 requests are expected, and a batch that has those does not wait.

The host stalled during the first of the next three rounds (its cores waited for 1,530 s), so these tables have only the other two.
In that round the unpaced variants ran during the stall, and a factor of 12 gave 1,942 and 21,704 creates/s on four cores, and 56,008 in the wide cluster.

| Four cores | 8 clients, creates/s | 4,000/s: CPU | 4,000/s: median; p99, ms | 256 clients, creates/s |
|---|---|---|---|---|
| None | 2,402, 2,433 | 601, 591 | 5.4, 4.0; 9, 7 | 19,011, 25,197 |
| Factor 4 | 2,221, 2,228 | 569, 598 | 5.1, 5.2; 10, 9 | 22,309, 23,064 |
| **Factor 12** | 2,205, 2,283 | 448, 508 | 5.9, 4.4; 11, 9 | 23,919, 26,676 |

| Wide | 15,000/s: CPU | 15,000/s: median; p99, ms | 1,024 clients, creates/s |
|---|---|---|---|
| None | 848, 781 | 16.5, 12.7; 28, 25 | 46,012, 48,636 |
| Factor 4 | 753, 754 | 13.1, 14.9; 23, 28 | 58,619, 54,276 |
| **Factor 12** | 718, 680 | 14.2, 13.3; 24, 22 | 62,918, 66,735 |

The price is about 7% for eight clients, and 0.5 ms of the median at 4,000/s. A disk whose ordinary latency is far above twice its lowest looks busy,
and a few clients would then lose more. That was not measured, nor were separate machines.

## The result

`1e2fa7c7` and `0ead8303`, which also has the [change of idle loops](idle-cost.md), alternated three times for 3 s each. The host was busy: the cores waited for
86, 4 and 30 s in the runs before, and for 21, 5 and 113 s in those after. So only the second pair compares rates and latencies.

| | Before | After |
|---|---|---|
| Four cores, one client: median, ms | 2.16, 1.70, 1.83 | 1.94, 1.67, 1.74 |
| Four cores, 8 clients, creates/s | 1,814, 1,963, 2,311 | 1,932, 2,328, 1,908 |
| Four cores, 4,000/s: CPU | 606, 588, 601 | 476, 476, 499 |
| Four cores, 20,000/s: p99, ms | 42, 24, 19 | 32, 22, 31 |
| Four cores, 256 clients, creates/s | 12,170, 21,258, 20,982 | 18,524, 23,471, 17,398 |
| Wide, 1,024 clients, creates/s | 25,281, 50,333, 30,888 | 47,093, 58,665, 22,327 |

The saving at 4,000/s holds in every run, and a lone client is no slower. The wide cluster gained 17% in the quiet pair, against 37% above.
In the last run, 0.02% of its answers at 15,000/s were unprotected, and none in any other.

## Handoffs

At first a checkpoint was exempt only if it was in the batch before the pause began. A release commits several in series, and most arrived during a pause.
In 40 seeds of `TestReleaseWithDistantWitnessesPausesAShardBriefly`, the longest request had a mean of 97.3 ms and a maximum of 115.3, against 93.4 and 109.9
without the log's pacer. Now `WaitForCommit` ends the pause of its batch: 93.0 and 110.7 ms. That test raises the round trip after the start,
which the pacer takes for queueing until its lowest latency has followed.

## Not tried

The fence get of one batch and the put of the next could share a socket write. That needs the next put to start earlier, which is the opposite of a pause.
