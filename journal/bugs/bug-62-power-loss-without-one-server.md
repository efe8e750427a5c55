# Bug 62: after a power loss, a backend server that stays down needs an operator (open)

**Found by** the manual's own list of limits, and confirmed by an independent model that tested disk faults.

**How it shows.** All machines lose power, and one backend server does not return. Nothing is answered until `tenure exclude`, which breaks P5.

**Cause.** A server that has just started cannot tell whether its disk is old (R3). If one of the two survivors is, the only other copy of an acknowledged write may be on the missing disk.

**Why it stays.** Excluding automatically would trade a right answer for availability. The witnesses of bug 13 do not change that: they lag by about 0.3 s, which is when the power failed.

Take two runs with servers A, B and C. In one, A and C acknowledge a write that B has not yet received, the power fails, and A returns on a snapshot from just before the write. In the other, the power fails just before the write.
Without C, all disks are identical in both runs. So any rule that serves in the second run loses a write in the first, with only one old disk. Telling them apart needs a third synced write before each acknowledgement, as in bug 15.

R35 has since added that write, so this argument now holds only for [unprotected answers](../unprotected-answers.md). The survivors cannot prove that none went out, so the operator's step stays.

**What holds.** The status names `tenure exclude NODE` as soon as the survivors fail to reach the third, and the command restores service. In a run on real processes, the next request after it was served.

**Tests.** `TestOneCommandRestoresServiceAfterPowerLossWithOneServerMissing`. `TestTwoServersServeAfterPowerLossWithoutAnOperator` is marked as expected to fail.
