# What the eighth release's fixes cost in speed

Several fixes add work to a small request: a check of the credentials' expiry, a deadline for a read, and the accounting of lateness and stalls. The question was whether their sum shows.

**Method.** `PREFILL=200000 DURATION=10 WARMUP=2 scripts/bench-cores DIRECTORY publish:4000 publish:12000 closed:1 read:30000 cache:10000`, with all servers on four cores of an otherwise idle 32-core AMD EPYC.
The builds alternated, each on a new cluster, and the cells list the three runs in order. The host withheld CPU time during the first run of `c647f681`. No request failed, and no answer was unprotected.

| Load | Figure | `c647f681` | `e8c1c03b` |
|---|---|---|---|
| 4,000 writes/s | Median, ms | 5.4, 3.6, 3.6 | 3.8, 4.5, 4.5 |
| | p99, ms | 12.3, 10.0, 9.7 | 9.9, 10.9, 11.0 |
| 12,000 writes/s | Median, ms | 8.3, 5.3, 5.9 | 5.7, 6.5, 6.9 |
| | p99, ms | 15.7, 12.4, 13.1 | 12.4, 13.4, 13.9 |
| | CPU time for each, µs | 223, 222, 218 | 228, 224, 219 |
| One serial writer | Creates/s | 569, 670, 633 | 644, 686, 629 |
| 30,000 reads/s | p99, ms | 9.2, 4.4, 4.0 | 4.0, 4.2, 4.3 |
| | CPU time for each, µs | 116, 115, 115 | 115, 115, 115 |
| A build cache at 10,000/s | p99, ms | 25.2, 15.7, 15.0 | 15.7, 16.9, 17.5 |
| | CPU time for each, µs | 283, 278, 275 | 271, 279, 285 |

The CPU time is unchanged. In the two undisturbed pairs, the median write is 0.9 to 1.2 ms later, which is within the old build's range over all three.
These runs are short, on a small store, and use an access key without an expiry, so they do not replace the manual's figures. [bazel-cache.md](bazel-cache.md) has the figures for gRPC.

## The later median is the pacer's variance

Nine more pairs ran 12,000 writes/s for 1.5 s, each on a new cluster. The medians were 6.1 to 8.4 ms at `c647f681`, with 7.1 in the middle, and 6.3 to 8.4 at `22c2a533`, with 6.9. The newer build was later in four pairs.
Every call took equally long in both: an append 1.1 to 1.3 ms, a log put 0.8 to 1.0, a copy 0.9 to 1.1, and a fence get 0.3 to 0.4.

What varied was the number of commits, from 0.22 to 0.39 log copies for each write in either build, and the owner's stage followed it from 4.4 to 2.9 ms.
The pacer sets that number from the lowest latency that its process has seen, which is one lucky sample. So no fix made writes slower. [light-load.md](light-load.md) changes the pacer.

## The main job after the speed work

Each build filled its own store of 10 million objects, and ran `scripts/bench-cores DIRECTORY publish:14000` for 30 s. The store was then [restored in place](seventh-release-comparisons.md#method).
The order was `c647f681`, the floor, `31b6fa3d`, three times, with 25 s of rest before each. No request failed, and no answer was unprotected.

| | `c647f681` | `31b6fa3d` | The floor |
|---|---|---|---|
| Median, ms | 7.9, 7.4, 7.6 | 7.2, 7.8, 7.3 | 4.0, 4.4, 4.0 |
| p99, ms | 25.6, 14.4, 25.2 | **222, 313,** 21.0 | 7.0, 7.4, 6.7 |
| Longest request, ms | 111, 27, 65 | 483, 590, 70 | |
| Seconds with a slow disk | 4, 0, 1 | 4, 2, 1 | 0, 0, 0 |
| CPU time for each operation, µs | 187, 193, 196 | 201, 214, 201 | 173, 173, 174 |
| Of which the owners; the backend | 43, 44, 47; 29, 32, 32 | 50, 54, 51; 38, 40, 38 | |
| The largest backend server, MiB | 148, 149, 152 | 214, 211, 211 | |

Each build met 25 ms once, but the newer one's misses are ten times as large, and it takes 6% more CPU time. The next section isolates the second cause, but not the first.
Each build had one filled store, so the merges that it had left may differ. An object also has [17 more bytes](bugs/bug-1314-stale-if-match-with-an-md5-collision.md), and the newer build always followed the floor.
A repetition with a timeline and without the floor exceeded its setup timeout, and has no result.

## The CPU time is the pacer's, and the tail did not repeat

Two more machines ran the same load without the floor. `9785cfae` also ran on the store that `c647f681` had filled, at cluster version 12, which disables the digests of `083e6ea6` and the held answers of `685bf370`.
On the first machine the order was ABCCBA, with CPU profiles, and a run in memory as the only rest. On the second it was a Latin square without rest, and 8 GiB of synced writes preceded each run, to provoke the disk's slow state.
**That failed: neither disk had a slow second.** No request failed, and no answer was unprotected. A semicolon separates the machines.

| | `c647f681` | `9785cfae`, the same store | That, without `6373b053` | `9785cfae`, its own store |
|---|---|---|---|---|
| Median, ms | 9.0, 6.9; 8.2, 7.5, 7.5, 6.7 | 8.6, 5.9; 7.6, 8.6, 6.5, 6.6 | 8.5, 8.1, 7.1, 7.8 | 7.1, 7.8; 8.5, 7.2, 6.5, 7.8 |
| p99, ms | 17, 14; 18, 15, 15, 14 | 17, 12; 20, 18, 13, 14 | 19, 16, 14, 15 | 14, 18; 21, 14, 13, 15 |
| CPU time for each operation, µs | 198, 189; 194, 190, 191, 190 | 208, 203; 203, 202, 201, 202 | 198, 196, 189, 194 | 202, 204; 205, 199, 200, 202 |
| Log batches, thousands | 24, 37; 28, 32, 32, 39 | 31, 56; 36, 31, 46, 46 | 28, 30, 36, 30 | 42, 36; 32, 40, 47, 35 |
| Syncs of storage servers, thousands | 59, 72; 62, 71, 69, 71 | 61, 70; 60, 60, 66, 66 | 65, 66, 69, 68 | 66, 62; 61, 64, 65, 62 |

The third column ran on the second machine only. There, the newer build takes 11 µs more, or 6%, on either store. **[The new pacer](light-load.md) accounts for 8 of them:** owners write 30% more log batches with it, and the median is about 0.5 ms lower.
That is the trade which it was chosen for, and its peak was level, so it stays. The other 3 µs are within the variation between runs.

My first guess was the digest, and was wrong. Its lookup takes 0.6 to 0.9 µs for each write in the owners' profiles. The index is 13% larger, 1,436 MiB against 1,273.
The backend's memory depends on the store: `c647f681` had 209 to 211 MiB here. So do the merges that a prefill leaves. A run put 1.4 to 2.8 GiB into the backend, and one store's runs agreed within 13%.
Those merges raised the disk's rate from about 290 MiB/s to 400 for the first 5 to 12 s. No append was forwarded on the second machine, and the early hedge added no bytes.

With the stores in memory, the p99 was 15 and 12 ms at `c647f681`. It was **148,** 14 and 11 at `9785cfae`, and 15 without the digest's lookup. The outlier was that machine's first run, and its storage servers took 70 µs instead of 40.
The first use of the virtual machine's memory would explain that, but was not verified. The CPU time was 195 to 213 µs against 177 and 166.

So on a fast disk the tail has not regressed: all 12 runs met 25 ms. **Whether it has on a slow disk remains open.** The newer build sends that disk about the same bytes and writes while it is fast, but its held answers, its hedge and its pacer all react to a stall.
Deciding that takes these four columns on a host that throttles, or under a limit of the device's bandwidth.

## Each interface

These runs used empty stores on four cores, and 2 s for each load of `tenure bench`. A script made the large writes and the copies one at a time, with parts of 8 MiB in four connections. gRPC is the benchmark of `scripts/bench-bazel`, for 1 s each.
The host withheld CPU time in the first and third runs of `c647f681`, which flatters the newer build.

| Load | Figure | `c647f681` | `d1e79b17` |
|---|---|---|---|
| Copy of 64 MiB | Median, ms | 187, 173, 195 | **225, 229, 227** |
| Upload of 64 MiB from copied parts | Median, ms | 176, 156, 168 | 181, 169, 177 |
| Copy of 37 KB | Median, ms | 3.5, 2.3, 2.5 | 2.6, 2.8, 2.2 |
| Put of 64 MiB, signed | Median, ms | 339, 198, 261 | 202, 253, 204 |
| Unsigned | Median, ms | 298, 187, 233 | 199, 200, 210 |
| | The gateway's CPU time, ms | 312, 252, 296 | 290, 294, 292 |
| Multipart upload of 64 MiB, signed | Median, ms | 224, 175, 209 | 158, 173, 161 |
| Unsigned | Median, ms | 175, 142, 192 | 169, 165, 157 |
| | The gateway's CPU time, ms | 282, 246, 292 | 292, 288, 284 |
| 8 clients, 64 MiB, signed; unsigned | Puts/s | 6, 8, 7; 8, 10, 11 | 8, 8, 7; 9, 9, 8 |
| 256 clients, 3 KiB, signed | Thousands/s | 29.6, 32.5, 21.6 | 29.8, 37.8, 36.3 |
| Unsigned | Thousands/s | 33.9, 27.3, 25.8 | 33.7, 37.7, 35.7 |
| One serial writer | Replaces/s | 521, 370, 692 | 566, 512, 639 |
| One pipelining writer | Thousands/s | 9.1, 8.0, 10.8 | 10.2, 9.7, 10.8 |
| 16 competing writers | Reads and replaces, thousands/s | 3.5, 3.7, 3.5 | 3.5, 3.6, 3.8 |
| One client's patches of 3 KiB; 200 KiB | Patches/s | 413, 431, 481; 151, 151, 153 | 383, 340, 447; 151, 150, 152 |
| 64 clients' patches of 64 KiB | Thousands/s | 9.8, 12.4, 9.0 | 12.0, 10.7, 13.1 |
| `steady`, 12,000/s | p99, ms | 14, 17, 20 | 13, 12, 11 |
| `cache` with real sizes, 16,000/s | p99, ms | 123, 43, 42 | 20, 21, 24 |
| `read`, 50,000/s | p99, ms | 404, 11, 35 | 8, 17, 8 |
| TLS between nodes, 14,000 writes/s | p99, ms | 15, 14, 12 | 24, 16, 27 |
| | CPU time for each, µs | 191, 190, 185 | 207, 204, 210 |
| gRPC, batched uploads | Thousands of blobs/s | 15.3, 14.8, 16.5 | 11.5, 13.5, 12.4 |
| Batched uploads of 1 KiB | | 135, 131, 144 | 98, 131, 119 |
| Single uploads | | 9.8, 10.8, 10.7 | 7.8, 10.5, 9.4 |
| Batched reads; single reads | | 48, 55, 54; 14, 16, 18 | 41, 48, 46; 12, 16, 13 |
| Lookups of new digests | | 741, 654, 800 | 572, 943, 538 |
| Of stored ones, once; again | | 189, 127, 173; 474, 380, 696 | 130, 226, 127; 381, 829, 468 |

**A copy** computed a SHA-256 in series with its MD5. Since `31b6fa3d`, a copy of a whole version takes that version's digest, and took 178, 183 and 201 ms against 195, 176 and 196.
A range, a source with a multipart or opaque ETag, and one from before cluster version 13 are still hashed. An unsigned body now costs what a signed one does: about 40 ms more CPU time for 64 MiB, in the undisturbed pair.
One client's small patches were 7 to 21% slower in each pair, which was not investigated.

**TLS and gRPC.** I suspected forwarded appends or the earlier hedge, and removed them in turn on a second, quiet machine. That was a wrong guess: no batch was forwarded under TLS, and the gaps did not repeat beyond the variation between runs.

| | `c647f681` | `d1e79b17` | Without forwarding | Also without that hedge |
|---|---|---|---|---|
| TLS, 14,000/s: p99, ms | 15, 13, 13 | 12, 13, 17 | 13, 13, 11 | 12, 13, 16 |
| CPU time for each, µs | 205, 202, 199 | 204, 211, 212 | 207, 213, 208 | 210, 207, 217 |
| TLS, 256 clients: thousands/s | 22.0, 27.2, 24.0 | 24.2, 23.8, 21.3 | 24.3, 23.8, 26.4 | 24.5, 24.1, 20.4 |
| gRPC, batched uploads: thousands/s | 12.6, 15.4, 17.5 | 12.9, 15.5, 17.6 | 16.1, 16.2, 16.6 | 16.7, 16.6, 12.0 |
| Of 1 KiB | 98, 157, 173 | 130, 145, 154 | 154, 154, 148 | 144, 146, 115 |
| Single uploads | 10.1, 12.7, 13.1 | 9.5, 12.2, 12.2 | 10.8, 12.0, 11.9 | 12.3, 12.5, 9.3 |
