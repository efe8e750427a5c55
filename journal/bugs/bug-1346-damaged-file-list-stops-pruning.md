# Bug 1346: a lost file under `runs/` stopped all pruning for a period of `--keep` (fixed)

**Found by** an independent model. Deleted bodies stayed twice as long, and the status said that the backup was failing.

**Cause.** Pruning needs the files of the oldest kept point, and returned the error of its file lists.

**Fix.** For a damaged list, it reads the run's blocks, since a restore needs no list. If those are damaged too, later points may need packs that nothing readable of this point names, so it adds their files up to the first complete point. It also keeps the last complete point before the damage. Damage counts only while the newest point is readable, so an absent mount deletes nothing.
The cost is that each pruning reads all damaged points, until they have expired.

**Test.** `TestPruningPassesADamagedPoint`.
