# Bug 180: a completion or self-copy got 503 while it read its intact pieces

**Found by** a model, reading the fix of [bug 19](bug-19-writes-of-lost-data.md). A run on real processes confirmed it.

**How it showed.** One storage server was dead, and its partner had a corrupt record of another object in each of ten volumes. Storage links had 20 Mbit/s, and `relocation_rate` was 1 MiB.
Each CompleteMultipartUpload and self-copy of 500 MiB got 503 after 12 s, while reads succeeded. At the default rate, collection had moved the pieces within 25 s, which ends it.

**Cause.** The owner read all of every piece in a volume that may lack records. That outlasted the request, and each retry began again.

**Fix.** It first asks both replicas for their lists (R33), and reads only one byte of a piece that both list as intact. Any other piece is read in full, as before. Both requests then took 20 ms at most.
With the corrupt record in the middle of a part, they still got 503, and after `drain --lost` `InvalidPart` and `DataLost`.

**Tests.** `TestCompletionReadsInFullOnlyThePiecesThatAreNotListedAsIntact`, which failed before, and `TestPieceIsIntactOnlyIfBothReplicasListAllOfItsRecords`.

**Cost.** Two more calls for each such volume. A record that has become corrupt on both replicas, and that neither has read since, is not noticed, as in any other volume. While a replica of such a volume is down too, its pieces are read in full.
