# Bug 1742: a waiver releases unprotected answers after its witnesses have returned

**Found by** an independent model, testing the fix of [bug 1310](bug-1310-unprotected-answers.md) on processes.

**How it showed.** After a power loss two of three storage servers were late, and were waived. They returned, and the status was healthy.
A create during a later stall of all three was acknowledged, and a rollback of two backend disks lost it, with every witness intact.

**Cause.** A waiver lasts as long as the backend's processes, which suits the check of their boots. The rounds obeyed it for just as long.

**Fix.** From cluster version 13 a backend server reports the age of its waiver. A metadata server waits for each witness that has recorded one of its rounds since then. A repeated waiver resets the age.
A call that revokes the waiver was not built: every owner would have to read all replicas whenever a witness returns, to learn whether there is one.

**Cost.** A witness that returns and fails again needs another waiver before writes continue without it. The field `LineageReply.WaiverAge` is new.

**Limit.** A metadata server that starts during the later stall has never heard from those witnesses, and still obeys the waiver: [bug 1810](bug-1810-new-metadata-server-obeys-an-ended-waiver.md).

**Test.** `TestWaiverReleasesNoAnswerOnceItsWitnessesHaveReturned` failed before.
