# Bug 453: metadata servers wait for witnesses that have changed their addresses (fixed)

**Found by** the simulation, in seed 52000754 at `c1dca04`. It was not run on real processes. Nothing is lost.

**How it shows.** Two of three storage servers exchanged their addresses while the backend had no quorum, and two backend servers restarted. Requests still failed a minute after all faults had ended.

**Cause.** A running metadata server uses a restarted backend server only after half of the witnesses have answered, and calls them at the addresses in the cluster map. Their new addresses cannot enter the map without that backend server.
This is a cost of the fix of [bug 15](bug-15-snapshots-of-current-boots.md), which stays, since that bug loses writes.

**Second case, fixed.** In seed 25 at `e06c82f`, only one metadata server had a map with the former addresses. The others served, and it could neither use the restarted backend servers nor read the next map, so it never joined again.
A running server now follows the rule of a starting one: a boot needs no quorum of witnesses if another running member, for which most witnesses have recorded, has used it in a quorum. It is still compared with every record that arrives.
`TestRunningClientUsesNewBootsThatAnotherMemberHasUsed` and that seed fail without the change. It costs one more call to up to five members, only when too few witnesses answer.

A first version, `cb9a238`, took any record with that boot. An independent model let a server that had never reached the witnesses use rolled-back disks, and stopped it.
Its record then confirmed those disks for the others: 16 acknowledged keys got 404 and were created again, in 2 of 2 runs. So only the members' own quorums count, and not those of such a server.
On real processes, in one run each, that case now gets 503, and a server with the former addresses joins within a second, where it stayed at 503 before the fix.

**First case, fixed.** A storage server that the map lists at another address now announces its own to up to five members each second, with its disk's ID. A member calls a witness at that address too, if the disk is the registered one.
A waiver was no remedy here, since those witnesses answer.

A member also calls the addresses in its own configuration, as a starting one does. Deleting the exemption of bug 15 had made that necessary: a restore at new addresses hung if a backend server restarted before the witnesses had registered.

**Test.** `TestRunningClientUsesNewBootsAfterAWitnessHasChangedItsAddress`, which was expected to fail.
