# Bug 438: listings of large entries can exceed a metadata server's memory limit (open)

**Found by** an independent model, testing memory under load.

**Symptom.** One metadata server with 512 MiB owned 256 shards and about 155,000 objects, each with 7,900 bytes of stored headers. 100 connections listed them.
On `15bf3d2` it exceeded the limit in one run. In a second it peaked at 504 MiB, and answered no listing in 12 s. With 1,900 bytes of headers, none of four runs exceeded it.

**Cause.** `readListPage` holds at least one block of each run of each shard, and up to 16. A block is at least as large as its entry.
Eight pages are read at once, and each is charged a fixed 128 KiB. Objects with many parts have large entries too, but were not tried.

**Test.** `TestListingsAreChargedForTheirIndexBlocks` in `internal/metadata` is expected to fail: its listings hold 12 MB, and are charged 1.1 MB.

**Tried, and reverted:** the commit "Make large listings wait for the memory of their index blocks". Before its first read, a listing added up the blocks that its seeks would open, from the summaries in memory.
It then waited, until its attempt's timeout, for that much of a semaphore of an eighth of the memory limit. A listing that needed at most an eighth of that budget never waited, and one above the budget took all of it.
In a unit test this bounded the heap. Real processes on four shared cores, with 256 shards, 512 MiB and 118,000 to 164,000 objects with 7,900 bytes of headers, gave these figures in two alternating runs of each version.
The live heap is the highest in `GODEBUG=gctrace=1`.

| Connections | Live heap without, MB | With | Listings answered without | With |
|---|---|---|---|---|
| 1, for 4 s | 196, 214 | 213, 208 | 2, 4 | 3, 3 |
| 4, for 4 s | 417, 332 | 326, 343 | 4, 18 | 9, 9 |
| 16, for 4 s | 413, 390 | 355, 367 | 0, 10 | 6, 5 |
| 100, for 8 s | 324, 334 | 322, 336 | 41, 54 | 35, 58 |

Both versions reached about 452 MiB of resident memory, where `GOMEMLIMIT` holds them, and neither exceeded the limit. With 10 bytes of headers, 4 to 100 connections got the same rates within about 7%.
The highest live heap fell by only 6% and 15%, and the second pair answered half as many listings with 4 and 16 connections. That did not justify a new wait.

**Why it gained little.** A heap profile with the change showed 58 MB in `bytes.Clone`, presumably the blocks that were read, but 179 MB of cache pages for a cache of 115 MB.
The likely cause is that `cache.getItem` returns a slice of a page, so a cursor's one block keeps a whole evicted page alive.

**Left to try.**
- Copy a cursor's block out of the cache, at least for large listings, and measure the budget again together with that.
- Limit read-ahead in bytes for the whole listing. The attempt charged only the first block of each run.
- Bound one listing: its cursors could keep only their keys, and read a block again when its entry is the lowest.
