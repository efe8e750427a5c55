# Bug 438: listings of large entries can exceed a metadata server's memory limit

**Found by** an independent model, testing memory under load.

**Symptom.** One metadata server with 512 MiB owned 256 shards and about 155,000 objects, each with 7,900 bytes of stored headers. 100 connections listed them.
On `15bf3d2` it exceeded the limit in one run. In a second it peaked at 504 MiB, and answered no listing in 12 s. With 1,900 bytes of headers, none of four runs exceeded it.

**Cause.** `readListPage` held at least one block of each run of each shard, and up to 16. A block is at least as large as its entry.
Eight pages are read at once, and each is charged a fixed 128 KiB. Objects with many parts have large entries too, but were not tried.

**Test.** In `TestListingsHoldNoIndexBlocksBeyondTheirBudget` in `internal/metadata`, the listings held 12 MB, and were charged 1.1 MB.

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

**Fix.** No listing waits. All listings share a budget of a sixteenth of the memory limit for the blocks that they hold outside the cache, read-ahead included. A shard whose blocks
do not fit keeps only its next key, and seeks again when that is the lowest. An exhausted shard frees its blocks at once. A cursor copies an oversized block out of the cache, so that it keeps no page alive.
The seeks in progress are outside the budget: at most 32 shards for each of eight listings.

One server with 256 shards, `GOMEMLIMIT=512MiB` and 46,000 objects with 7,900 bytes of headers was restarted with each build in turn, on an oversubscribed machine. Each load lasted 5 s, plus its last requests.

| Connections | Live heap before, MB | After | Pages answered before | After |
|---|---|---|---|---|
| 1 | 142, 155 | 130, 164 | 1, 8 | 7, 9 |
| 16 | 241, 289 | 205, 207 | 11, 23 | 21, 26 |

About 115 MB of each is the cache. The first restart's figures include a cold start. The original case, with three times the objects and a cgroup's limit, was not run again, and the two changes were not measured apart.
