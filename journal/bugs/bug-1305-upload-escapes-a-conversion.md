# Bug 1305: objects of a bucket with three copies kept two for ever (fixed)

**Found by** an independent model, on processes of c647f681. Eight uploads ended while their bucket was being converted to two copies. After a later change to three, they kept two under a healthy status, and two lost disks made some unreadable.

**Cause.** `FinishConversion` cleared a row's count of live bytes, including pointers that followed the scan's snapshot. The planner, the scan and the status all skipped a row that counted 0. So a promise depended on a count that may be wrong (R22).

**Fix.** A bucket with three copies is unconverted for as long as it has a row of a volume with two. The scan removes that row, as it does for a condemned volume: owners refuse new pointers throughout, unless the copy count has changed (R39). `spec/conversion.pml` is the model.
So the rows that c647f681 has left with 0 are scanned as soon as an upgraded owner has their shard, also under an old planner. Such a row causes no copy of its volume, and its scan does not wait for free space.
A row of a bucket with two copies stays, and its count is cleared only if its newest write precedes the scan's map.

| Option | Why it lost |
|---|---|
| Subtract only what the snapshot counted | It does not find the rows that are already 0, and the promise still depends on a count |
| Remember the scanned rows in memory | Every handoff would repeat the scan, under an unhealthy status |
| Store a mark in the row | It needs a new format, so nothing would be repaired before the upgrade is finalized |

**Cost.** One scan of each bucket that c647f681 has converted to three copies, if it still shares volumes with a bucket of two. The status shows `buckets_converting` until then, so `status --wait` waits for it during the upgrade.

**Tests.** `conversionrows_test.go` in `internal/simulation`, with three mutants.
