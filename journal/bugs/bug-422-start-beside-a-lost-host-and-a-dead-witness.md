# Bug 422: a lost host and one dead witness keep a metadata server from starting (open)

**Found by** an independent model, testing the fix of bugs 335 and 336. `43cfe07` shows it too.

**How it shows.** Three hosts have two storage servers each. One storage server is dead, another host is lost, and no metadata server runs. One that starts then waits, although the assumptions of P5 hold. Nothing is lost.

**Cause.** The five witnesses are spread two, two and one, so those faults silence three of them.

**Why it is open.** Those three may be the only ones that have recorded a write, so starting without them would widen [bug 15](bug-15-snapshots-of-current-boots.md), which gives wrong answers. No fix was built.

**Left to try.** Six witnesses, of which a commit awaits four and a start three, would cover this layout. Each commit would wait for one more server, and the records of an earlier release would lack that quorum.

**Test.** `TestStartBesideALostHostAndOneDeadStorageServer`.

**Resolution.** The refusal stays, for the reason above. The status and the log now name `tenure witness waive` with the silent servers: see [the waiver](../rollback-evidence.md#the-waiver).
`TestWaiverStartsAClusterBesideALostHostAndOneDeadStorageServer` shows that on real processes.

**Listed again.** A waiver needs an operator, so it is no fix. The subtest "without a waiver" of `TestStartBesideALostHostAndOneDeadStorageServer` is expected to fail.

**Widened by the fix of [bug 1310](bug-1310-unprotected-answers.md).** A start now also waits beside three of six witnesses, or two hosts of four or five storage servers. [The proof](../unprotected-answers.md#what-is-impossible) shows that writes would have to wait otherwise.
`TestStartWithoutTwoOfFiveStorageServers` is expected to fail for the latter. [Bug 1790](bug-1790-start-beside-one-lost-zone.md) is the case in which one lost zone suffices.
