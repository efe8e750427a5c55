# Bug 152: the layout of an abandoned history made backend servers delete their slots

**Found by** a model reviewing the fix of bug 127, and by an independent model testing the operator's tools.

**How it showed.** Three backend servers were added after a backup, and the backup was restored. One server then started on its abandoned disk. It waited, but its peers adopted its newer layout and purged 128 slots, and 26 of 50 GETs got 503.

**Cause.** Every process adopted any higher version of the layout from any server. A restore keeps the fingerprint.

**Fix.** R32. A reply says whether its layout is confirmed: the replier's peers have accepted its disk, or a confirmed server has the same layout. An unconfirmed one is adopted only by a peer that has compared histories, which then joins the sender's,
and by an empty disk, which takes the oldest on offer. A server with an unconfirmed layout commits no other.

The finder's script showed that this was not enough when the restore missed one disk: the other two are then merely old, and took its layout as that of their own history. Two old or empty disks now record nothing of the third,
and no server deletes a slot under an unconfirmed layout. Three servers that were added after the backup could also confirm each other. So a confirmed server asks only those of its own layout, and a server that two confirmed ones have never heard of is unconfirmed.

A chain of hashes would not help: usually the abandoned layout extends the restored one.

**Tests.** `TestLayoutOfAnAbandonedHistoryIsNeverAdopted`, with a mutant, `TestTwoOldDisksStayUnchangedBesideANewerOne` and `TestServersThatJoinedInAnAbandonedHistoryPassOnNoLayout`.

**Cost.** After a start of all backend servers, clients learn a changed layout only once one replica set has begun to catch up. Bugs 212 and 213 describe two holes of this fix.

**Limit.** A backend server that keeps running across a restore, or a whole replica set that the restore misses, is confirmed, and its layout is adopted.
