# Bug 1356: a lost blob stayed a hit, and its upload was discarded

**Found by** an independent model.

**How it showed.** After the loss of both copies, reads got `DATA_LOSS`, yet `GetActionResult` was a hit and `FindMissingBlobs` reported nothing. `ByteStream.Write` acknowledged the blob without storing it, so Bazel failed with exit code 39 in every retry.

**Cause.** Presence was decided from the index entry alone, and an upload of a present blob was skipped.

**Fix.** `decidePresence` decides every answer that promises a blob. It counts a blob as missing if the map marks its volume as lost, or if this gateway has failed to read it. A gateway remembers at least 16,384 such pieces, each for 10 minutes unless the read has proven the loss.
A lost result or tree is a miss. Every upload is stored.

| Rejected | Why |
|---|---|
| Skip an upload if the map shows no loss | The map shows neither corrupt copies nor two disks that came back empty |
| Read the stored blob before skipping | It moves as many bytes inside the cluster, and one intact copy would pass |
| Delete the entry after a failed read | A reader would delete, and a disk may return |

**Cost.** A duplicate is transferred and stored whole, and a compressed one commits its size instead of -1. Bazel asks `FindMissingBlobs` first, so that affects only racing builds.
Each gateway learns of an undeclared loss from its own failed read. After an outage of storage, the blobs whose reads failed are misses at that gateway until their upload, or for 10 minutes.

**Tests.** `TestLostBlobIsMissing`, `TestUploadReplacesCorruptCopiesOfAPresentBlob`, `TestMapShowsAVersionAsLost`, `TestFailedReadShowsAVersionAsLost`, and a mutant of R53.
