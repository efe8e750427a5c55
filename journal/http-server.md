# The HTTP server

## Problem

A create has a budget of about 70 µs of CPU over all roles, and an earlier measurement of a server that only discards
8 KiB PUTs gave 80–86 µs with `net/http` and 48–55 µs with `fasthttp`. `fasthttp` has no HTTP/2, and its buffers are
reused, so every string that reaches the Store must be copied. The question was whether the gap survives in the real
front end.

## Options

The handlers depend on a small request and response type, so both libraries ran the same S3 code. Commit 7422115 has
the `net/http` transport (`internal/s3/nethttp.go`) and `BenchmarkTransport`. That transport rebuilds a header block
for the shared parser, which a design made for `net/http` would avoid, and it has no connection limit or TLS.

The benchmark sends a signed 8 KiB PUT on 64 connections to a Store that verifies the body (MD5 and SHA-256) and
discards it. CPU includes the client, which is in the same process and is the same for each row. `GOMAXPROCS=4`, four
alternating runs of 50,000 requests, on a 32-core machine that other work had oversubscribed several times.

| Server | CPU per request, µs | Allocations | Bytes allocated |
|---|---|---|---|
| `net/http` | 105, 110, 98, 104 | 40 | 3,070 |
| `fasthttp`, a goroutine for each connection | 68, 77, 62, 74 | 3 | 141 |
| `fasthttp` on two event loops | 73, 80, 84, 87 | 3 | 140 |

This Store never waits, so the benchmark cannot show the wake-ups that event loops exist to save. It shows their overhead.

An end-to-end comparison was inconclusive. At 15,000 offered operations/s of the publish workload, with a load average
of 56–178 from other work, the gateways used 220, 241 and 230 µs per write with `net/http`, 223, 253 and 174 with
`fasthttp` on goroutines, and 222, 201 and 220 on event loops. The spread within one variant exceeds the differences.
It was not repeated on a quiet machine.

## Decision

`fasthttp`: 33–38 µs less per request in every pair of isolated runs, and a thirteenth of the allocations. It also serves any
`net.Conn` from one goroutine, which event loops require; `net/http` starts a background reader for each request.

## What `fasthttp` needed

- It normalizes paths and rewrites some headers, so the front end parses the raw target and header block itself.
- In streaming mode it first copies up to 8 KiB of the body. `MaxRequestBodySize: 1` reduces that to one byte.
- It writes `100 Continue` under the previous response's deadline, which may have passed on an idle connection.
- A first version answered a header timeout with 400 `RequestTimeout`. A connection that a client had opened and never
  used got that too, and Go's client logged it as an unsolicited response. Such connections are now closed silently.

## Later: the front end frames requests itself

On four cores, `fasthttp` was about 12% of a gateway's profile, for work that the front end repeated: it parsed the headers a second time. Worse, it keeps a read buffer and parsed headers for each connection, so
with hundreds of connections each request started in cold memory. `ReduceMemoryUsage` releases them, but reads one byte first, which is a system call for each request; it was not measured.

The front end now reads the request line and the framing itself, in about 400 lines, with the standard library's chunked reader and token tables. A connection holds a buffer only while it has bytes in it.
On a small machine with 256 clients, a write cost the gateway 83 µs instead of 125 (one run each; see [run-to-completion.md](run-to-completion.md)). The price is a parser of our own on an
unauthenticated port. It refuses every ambiguous framing, and `FuzzFraming` requires each request that it accepts to end where `net/http` ends it. The load generator still uses `fasthttp`.
