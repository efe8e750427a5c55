# Bug 1530: after a power loss, one corrupt byte in an unacknowledged batch stops keys

**Found by** an independent model, testing the fix of [bug 1308](bug-1308-corrupt-value-removed-beside-a-snapshot.md) on real processes. That fix causes it, and states it as a cost.

**How it shows.** A log batch has reached one backend server when all three stop. One of its bytes is corrupt at the next start, and no other disk has a fault.
Both peers stay at 767 of 768 groups, the owner's log cannot be sealed, and 10 of 16 keys get 503 until an operator acts. c647f681 was healthy after 3 s. One faulty disk is within the fault model, so this breaks P5.

**Cause.** `canProveAbsence` needs a peer that has merged the last boot's final commits, or has covered its exclusion. After a stop of all three, neither peer has.

**Fix.** The three disks are the same as in bug 1308, where the batch was acknowledged and one peer is a snapshot. Only the observations tell the two apart, so the clients decide.
After 2 s, a catch-up that is blocked only by one source's corrupt values merges the rest, and takes none of that source's commits into its lineage. That needs a new boot, which every client checks against the observations that [bug 1465](bug-1465-catch-up-loses-its-source.md) now keeps.
Intact peers pass, and a snapshot is refused. The corrupt value stays, and goes with the delete of its key.
Its holder fails a list of one key that would return it, since a seal and an election list again until they can get that value. Longer lists still show it, so collection deletes it.

| Option that lost | Why |
|---|---|
| The holder asks the witnesses, and removes the value | Its lineage would still claim the value to a node whose observation no witness has yet |
| The holder lowers its lineage, and removes the value | It destroys what shows that a current disk of the peer is needed |

**What the model found.** The first version let a boot claim the omitted commits later, when the source restarted, although the group was not merged again. The same held, in every release, for an excluded server that returned during the catch-up of a snapshot.
A boot now also ends if its pending lineage gains earlier writes (`MUTANT_PERMIT_LARGER` in `spec/catchup.pml`).

**Cost.** The group waits 2 s at each start of a peer while the value stays. It needs cluster version 13.
A value that no node has observed yet, beside both a snapshot and a corrupt copy, is now absent where it got 503. That equals a short rollback of two disks, after which a seal puts back the log's copies.
`TestCorruptValueBesideASnapshotStaysUntilARecovery` had written its value past the client, and now writes it through the client.

**Test.** `TestKeysAreServedAfterAPowerLossBesideOneCorruptBackendDisk`, `TestCorruptValueOfAFailedPutBlocksNoCatchUp` and `TestCatchUpMergesAgainIfACurrentDiskReturns`.
