# Patches that the owner applies

## Problem

A manifest must take 5,000 writes/s. A compare-and-swap loop gets one success per read and write in sequence: about 300/s on loopback, and far fewer
over a network. So the owner has to apply the change itself, and share one body and one log record among many changes.

## Applying a patch

One member of a 64 KiB manifest with 1,024 members, on one core of a busy machine (`BenchmarkPatch` in `internal/metadata/jsonpatch`):

| Option | Cost |
|---|---|
| evanphx/json-patch v5, which parses and encodes the document each time | 2,800 µs for each patch, so 350/s |
| **A tree that stays in memory, over jsontext's validated text** | 2.1 µs for each patch, and 14 µs to encode once for each group |

A value stays text until a path enters it, which also preserves numbers and escapes without any care. An undo log makes a patch atomic. The library remains as the
reference of a differential test.

## Ordering a group among puts

An optimistic group, which starts again if a put commits while its body is stored, would starve beside a stream of replaces. So a group holds its key's queue, as a decision that
waits for a backend read already does. The price is that a put waits for a group's storage write.

That price turned into an outage when an owner was cut off from the storage servers. It needs none for its lease, so it kept its shards, and the simulation showed patches and the
puts behind them waiting for the whole cut. The owner's storage calls now time out after 2 s, and it then has another metadata server transfer the body.

A second mistake came later. When key queues moved to the event loop, the group's parsing moved with them, and no test noticed, since the simulator has no CPU time.

## Measurements

`BenchmarkPatches` in `test/patches`: one 32-core machine, every connection through a delaying proxy, 2,000 writers, 5% of replies discarded, three runs. No patch was lost or applied twice.

| Round trip | Load | Patches/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 3.4 ms | 64 KiB, 5,000/s offered | 4,951–4,991 | 28 | 49.4–49.7 |
| 3.4 ms | 64 KiB, 20,000/s offered | 19,881–19,949 | 34–36 | 64–67 |
| 4.7 ms | 64 KiB, closed loop, the owner is killed | 36,953–38,967 | 41–42 | 91–100 |
| 4.7 ms | 1 MiB, closed loop, the owner is killed | 24,645–25,973 | 65 | 142–159 |
| 3.4 ms, on 10 cores of a busy machine | 64 KiB, 5,000/s for 60 s, the owner is killed | 4,974–4,995 | 33–47 | 131, 946, 1,036 |

- The first proxy used `time.Sleep`, and its "3 ms" was 4.7 ms, because an idle Go process rounds sleeps up. It now uses a timerfd. The closed-loop rows predate that and the event loops.
- The p99 without a fault is that of the 5% of patches that are sent twice. A retry is therefore answered after a fence check, without waiting for its group's body.
- The p99 of 50 ms is missed through a kill. The longest request took 0.5–1.9 s, which is 1% of a minute or more. In the one run whose logs were read, the owner was also the controller, and the election took
  0.25 s of 0.88 s.
- On loopback, 10,000 creates/s had a p99 of 7.7 ms alone. Beside 5,000 patches/s of a 4 MiB document it was 15–27 ms. Beside 20,000 patches/s of 64 KiB it was 10 ms in one run, and 387 and 477 ms in
  two runs of 2.5 s that began with a backlog. The cause of that backlog was not found.
