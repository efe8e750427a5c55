# Bug 1754: with thousands of buckets, a quota still overshoots its bound (open)

**Found by** an independent model, on processes, after the fix of [bug 1375](bug-1375-many-buckets-delay-reports.md).

**How it shows.** Three owners have 700,000 objects in 9,000 buckets, and four clients fill a quota for 256 objects. The manual allows 267 and a round trip of writes, and with one populated bucket it took 260 to 269.

| Reply to an early report, on three cores of a busy machine | Objects in each fill |
|---|---|
| The totals of all buckets | 274, 271, 265, 272, 269, 278; in two earlier runs, up to 286 |
| Only buckets with a quota, also for full reports (a trial) | 263, 264, 265, 264, 267, 264 |
| **Those and the reported ones, and all totals twice a second** | 265, 291, 262, 263, 263, 260; 267, 267, 264, 266, 260, 268 |

**Cause.** The planner listed, and the owner applied, 9,000 totals for each early report. The other owners meanwhile accepted writes on an old total.
The first guess was a wait for the count of one shard. In a simulation with 6 ms for each of 85 shards, the longest report took 7 ms with and without it.

**Partial fix.** The last row, which needs no field. The trial was not kept, since a new quota needs its bucket's earlier total. That total can now be half a second older while the planner lacks the quota's map.

**What remains.** One fill of twelve took 291. That one was not traced. An early report still waits behind each exchange of all totals, which only a second goroutine, or replies with changes alone, would avoid.

**Tests.** `TestReplyToAnEarlyReportOmitsUnchangedBucketsWithoutAQuota` fails without the fix. `TestNoEarlyReportWaitsForTheTotalsOfAllBuckets` is expected to fail, and assumes a microsecond for each total.
