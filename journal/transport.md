# The transport between nodes

## Problem

Each request makes one call to an owner, with about 200 bytes. At 200 µs for a whole create, that call must cost a few.

## Options

Commit `29a28fc` has a unary gRPC transport behind the same interface, and `0c4d415` removes it. The alternative is a 20-byte frame header on TCP, with
MessagePack messages, and one system call for all frames that are queued. `BenchmarkCall` gives the CPU of both ends for each call in µs, in three runs
on an idle 32-core AMD EPYC virtual machine, with `GOMAXPROCS=4`.

| Attachment | Callers | gRPC 1.86 | Frames | Frames with TLS |
|---|---|---|---|---|
| none | 1 | 197–338 | 29–41 | 43–74 |
| none | 16 | 103–118 | 10–12 | 12–13 |
| none | 256 | 79–100 | 4.2–4.9 | 5.1–5.7 |
| 8 KiB | 64 | 82–109 | 8–10 | 16–22 |
| 1 MiB | 4 | 1,490–1,850 | 540–640 | 1,510–1,830 |

A gRPC stream with our own call IDs would be cheaper than unary calls. It was not built, since it would keep most of the code and add HTTP/2's flow control.

## Decision

Frames. gRPC alone would take half of a create's budget. It also starts a goroutine for each call, whereas an owner decides a request on the reading
goroutine. The cost is about 1,200 lines for framing, handshakes, timeouts and bounded queues, with a fuzzed decoder. [node-tls.md](node-tls.md) has the cost of TLS in a cluster.
