# Bug 364: slots of a later epoch left rolled-back disks

**Found by** an independent model, testing the fix of bug 360. The build before that fix shows it too.

**How it showed.** After a backend drain, three servers restarted while idle, and later returned to snapshots. The rollback was reported, but canceling the drain copied slots from those disks. With the current disks back, 11 of 64 shards never opened, in 3 of 3 runs.

**Cause.** An observation of later boots replaces the earlier one, and has only the epoch of the slots that those boots served. The check before a copy ignored an observation below the epoch of the copied slot.

**Fix.** It ignores only one below the epochs of all slots of the set, as a client does. Keeping the highest epoch in a merge was tried too, and refused current disks after an upgrade.

**The same mistake elsewhere.** `ListAbandonedSets` also compares epochs, but only of sets whose slots are all later than the layout.

**Test.** `TestNoSlotOfAnyEpochLeavesRolledBackDisks` fails without the fix.
