# Small costs in the gateway

Four leads from a profile, each tried by itself. The machine was shared, so whole-cluster CPU times differ by 10 to 20% between runs, and only the profiles resolve these gains. None changes the rate of small writes measurably.

## Copies under TLS between nodes

A body is copied twice on its way out: by `crypto/tls`, and into the batch of records for one system call. On its way in it is copied two or three times.
The figures are the samples of `memmove` in all nodes of a local cluster with TLS, on four cores at 8,000 creates/s of 8 KiB, in three alternating runs.

| Change | Result | Kept |
|---|---|---|
| One pooled batch of records, instead of two buffers of each connection | That copy fell from 3.0–3.9 to 1.4–1.9 µs for each write, since its target is in the cache. The gateway's peak memory was 152–166 MiB instead of 171–207 | Yes |
| Read attachments past the frame reader's buffer | All receiving copies took 4.1–5.6 µs instead of 4.7–5.6 | No |
| A socket buffer of 512 KiB; no socket buffer; batches of 64 KiB; a system call for each full record | Within the noise of `BenchmarkCall`, five runs each. The small batches were slower | No |

The remaining copies of TLS take about 8 of 280 µs. Removing them needs a record layer of our own, or the kernel's TLS, which this kernel lacks. In `BenchmarkCall`, AES takes three times as long as all copies.

## Finding a bucket by name

A write searched the list of buckets three times. `BucketIndex` is a hash table that the gateway rebuilds when the map has another list.

| Buckets | Search for the last one | Index | Rebuild |
|---|---|---|---|
| 1 | 8 ns | 17 ns | 0.5 µs |
| 1,000 | 4.9 µs | 24 ns | 66 µs |
| 10,000 | 47 µs | 18 ns | 0.7 ms |

It is outside the map, so that drafts, deltas and the other roles need not maintain it. The limit is now 10,000 buckets. On a local cluster, in one run, with four objects in each:

| | No buckets | 10,000 |
|---|---|---|
| Idle CPU of three metadata servers, cores | 0.10 | 0.27, or 0.30 with a lifecycle rule in each |
| p99 at 2,000 creates/s, ms | 28 | 30 |

Creating them took 19 s. Setting a rule in all of them took 30 s, and the recounts then used 3.7 cores for under two minutes, in which the p99 was 52 ms. Half of the idle cost is `FindBucket` under the usage reports, which copies a bucket for each comparison.
Each gateway exports two series for each bucket, and the controller eight.

## Earlier releases' fingerprints

**The guess was that `Format3Fingerprint` is wasted after an upgrade. It is not:** the current fingerprint is a hash of it, so skipping it would change every stored one. Sending it costs nine bytes. All of `setPutFingerprint` is 1.6% of the gateway's CPU.

The variants of format 1 do cost something: a lookup at the owner for each part of an upload, and a whole call for each write with a request ID and a normalized condition, such as `If-None-Match: "*"`.
They are now sent only while `ETagHistoryStart`, which dates that upgrade, is within the retry window, or if the bucket is absent or has predecessors. The noise hid the gain in latency: medians of 3.0 to 7.0 ms against 4.7 to 9.4.

**The first version applied a retry twice.** It also dropped `Format1RequestID` from the entries of DeleteObjects, but despite the field's name, formats 2 and 3 used that ID too. The fixtures of format 3 in `test/retries` caught it.
No field dates that upgrade, and without the ID an entry took 39 to 49 µs against 40 to 55, so it is always sent.

## Allocations

A small PUT allocates three times in the gateway: the path, the request ID and the list of pieces. Each batch adds about 14. A small GET allocates seven times, about 750 bytes: the path, the reply, the version, its pieces, a permit and two readers.
All of `mallocgc` is 1.6% of the gateway's CPU for writes and 2.2% for reads, and the garbage collector under 0.6%. That bounds the gain, so nothing was changed. Copying the body into its records is 1.6%.

System calls are 30% of writes and 43% of reads. In reads, 3.9% is one event loop waking another.
