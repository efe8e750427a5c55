# The load generator

## Problem

The targets need 100,000 creates/s of 8 KiB and 150,000 reads/s from 8 cores, with every answer checked. That is 80 µs
and 53 µs of CPU per request. A create spends about 20 µs on MD5 and SHA-256 and about 17 µs in system calls. The
generator must also verify 200 million objects afterwards, from other processes.

## Content without state

A key is the AES permutation of (seed, client index, key number) with a checksum, and a body is an AES-CTR stream of
the same values. A report therefore needs only a count and the few unacknowledged numbers. A key can also be decoded,
so a listing is reconciled by counting: listed keys are distinct, each is attributed to a run, and the expected count of
each prefix is computed by permuting every number. A prefix for each run would have been simpler, but new keys would not
interleave with the prefill, which favors any index that skips by key range.

Sizes do not depend on the seed. The hottest Zipf key takes about a tenth of the reads, and its size could be anything
up to 700 KiB, so runs with different seeds would not be comparable.

## What was tried

The server was a fasthttp handler that hashes and keeps the first 100,000 bodies. The generator ran on 8 cores of a
32-core machine with other work on it (load average 4 to 8). Each figure is one run of 3 s, so differences under about
15% are noise. Closed loops have 256 workers.

| Version | Creates/s, closed | Reads/s, closed | Offered 100,000 creates/s | Offered 150,000 reads/s |
|---|---|---|---|---|
| `fasthttp.HostClient`, a goroutine per operation | 134,000 | 142,000 | 98,000, p99 967 ms | 69,000, p99 5,177 ms |
| At most 64 unstarted goroutines; a 16 KiB read buffer; the server's 404 fixed | not run | 157,000 | 92,000, p99 259 ms | 133,000, p99 766 ms |
| Requests written directly; workers reused, last in first out | 115,000 | 190,000 | 100,000, p99 4 ms | 154,000, p99 128 ms |
| The response buffer kept (current) | 133,000 | 194,000 | 100,000, p99 33 ms | 150,000, p99 16 ms |

The steps combine several changes, and their separate gains were not measured.

- The first open loop collapsed at rates that the closed loop sustained. The profile showed dials and page faults. Go
  polls the network only when its run queues are empty, so a burst of new goroutines delays the responses that would free
  connections, and each new goroutine dials. Bounding the goroutines that have not yet run removes the feedback.
- A tenth of the closed loop's CPU went to dials too. That was the test server: its 404 for HEAD had no
  `Content-Length`, after which fasthttp closes the connection.
- A goroutine per operation grows a new stack each time (`runtime.pcvalue` in the profile), so workers are reused.
- Wrong guess: `Response.SwapBody` does not make fasthttp read into the given buffer. It returns it to a pool first,
  unless `KeepBodyBuffer` is set.
- Direct writing gained nothing measurable for closed-loop creates, where hashing and system calls dominate.

## Left

Hashing 16 bodies at once with AVX-512 could save up to 15 µs per create. At the open-loop targets the generator uses over 7
of its 8 cores, and its own delay reaches the p99, so latency at those rates needs more load cores.

## The checks on other stores

`tenure verify` on MinIO 2025-01-20 (4 nodes, 8 s) reported 13 violations of P2. Those that were read have one cause: a PUT
with `If-Match` on a deleted key succeeds. SeaweedFS 4.18 answers some contended conditional writes only after 2 s, so 1% of
racing duplicates sets its p99. `make bench` therefore also reports plain creates.

## Page faults

The generator's heap grows by 1 GiB before its first collection, which is all of a 20 s run. A first touch of a page costs about 11 µs on these virtual machines. That was 15% of the
generator's CPU time, and coincided with most long bursts of slow requests. An open loop now populates that part of the heap before it starts (`070cd92`). Figures from before and after are therefore not comparable, unless one generator measured both.

## Idle connections

The pool is a stack, and it closed all of its connections when it reached one that had been idle for 15 s. That happens at the first burst after a quiet spell. A dial costs more than a request, so the generator fell behind, needed more
connections, and dialed more. In a run of 330 s with the generator on one core, that gave three stalls of 0.6 s, in which its profile shows closes and dials and the servers were partly idle. A run of 20 s rarely gets that far.
An old connection is now checked with one non-blocking read, and kept if it is open. [retention.md](retention.md#the-tail-of-a-full-cache) has the figures.
