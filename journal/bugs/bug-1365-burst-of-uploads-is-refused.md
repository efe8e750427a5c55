# Bug 1365: an idle gateway refused a burst of small uploads

**Found by** an independent model.

**How it showed.** Bazel starts up to 10,000 uploads for one output directory. With a memory limit of 2 GiB, a build of 20,000 files of 20 KB was refused 56,000 times, and not cached.

**Cause.** Each call reserved its whole window, 280 KiB with its state, before its sender or its size was known, and that reservation never waited. A compressed upload then reserved three times its size plus 64 KiB.

**Fix.** A call holds 12 KiB, its headers and the frames that have arrived (bug 1350), in a share of its own. While that share lacks twice the usual headroom, the connection's input waits in the socket.
A call's first message waits in the same way for the share that processes it. An upload reserves twice its size, in one step that waits.

These are single builds on four cores, with compression. The refusals are counted in Bazel's gRPC log.

| Bazel | Limit | Files | `c647f681` | After |
|---|---|---|---|---|
| 7.7 | 2 GiB | 20,000 of 20 KB | 35,310 refusals, not cached | None, cached |
| 9.0 | 2 GiB | 20,000 of 20 KB | Not run | None, cached |
| 7.7 | 1 GiB | 10,000 of 20 KB | Not run | None, cached |
| 7.7 | 2 GiB | 8,000 of 150 KB | 35,084 refusals, not cached | 10,347, cached |
| 7.7 | 2 GiB | 1,500 of 1 MB | 8,721 refusals, not cached | 8,644, not cached |

The last two bursts take longer than the 1.5 s that a request waits, and their windows alone exceed the budget: see bug 1475.

**Tests.** `TestBurstOfUploadsWaitsForMemory`.
