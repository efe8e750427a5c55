# Bug 405: one download kept a full store from accepting writes after deletes

**Found by** an independent model, testing the attempt on [bug 67](bug-67-restart-drops-holds.md) in `a59e4a3`. No release has this bug.

**How it showed.** In a full store, a client slowly read a deleted object of 40 MiB, and 17 MiB of other objects were deleted. Every write got 507 until the download ended.

**Cause.** A storage server reserves headroom for the relocation of each condemned volume. A held volume stayed condemned with nothing left to relocate.

**Fix.** That change is reverted, as for [bug 404](bug-404-drain-drops-holds.md). On real processes, 16 MiB were then accepted during the download, instead of none.
Leaving held volumes out of the headroom was rejected: a server cannot tell whether one still has live pieces, whose relocation needs that space.

**Test.** `TestDownloadOfADeletedVersionOutlastsADrainOfItsServers` fails if a held volume stays condemned.
