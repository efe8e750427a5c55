# Bug 438: listings of large entries can exceed a metadata server's memory limit (open)

**Found by** an independent model, testing memory under load.

**Symptom.** One metadata server with 512 MiB owned 256 shards and about 155,000 objects, each with 7,900 bytes of stored headers. 100 connections listed them.
On `15bf3d2` it exceeded the limit in one run. In a second it peaked at 504 MiB, and answered no listing in 12 s. With 1,900 bytes of headers, none of four runs exceeded it.

**Cause,** from the code and the test, without a profile of the real process. `readListPage` holds at least one block of each run of each shard, and up to 16. A block is at least as large as its entry.
Eight pages are read at once, and each is charged a fixed 128 KiB. Objects with many parts have large entries too, but were not tried.

**Test.** `TestListingsAreChargedForTheirIndexBlocks` in `internal/metadata` is expected to fail: its listings hold 12 MB, and are charged 1.1 MB.

**Tried.** Nothing yet.

**Left to try.** Charge a page for its snapshots' runs times their block sizes, and let it wait for that memory in place of one of the eight slots. Limit a cursor's read-ahead in bytes as well as in blocks.
