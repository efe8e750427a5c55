# The cost of TLS between nodes

## Problem

`tenure init` enables mutual TLS for every cluster that spans machines. Each body crosses two encrypted connections, so the default has a price.

## Measurements

At `f9312f0`, a new `tenure up` cluster for each run, with and without the `[tls]` section of `tenure init --tls`, in alternation.
The cluster and the load shared two cores of an AMD EPYC virtual machine whose other cores and disk were in use. S3 itself was plain
HTTP. No request failed. CPU is that of all servers, idle cost included.

| `tenure bench` | Measure | Without TLS | With TLS |
|---|---|---|---|
| `--rate 3000` (8 KiB) | CPU for each write, µs | 428, 468, 494 | 458, 492, 492 |
| | Median latency, ms | 46, 38, 37 | 82, 72, 91 |
| `--rate 10 --size 4MiB --fixed-size --manifest-ratio 0` | CPU for each write, ms | 43, 45, 52 | 48, 57, 63 |
| | Median latency, ms | 98, 31, 32 | 34, 39, 45 |

On 16 separate machines at 10,300 writes/s (`2cfa13a`, one run each), TLS raised the CPU for each write from 643 to 690 µs, the median from 23 to 27 ms,
and the p99 from 40 to 48 ms. The run with TLS was the first.

## Decision

TLS stays the default. It adds 5 to 7% of CPU for small writes, and 27% for large ones. The doubled latency on two cores, which were 75 to 90%
busy, did not recur on separate machines. Peak throughput with TLS was not compared.

## Records without crypto/tls

With the third release's batches, TLS added 39 µs to a write of 239. `crypto/tls` copies a record twice when it sends, and here three times when it receives. It also made
a record of each header, attachment and message, and its `Conn` is several cold cache lines for each.

| Option | Why not, or why |
|---|---|
| Kernel TLS | The test machines' kernels lack it, so it could not be tested. Not built |
| A record format of our own, with keys from the exporter | It saves the sender's last copy too. But it would be a new protocol, with nothing to check it against. Not built |
| TLS 1.3's own records, with the traffic secrets of a `crypto/tls` handshake | Built, and later removed. The bytes on the wire are unchanged, so a test runs each side against `crypto/tls` |

The sender gathers a record in a buffer that stays in the cache, and encrypts it there. The receiver decrypts into the attachment. These are two profiles at 9,000 writes/s of 8 KiB on four
cores of an Intel Ice Lake virtual machine, in µs for each write. The second has [appends in huge pages](disk-io.md#appends-without-a-copy) too, which is 3 µs of its storage servers' gain. Its other rows were about 8% slower.

| | `crypto/tls` | `3c3de4a2` |
|---|---|---|
| Copies in storage servers | 8.1 | 1.1 |
| Copies in gateways, with those of the S3 path | 8.7 | 9.5 |
| `crypto/tls` and `rpc/tcp`, all roles | 14.3 | 9.7 |
| AES-GCM | 15.3 | 16.9 |

The gateways gained nothing: their first copy pays for the cache misses, and the second was nearly free. What remains is AES-GCM, four passes over each body.
Go's uses 128-bit instructions. VAES would be two to three times as fast, but that is assembly for a cipher, which we did not write.

## Why the records went back to crypto/tls

`3c3de4a2` has the record layer, and it was removed again before a release. Apart from the huge pages, which stay, it saved about 8 µs of a write's 130, all of it in the servers.
The gateways limit the rate, and they gained nothing. The price was 300 lines of our own cryptographic code, which took its secrets from `KeyLogWriter`, a debugging interface,
and which would get none of the standard library's fixes. The removal itself was not timed.

One part remains: a reader gives up its task when its connection has no input. For that, `recordSocket` hands `crypto/tls` one record at a time, so that it hides no input.
