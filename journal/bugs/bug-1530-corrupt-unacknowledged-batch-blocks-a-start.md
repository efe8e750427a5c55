# Bug 1530: after a power loss, one corrupt byte in an unacknowledged batch stops keys (open)

**Found by** an independent model, testing the fix of [bug 1308](bug-1308-corrupt-value-removed-beside-a-snapshot.md) on real processes. That fix causes it, and states it as a cost.

**How it shows.** A log batch has reached one backend server when all three stop. One of its bytes is corrupt at the next start, and no other disk has a fault.
Both peers stay at 767 of 768 groups, the owner's log cannot be sealed, and 10 of 16 keys get 503 until an operator acts. c647f681 was healthy after 3 s. One faulty disk is within the fault model, so this breaks P5.

**Cause.** `canProveAbsence` needs a peer that has merged the last boot's final commits, or has covered its exclusion. After a stop of all three, neither peer has.

**Why it is open.** The three disks are the same as in bug 1308, where the batch was acknowledged and one peer is a snapshot. Only the witnesses can tell the two apart. No fix was built.

**Left to try.** Remove the value if the peers' stored lineages include every observation that the witnesses have of the earlier boots. The groups that do serve supersede those observations soon,
and a second restart leaves none, so the witnesses would have to keep them. [Bug 1465](bug-1465-catch-up-loses-its-source.md) needs the same.

**What holds.** No write is lost. An empty start of the corrupt server ended the outage within 10 s. The manual had forbidden that, since `--safe-to-stop` refuses, and so left only a recovery. It now names that remedy.

**Test.** `TestKeysAreServedAfterAPowerLossBesideOneCorruptBackendDisk` is marked as expected to fail.
