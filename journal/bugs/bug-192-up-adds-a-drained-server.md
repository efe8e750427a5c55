# Bug 192: a server that `tenure up` added started drained

**Found by** an independent model, as a lead from the fix of [bug 20](bug-20-up-renames-nodes.md). A test on real processes reproduced it.

**How it showed.** After the highest-numbered server of a role was drained and removed, a higher count gave its name to the new server. That server stayed empty, under a healthy status.

**Cause.** `up` numbers a new node above those of the file, which no longer has the removed one. The cluster keeps a removed name drained.

**Fix.** Once the cluster is ready, `up` cancels the drain of each server that this start has added to the file. A server whose table was never removed stays drained.
Recording every name that was ever used was rejected: lowering and raising a count would then rename a gateway, or leave a dead storage server in the map.

**What remains.** A start that fails after it has written the file leaves the server drained, as the status shows. `tenure drain NODE --cancel` corrects that.

**Test.** `TestUpAddsServersInServiceUnderRemovedNames`, for the three roles that can be drained. It failed before the fix.

**Cost.** None.
