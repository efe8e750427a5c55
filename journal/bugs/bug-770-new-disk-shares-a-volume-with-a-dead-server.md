# Bug 770: a new disk shares a volume with a server that has already stopped

**Trigger.** Two storage servers stop and lose their mounts. One restarts on the empty directory, and registers before a poll of the other has failed:
within 250 ms if that machine refuses connections, and within 2 s if it is silent. The operator then mounts the first server's disk again.

**Result.** The controller had given the empty directory a volume together with the dead server. With that directory hidden under the mount point, the volume was on no disk that was assigned it.
So the second server stayed refused (R23), and the first could not catch up, although the documented remedy had been followed. Only the second disk, or `tenure drain --lost`, ended it. No data was lost.
`TestMountingEitherOfTwoMissingDisksRestoresTheVolume` met this once in CI. 684e2d1 has the bug.

**Fix.** The controller postpones the first poll of a replaced disk until every other server has answered a poll that was sent after the replacement, or is down. An unpolled server gets no volume and no copy.
This costs one poll interval, or two timeouts beside a server that has just fallen silent, and only after a change of disk.

**Rejected.**
- Admit the second empty disk if the volume looks empty. Only the two absent disks know that, so it could lose acknowledged records.
- Allocate nothing until all servers have answered again. One silent server would then keep full volumes from being replaced everywhere.
- Allocate only on servers whose last poll succeeded. That narrows the interval, but does not close it.

If the second server still ran after the first had registered, the two may really hold records. The refusal is then right, and [identity.md](../../docs/identity.md) describes it.

**Tests.** `TestEitherDiskSufficesIfBothWentMissingBeforeARestart`, in the simulator.
