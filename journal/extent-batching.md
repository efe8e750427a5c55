# Packing bodies into appends

## Problem

A synced append costs about 130 µs of CPU on each of two servers, whatever its size. One for each 8 KiB body would
exceed the whole budget of a create. Waiting for a full batch would delay a lone client.

## Options

A gateway keeps `PipelineDepth` appends in flight, and collects bodies behind them. `BenchmarkWrite` in `internal/extent` runs the client and real
storage servers in one process, with pacing on. Ranges are three runs on an idle 32-core AMD EPYC virtual machine, with `GOMAXPROCS=8`.

| Writers | Depth | Bodies per append | CPU per body, µs | Bodies/s | Median, ms |
|---|---|---|---|---|---|
| 16 | 1 | 4.2 | 122–152 | 9,100–12,000 | 1.3–1.7 |
| 16 | 2 | 2.7 | 161–192 | 10,800–12,900 | 1.1–1.4 |
| 16 | 4 | 1.6 | 187–256 | 10,000–11,800 | 1.3–1.5 |
| 16 | unlimited | 1 | 245–287 | 7,000–9,900 | 1.5–2.1 |
| 128 | 1 | 36–41 | 30–38 | 34,000–37,400 | 3.3–3.6 |
| 128 | 2 | 31–33 | 33–42 | 29,200–33,600 | 3.7–4.5 |
| 128 | 4 | 26–33 | 31–40 | 28,900–32,100 | 3.9–4.4 |
| 128 | unlimited | 1–11 | 39–184 | 13,300–30,300 | 4.0–8.9 |

On 62 machines at 51,000 writes/s, a depth of 4 lowered the median from 24.1 to 22.5 ms. It raised the storage servers' cost from 121 to
155 µs, and the p99 from 53 to 57 ms (one run each).

## Decision

Depth 2. Depth 1 is cheaper, but every body then waits behind one slow append, and a few writers get less throughput. Replaces have their own
batches and volumes, since their bodies soon become garbage. At high rates, [pacing](pacing.md) takes over.

## Hedges need a budget

A slow append is repeated on another volume. In the first run at full scale, two gateways had saturated links. Every append was slow there, so each was
sent again, which slowed the link further, until the gateways held 22 GB of queued frames. Hedges are now limited to a tenth of the appends after a burst,
and a process queues at most 512 MiB for all its connections together.
