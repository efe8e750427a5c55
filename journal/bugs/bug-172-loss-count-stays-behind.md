# Bug 172: after a backend drain, a metadata server's `--accept-loss` had no effect

**Found by** an independent model, testing the operator's tools.

**How it showed.** Backend servers accepted a loss, and a backend server was drained before a metadata server was started with the flag. The flag did nothing, and the shards with gaps stayed closed.

**Cause.** A loss is counted in the lineage of a replica set, and the flag asked only the sets of the present layout. The drain moved the slots with their gaps to new sets, whose counts were 0.

**Fix.** R32. Before it imports a slot, a set stores the loss counts of the source, and those that the source has inherited. The flag reads them too.
They keep the name of their set. Adding them to the target's own count was rejected: a flag that stays in a unit would act again after each move, and the target's disks would look diverged.

**Test.** `TestMetadataServerAcceptsALossWhoseSlotsHaveMoved` on real processes. It checks that the flag takes effect, and only once. It makes no gap.

**Cost.** One field of a lineage and of a probe's reply, and one synced write for each set that first inherits a loss.
