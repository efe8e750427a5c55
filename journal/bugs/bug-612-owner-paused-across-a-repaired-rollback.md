# Bug 612: an owner that is paused across a repaired rollback never serves again (fixed before the release)

**Found by** an independent model, testing log copies on real processes.

**How it showed.** All backend disks went back 40 ms while two owners were paused and every other node was killed. The restarted owner completed the logs from their copies, and served.
The paused ones had seen the lost commits, so they refused the disks for good, and advised mounting the former ones, which would have stopped the cluster.

**Cause.** Before [log copies](../log-copies.md), a cluster never continued on disks that lacked an acknowledged commit. A server that refuses the boots cannot read its own fence.

**Fix.** It exits once the witnesses decline its round, so that their maps no longer list it, and another member for which they record has used the refused boots.
Forgetting its observations, as a gateway does, would let it finish a fence get that belongs to the former disks.

**Test.** `TestOwnerThatIsPausedAcrossARepairedRollbackJoinsAgain`.
