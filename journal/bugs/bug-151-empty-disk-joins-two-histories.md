# Bug 151: an empty backend disk made its peers merge two histories

**Found by** an independent model, attacking the fix of bug 127.

**How it showed.** After a restore, backend-3 waited on its abandoned disk. Then backend-1's disk was emptied. All three servers became ready, the other nodes exited on contradicting maps, and 0 of 60 keys were readable.

**Cause.** Histories were compared only in heartbeats, and a boot in the membership counted as known. The empty disk agreed with both peers, and passed the boots of each to the other. No merge compared its sources.

**Fix.** R32.

- Only lineages are compared. A boot enters one by a merge, or when the disk is a source of that boot's catch-up, and no longer by being passed on.
- Every merge first compares its sources with each other and with its own disk, and records their history before it stores a value.
- An empty or old disk records no boot while its two peers have diverged, or before it has heard both, unless the second is excluded and covered. Its status names both peers.
- A process without a boot stores no client's write.

A first version let the empty disk follow whichever peer was up. Nothing was mixed, but in 61 of 400 seeds the abandoned boots reached the current disk later, and `tenure exclude` was then refused.

**Test.** `TestRandomRestoresNeverMixTwoHistories` draws sequences of backups, restores, empty, old and abandoned disks, and restarts. It failed for 11 of 12 seeds before, and passes for 400. The script loses no key now.

**Cost.** One synced write on each source of a catch-up, and one on each replica when a peer's new boot is first written. An empty or old disk waits up to 1 s for a silent peer. Heartbeats and lineages have new fields.
