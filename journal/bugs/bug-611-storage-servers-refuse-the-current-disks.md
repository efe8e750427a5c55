# Bug 611: the status advises a recovery of current disks

**Trigger.** The cluster starts on backend snapshots while most witnesses are down, and refuses them. The operator mounts the current disks, and restarts only the backend servers.

**Result.** The storage servers had read the snapshots, whose boots the current disks lack, and so reported those as rolled back and named `tenure recover`.
They left that history only once a metadata server had used other boots, and those waited for a waiver, for which the operator must state the opposite.

**Fix.** A storage server that no map has registered yet has acted on nothing (R23), so it discards its observations after a refusal. Its watcher still checks that each map includes the last.

**Test.** `TestStatusAdvisesNoRecoveryOnceTheCurrentDisksAreBack`.
