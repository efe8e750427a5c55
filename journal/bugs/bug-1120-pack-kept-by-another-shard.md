# Bug 1120: deleted bodies stayed in the archive for ever (fixed)

**Found by** `TestOldRestorePointsAndTheirBodiesArePruned`, which failed in 3 of 16 runs of `dfb4f638` on a busy machine. No restore was wrong.

**Cause.** The shards of an owner share packs. A shard shipped its bodies again only if less than half of what *it* had put into a pack was live. So one shard with a small live body kept a pack in which all bodies of the other shards were dead.

**Fix.** A pack is sparse if the live bytes of all shards are less than half of its file. An owner that merges a shard in full finds those packs from the head's file lists and one listing, at most as often as the archive is pruned.
The planner reads the same lists already, but its result would have to travel in every call of a round until the last shard has merged, which takes up to `--keep`.

**Test.** `TestPackIsFreedWhenOnlyOtherShardsHaveDeletedBodies`.
