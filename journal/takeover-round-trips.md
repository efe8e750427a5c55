# A takeover over slow links

## Problem

On [separate machines](where-the-time-goes.md) at 205,000 writes/s, one owner's fault cost requests 3.4 to 4.9 s, although its seal began after 0.5 to 0.8 s. On one machine it cost less than 1.05 s.

Bandwidth was not the cause: a successor needs a few MB. But on those loaded machines a small backend call took 11 to 35 ms on average, and a read of the index or the log 30 to 140 ms, against a bare round trip of 3 to 6 ms.
A takeover made about 25 calls in sequence. The logs and the host samples of `b6ca44ba` give:

| | Kill | Pause | Controller's pause | Host destroyed | Calls in sequence, and their limit |
|---|---|---|---|---|---|
| From the seal's start until a successor has the map, s | 0.71 | 0.42 | 0.33 | 0.33 | 8 for the seal, 3 for the map and 2 to read it. R9, R12 and R35 order all but about three |
| The median successor reads the log | 0.54 | 0.20 | 0.23 | 0.26 | 3 to 6. None is needed after the map |
| It serves, including that read | 0.80 | 0.43 | 0.35 | 0.43 | 1 more for the manifest, and 3 for the checkpoint, which R10 needs |
| The last successor serves | 1.42 | 1.45 | 1.65 | 1.93 | |
| Its steal time | 26% | 40% | 59% | 61% | |
| Why it was chosen | It had recovered from slowness 1 s before, had no shard, and got four | It had the usual share | The same; its starvation began around the fault | It had just got its shards back after slowness | |
| From then until the longest request ended, roughly | 1.0 | 0.6 | 1.8 | 0.4 | One write, of 3 to 4 calls |

## Changes

`TestSuccessorsServeSoonAfterTheSealOverSlowLinks` simulates eight owners whose round trips take 50 ms, with a log of 400 batches and many filters for each shard. It models no CPU time and no bandwidth.
Each row includes those above it. The figures are means of five seeds, with the worst in parentheses, in ms.

| Change | Crash: from the map until all serve; longest request | Pause: the same |
|---|---|---|
| None | 474; 1,786 (2,010) | 451; 2,470 (2,572) |
| The whole replay and the filters precede the map | 325; 1,575 (1,709) | 328; 2,322 (2,385) |
| The manifest is not read again | 236; 1,510 (1,655) | 232; 2,185 (2,341) |
| Calls stay parked for the first 500 ms of an open | 237; 1,369 (1,488) | 232; 2,059 (2,159) |

- **The replay.** Successors had read only their own stripes early. They still read the checkpoint table and exchanged the records after the map, and so all waited for the slowest of them. They now replay through the highest listed batch,
  and use the result only if the seal chooses that end and the map gives them those shards. A false suspicion costs that exchange in addition.
- **The preparation is repeated when the seal begins.** A false suspicion had suppressed it for 5 s. After a kill no filters had been loaded, to spare a saturated link. They now follow the log, which on such a link outlasts the seal.
- **Parking.** A successor refused the backlog after 100 ms. After two refusals a request waits until another one has an answer, which added a whole write. The simulated resends fell from 1.23–1.58 for each request of the outage to 1.08–1.13 after a crash.
  A shard that takes longer to open still refuses after 100 ms, so that its calls do not hold the permits of the owner's other shards.
- **The choice of successors.** A member that is suspected, or was slow within a minute, gets no shard of a sealed log while most others are neither. That would have avoided two of the four last successors above. It has no timing of its own.

## On separate machines

A later run had 200 million objects and 205,000 writes/s. Its owners were restarted with these changes, so the two builds did not alternate. Each cell has two faults, in seconds.

| | `db6b71ef` | With all four changes |
|---|---|---|
| Kill: the last successor serves; the longest request at the median load machine | 0.92, 0.48; 1.29, 0.75 | 0.62, 0.35; 1.34, 0.51 |
| Pause: the same | 1.06, 1.14; 1.33, 1.38 | 0.83, 0.89; 0.95, 1.04 |

From its map, the last successor needed 114 to 284 ms in six faults before, and 70 to 181 ms in the four after. Its read of the log fell from 54–189 ms to none after a pause, and 11 and 58 ms after a kill, whose seal and map took only 70 and 95 ms.
One more kill of the old build, three minutes later, had a last successor of 1,032 ms.

**Most of the difference from the first run is not due to these changes:** the old build already met the targets here. No successor of the new build was as slow as the last ones above, so that case is unmeasured, and one whose starvation has only just begun is still chosen.

## What was not built

- **Ranking successors by utilization.** Only one of the four stood out by it beforehand (76%, against a median of 45%). The others had 4%, 45% and 49%. It also changes between the preparation and the map, which wastes the prefetch.
- **A larger share of a gate for the backlog.** With the successor's other requests in flight, the share already admits a shard's backlog in one or two rounds. A first simulation without those requests made the gate look like the largest cause.
- **A shorter seal.** It is now the largest stage, at 13 of about 20 calls with its map. The controller logs `seal_ms` and `map_ms`. The map could travel in its announcement, and the tail be read together with the highest batch.
