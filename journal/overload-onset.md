# The first seconds of an overload

## Problem

`TestOverloadOfEachRoleKeepsGoodputAndOwnership` requires a p99 below 1 s for a light access key beside a load of three times the capacity. With four gateways and owners as the limit,
that p99 was 813 to 1,018 ms over eight seeds at `49f4ae9e`. Once log batches were copied to witnesses and paced, it was 909 to 1,117 ms, and the default seed failed.

## Cause

A trace of the gates showed that the light key never waited in them. Their base latency was 248 ms before the overload and 497 ms 1.5 s into it, so the windows grew while they should have shrunk.
A gate takes the latency of a request that was admitted at under half of its window for base latency. But a write passes its owner's queue once for each round trip of its commit,
so the last requests before an overload wait behind the first ones of it. The false base then needed 3 s to decay.

## Options

The light key's p99 in six or eight seeds. The model is `TestLatencyThatIsNoQueueingKeepsTheCapacity`, in which a cluster's latency jumps by 400 ms without any queue.

| Change | p99, ms | Model |
|---|---|---|
| None | 909 to 1,117 | Passes |
| The base decays twice as fast | 849 to 1,014 | Passes |
| Also, the added queue falls to nothing at twice the target | 863 to 1,029 | Passes |
| Windows shrink twice as fast | 900 to 1,057 | Passes |
| A base is learned only below a quarter of the window | 851 to 1,095 | Fails |
| The load of a sample is the higher of those at admission and release | 728 to 861 | Fails: up to 14,000 refusals at 0.9 C |
| If the load has doubled meanwhile, the sample raises the base to at most 250, 312 or 375 ms | 835 to 930 | Fails for a cold gate |
| If it has grown by half, to at most 250 ms, except in a gate's first round trip | 761 to 878 | Fails for a warm gate |
| **The same, to at most 312 ms** | 812 to 886 | Passes |

The first four were guesses that preceded the trace. A gate cannot tell the start of an overload from a jump of the base latency, so this is a trade-off: a warm gate learns a jump
to much more than 400 ms only after its window has halved. Steps of transfers are exempt. All figures are simulated; real processes were not measured.

## The baseline of the test

The p99 after the overload must be below 1.5 times a baseline, which was the p99 of the 2 s after the measurement of capacity. With storage servers as the limit, that ranged from 81 to 276 ms,
and usually held the backlog of that measurement. It now comes from a whole flush interval of a control run, and ranges from 134 to 174 ms. Its mean fell in all six cases, by 4 to 38%.

## Left open

With two gateways and storage servers as the limit, the light key's p99 exceeded 1 s in 3 of 24 seeds before the changes above, with a median of about 720 ms. A server that lags is avoided for a second, which sends
all batches to the others. With that avoidance disabled, the highest of 16 seeds was 822 ms. Choosing among three volumes in place of two left 969 ms. Neither was kept: the first is needed for slow disks.
