# Bug 378: a metadata server did not exit after an accepted loss if the witnesses had

**Found by** `TestBackendAcceptLossEndsTheOwners`, in one run on a busy machine.

**Cause.** Since the last change for [bug 15](bug-15-snapshots-of-current-boots.md), a running server refuses a new backend boot without a quorum of witnesses. It did so before it looked for an accepted loss, for which the storage servers had already exited.

**Fix.** A loss of the server's own writes is recognized without that quorum. The boot is still refused.

**Test.** `TestBackendAcceptLossEndsTheOwnersWithoutWitnesses` fails without the fix.

**Cost.** None.
