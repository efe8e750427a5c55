# Bug 1339: the files of failed rounds filled the archive (fixed)

**Found by** an independent model. A full archive never got another restore point. One unreadable object made each round ship its shard again, which filled 256 MiB in 45 s.

**Cause.** Only pruning deleted files, and only those before a kept point. A shard that failed at one body discarded its result, but the earlier bodies were in shared packs already.

**Fix.** An owner whose shipment fails deletes its own files that no shard of its reply needs. A shard that has copied bodies before an unreadable one keeps them in the head. It is marked as never shipped, which blocks the restore point, and makes the next round scan it and copy only what is missing. Marking the body as lost would have been inherited by later rounds.
Deleting all unreferenced files of later rounds lost: they may be those of a clone's round in progress (R63). So the files of an owner that crashes remain, which is [bug 1470](bug-1470-crashed-round-fills-the-archive.md).
The cost is a scan of the shard in each round until the object is readable or deleted.

**Test.** `TestFullArchiveIsFreedOfAFailedRound`, `TestUnreadableObjectShipsNoOtherTwice` and `TestBodyThatWasUnreadableReachesTheNextPoint`.
