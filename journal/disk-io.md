# Disk I/O from an event loop

## Problem

With sockets on an event loop, a storage server still started a goroutine for each group of appends and for each read. Each woke two threads,
and its blocking system calls made Go's monitor thread poll. For one client, a create cost the storage servers two to three times the floor's
CPU time. The floor blocks its only thread in the write, which a server that also answers reads and probes cannot do.

The figures are from shared virtual machines, with the servers on four cores. Their cost of a wake-up drifted by up to a factor of two within
minutes, so compare within a row, and trust the counts of context switches most.

## How to reach the disk

`BenchmarkWrite` at `d15dd8a`, which has all five designs. One task writes with `O_DIRECT` and `O_DSYNC`, on ext4 without a journal. Each cell is CPU time in µs, median
latency in µs and context switches, for one operation, from one run of 800. CPU time and switches are the whole machine's, so they include the kernel's workers.

| Operation | Blocking the loop | io_uring | Linux AIO | Dedicated thread | Goroutine |
|---|---|---|---|---|---|
| 8 KiB, extending the file | 164 / 364 / 7 | 271 / 517 / 11 | 180 / 397 / 7 | 360 / 679 / 17 | 300 / 594 / 15 |
| 8 KiB, into a hole | 146 / 330 / 7 | 238 / 386 / 11 | 218 / 365 / 9 | 369 / 695 / 17 | 307 / 585 / 15 |
| 8 KiB, after `fallocate` | 161 / 371 / 7 | 203 / 317 / 9 | 203 / 335 / 9 | 342 / 637 / 17 | 303 / 608 / 16 |
| 8 KiB, prewritten | 101 / 246 / 5 | 143 / 218 / 7 | 150 / 243 / 7 | 262 / 500 / 15 | 251 / 454 / 14 |
| 128 KiB, extending the file | 183 / 451 / 7 | 250 / 561 / 11 | 183 / 399 / 7 | 372 / 753 / 17 | 330 / 723 / 16 |
| 128 KiB, prewritten | 115 / 294 / 5 | 146 / 267 / 7 | 162 / 287 / 7 | 359 / 625 / 16 | 310 / 565 / 14 |
| 8 KiB read | 58 / 123 / 2 | 58 / 122 / 2 | 58 / 119 / 2 | 252 / 409 / 12 | 187 / 322 / 10 |

- The cost follows the context switches, at about 20 µs each, and hardly depends on the size. Batching at the gateway therefore sets a storage server's cost per create.
- No asynchronous write is free of hand-offs. A kernel worker sends the flush of `O_DSYNC`, which adds two switches. A write that extends the file goes to a worker of io_uring, which adds four.
- AIO looks best on an extending write only because ext4 completes that write inside `io_submit`: it has the seven switches of blocking, and it blocks the loop.
- With a journal (ext4 on a loop device, 200 operations), io_uring took 54, 51 and 16 switches and 2,299, 1,774 and 910 µs for an extending, an allocated and a prewritten write.
  Only prewriting avoids the journal's commit.

**Decision:** io_uring, with goroutines where it is forbidden. `c04c76b` removed the other three. The engine needs two opcodes and two system calls, so it uses no library.
The loop submits once in each turn, and has the ring's descriptor in its epoll set, so there is no eventfd.

## Each change

`tenure bench`, three rounds. "Before" is `7156909`, which already has event loops. "After" is `ffe45eb`, and the last four rows each switch one thing in a temporary build of it. Ranges are over the rounds, and
include rounds in which other programs used the disk. One round without prewriting at 12,000/s is omitted, because the machine ran out of memory. CPU time is that of the storage processes for one create, without the kernel's shared workers.

| Build | One client: median, ms | One client: CPU, µs | 12,000/s: CPU, µs |
|---|---|---|---|
| Floor | 1.7–2.2 | 360–497 | 35–49 |
| Before (two rounds) | 4.0–5.1 | 693–1,305 | 45–47 |
| After | 2.2–3.1 | 411–594 | 46–55 |
| After, goroutines instead of io_uring (two rounds) | 2.4–2.5 | 666–733 | 56–60 |
| After, no prewriting | 2.4–2.8 | 657–873 | 53–58 |
| After, no huge pages | 2.3–2.6 | 439–453 | 47–57 |
| After, with `fallocate` of 8 MiB ahead | 2.3–2.8 | 412–524 | 33–36 |

- **Under load the change gained nothing measurable.** The guess had been that it would. But appends were large already, and an extending write trades the goroutine for io_uring's worker.
- **The timer slack** is gone. It hid the monitor thread's polling during blocking calls, and delayed every timer of a server by up to 1 ms. Most of a lone client's gain in latency probably came from this,
  on storage and backend servers together: the goroutine row has no slack either, and is as fast. The goroutine fallback pays for the polling again, at about a quarter more CPU time under load.
- **Prewriting stays:** without it a lone client's append takes half as much CPU time again. The zeros are now part of the append's own write. Prewriting for appends up to 256 KiB
  gave 41 µs against 55 in one run, and wrote 34 KiB for each create instead of 19. That spends the disk's bandwidth and endurance, so the limit stays at 32 KiB.
- **Huge pages stay.** Their copy does not show in the CPU time. Four writers of 64 MiB objects had medians of 688, 872, 713 and 774 ms with them, and 905, 1,032, 1,294 and 705 ms without.
- **64 MiB objects** are otherwise unchanged. With the kernel's workers, storage took 0.42–0.51 of the gateways' CPU time, against 0.41–0.55 before. Interleaved bodies now get one flush for each write.
- **Uncached reads** (`cache_size = "0MiB"`, two alternating runs): one client's median fell from 3.1–3.5 to 1.5 ms. At 10,000/s the p99 fell from 48–89 to 4–10 ms, and all servers' CPU time from 315–317 to 290–308 µs.

## What is left

- **`fallocate`** looks like a gain of a third, but most of that moves to the kernel's shared workers: with them, one pair of runs took 59 µs against 67, of about 290 for the whole create.
  The overall median at 12,000/s was lower in all three rounds (10.7–14.0 against 14.5–17.3 ms). It was not built, because each extent would keep unused space unless
  a seal truncated it. It is the next thing to try if storage servers limit the latency.
- A write that changes the file's modification time also goes to io_uring's worker. That took 5% of a storage server's samples for one client.
- Go preempts a loop that has waited in a raw system call for 10 ms. The monitor thread and its signals took about a tenth of the samples for one client.
- Decoding a request allocates it and its reply function, once for each append and not for each create. The bytes are copied from the socket, and again to a huge page if they are 32 KiB or more.

## Appends without a copy

At 12,000 writes/s on an Intel Ice Lake virtual machine, a storage server took 48 µs for a write: 4.2 in the kernel's copy from the socket, 4.5 in its own copies, 1.3 in checksums, and 16 in
io_uring, ext4 and the block layer. The rest was the fixed cost of each call. The floor took 33 to 35 µs there.

- **The transport receives a large append into a huge page** (`3c3de4a2`), and after one it reads only 2 KiB for the next header. The copies fell from 4.5 to 0.8 µs. Repairs and groups of small appends are still staged.
  Requests may take only a quarter of the pages, so that a backlog leaves some for the writes in progress.
- **`fstat` after each write cost a block.** It checks that the file still has a name. Since Linux 6.13, reading a file's times makes the next write update them, even within one tick. io_uring hands such
  a write to a worker, and on ext4 without a journal the sync also writes the inode. `statx` for the link count alone avoids that. A thousand synced overwrites of one block, 1.5 ms apart, then wrote 1,393 and 1,446 blocks instead of 2,000.
  Its gain in a cluster was not resolved.
