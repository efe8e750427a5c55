# The access log

## Problem

To trace a poisoned build, an operator needs the writer's address and the artifact's readers, which no stored version can hold.
The log must never delay a request, never hold a secret, and cost at most 5% of the throughput.

## Options

| Option | Result |
|---|---|
| `log/slog`'s JSON handler | 2.6 µs and 4 allocations for a line (`BenchmarkStandardHandler`), and it writes under its lock |
| Formatting by hand into the pooled request | 0.45 µs and no allocation (`BenchmarkAppendLine`). Chosen; `FuzzLine` checks it against `encoding/json` |
| A channel of entries, formatted by the writer | Not built. The entry's slices belong to a pooled request, so each would need a copy |
| One buffer for each event loop | Not built. The single mutex covers only a copy of about 400 bytes, and keeps the lines in the order of the responses |

Both micro-benchmarks ran once, on a busy machine.

## Measurement

`scripts/bench-access-log`, alternately off and on, with one gateway saturating two cores of an otherwise idle 32-core machine:

| Run | Off, operations/s | On | Difference |
|---|---|---|---|
| 1 | 20,478 | 20,607 | +0.6% |
| 2 | 20,262 | 19,443 | −4.0% |
| 3 | 19,944 | 21,726 | +8.9% |
| 4 | 20,195 | 22,537 | +11.6% |
| 5 | 22,419 | 23,209 | +3.5% |

The log cannot make a gateway faster: the machine sped up during the series, and the noise exceeds the cost. The gateway used 89 to 106 µs
of CPU time for each write, so the formatting is about 0.5% of it. The 5% bound holds while a request costs a gateway more than about 15 µs;
measure again if it gets that cheap.

## Secrets

The first design logged the key ID that a request claimed. A user who swaps the user name and the password would then log the secret,
so the ID is logged only if such a key exists. For the same reason a copy's source is cut at `?`.

## Cost in the second release

The log's cost is below the variation between runs. One gateway that saturated two cores of an AMD EPYC virtual machine completed 19,440 to 23,210 operations/s
with the log, and 19,940 to 22,420 without, in five alternating runs of `scripts/bench-access-log on -d 10s -c 1024` and `off`. No line was dropped.
