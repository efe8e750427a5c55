# Hashing several bodies at once

## Problem

The ETag is the body's MD5, which costs about 13 µs per 8 KiB and cannot be parallelized within one body. AVX-512 can
hash 16 bodies at once, and a busy gateway has many in flight, so a large saving seemed likely.

## Options

`BenchmarkMD5` in commit 7422115 compares `crypto/md5` with `minio/md5-simd` 1.1.2, which sends each body over channels
to a goroutine that fills the lanes. The table gives process CPU per body in µs, as the range of three alternating runs,
on a shared AMD EPYC with AVX-512. Every hasher always has a body ready, which favors SIMD.

| Sizes | Concurrent bodies | `crypto/md5`, 4 threads | `md5-simd`, 1 thread | `md5-simd`, 4 threads |
|---|---|---|---|---|
| 8 KiB | 1 | 13–14 | 16–18 | 26–41 |
| 8 KiB | 4 | 13–14 | 10–13 | 20–26 |
| 8 KiB | 16 | 13–14 | **5–6** | 11–17 |
| 8 KiB | 64 | 13–14 | 9–10 | 21–27 |
| Lognormal, mean 8 KiB | 1 | 14–15 | 89–137 | 173–205 |
| Lognormal, mean 8 KiB | 4 | 13–14 | 42–58 | 85–100 |
| Lognormal, mean 8 KiB | 16 | 14–15 | 20 | 36–50 |
| Lognormal, mean 8 KiB | 64 | 13–14 | 19–28 | 38–56 |
| 1 MiB | 1 | 1,570–1,810 | 6,840–8,770 | 9,560–12,580 |
| 1 MiB | 64 | 1,580–1,710 | 860–1,080 | 1,230–1,550 |

The library wins on small bodies only with equal sizes on one thread. With the lognormal sizes (σ = 1.2) of the publish
workload it costs more than scalar code at every concurrency.

A kernel of our own, called from an event loop with no channel, was estimated but not built. A batch takes as long as its
longest body, so with these sizes the ratio of total to longest bytes bounds the gain: 1.6 for 4 bodies, 2.2 for 8 and 3.1
for 16 (50,000 sampled batches each). That saves at most 5–9 µs per create, if a vector step costs no more than a scalar
one and a loop has that many bodies ready. Refilling lanes would save more, and would delay requests to collect them.

That first decision kept `crypto/md5`: fixed sizes on one thread would have suggested a gain of more than twice, and realistic sizes reverse it.

## Decision: hash after the append

The estimate assumed that a body is hashed when it arrives. But nothing needs its MD5 until it is stored, unless the client sent `Content-MD5`. By then its whole
batch, and the start of the next, wait in memory. So `hashbatch.Queue` only records each body, and hashes all of them when the first digest is requested. No request waits for a batch to form.

It has eight lanes of AVX-512 in 256-bit registers, takes the longest bodies first, and refills a lane when its body ends. The last body's remainder and all padding
go to `crypto/md5`, which also does everything on other processors. Sixteen lanes would gain nothing, since the longest body sets the time of up to about 60.
We wrote the kernel, 100 lines, because `md5-simd` exports only its channel interface.

| Lognormal bodies in a batch | 1 (`crypto/md5`) | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| µs for each (`BenchmarkQueue`, one run on a busy machine) | 17.4 | 16.4 | 14.7 | 11.6 | 8.6 | 5.9 | 5.9 |

In a cluster, by the [paired method](small-requests.md#paired-gateways), `b6218ac` cut a gateway's CPU time for a write by 7% and 8% in a closed loop of 192 clients, and by 3.5% at 12,000 writes/s.
Small `aws-chunked` bodies take the same path since `b5d4103`; that was not timed.

## AVX2, and SHA-256

The AMD machines of the benchmarks have no AVX-512, so that kernel never ran there. With AVX2 a step has five or six dependent instructions instead of four.

The body's SHA-256 was then the largest function, at 12% of a gateway. It now waits for its batch too, so a body is stored before it is verified. The storage client makes that check itself before it gives out a pointer,
so no caller can omit it. A wrong body leaves garbage in its extent, as a failed condition does. With AVX-512 the kernel has eight lanes, and otherwise two interleaved streams of the SHA instructions.

| µs for each lognormal body, in batches of 4, 16 and 64 (`BenchmarkQueue`) | Ice Lake, one run | EPYC, the middle of three runs |
|---|---|---|
| MD5, standard library | 12.0, 11.1, 12.3 | 12.1, 12.0, 12.1 |
| MD5, AVX2 | 8.3, 5.0, 2.9 | 8.9, 5.1, 3.3 |
| MD5, AVX-512 | 7.6, 3.6, 2.4 | |
| SHA-256, standard library | 9.0, 8.2, 7.9 | 5.5, 5.7, 5.5 |
| SHA-256, two streams | 7.9, 8.3, 7.5 | 3.7, 3.2, 2.9 |
| SHA-256, AVX-512 | 6.6, 7.4, 5.4 | |

On Ice Lake the SHA-256 kernel saves a gateway 2 to 3%. On EPYC, three alternating runs of a cluster could not resolve its gain: 58 to 68 µs for a write against 48 to 70.

## The signature's HMAC

The first release computed the HMAC of a signature by hand from padded keys, because `hmac.New` for each request takes 0.84 µs and six
allocations. Reusing `crypto/hmac` states from a pool for each signing key costs the same as the hand-written code: 0.51–0.53 µs against
0.52–0.57 µs, with no allocation in either (`BenchmarkSignString`, three alternating runs on a busy AMD EPYC). So the hand-written code is gone.

## Large bodies

We profiled HTTPS clients, aws-sdk-go-v2 with its default checksums, and 64 MiB objects. HTTPS added 3–4% for AES-GCM, and the SDK's CRC32 under 1%.
The worst gap was one large upload, whose MD5 (37%), SHA-256 (16%) and socket calls ran in series on one loop while other cores were idle.

A goroutine now hashes each 512 KiB while the loop receives the next (`2a9d7e6`). One client's create of 64 MiB took 311 and 289 ms against 404 and 414 ms, on 16 cores of a busy machine.
It cost 15–43% more CPU time there, for the copy and the wake-ups. With no free processor the loop hashes the block itself, since loops keep theirs while they wait.
