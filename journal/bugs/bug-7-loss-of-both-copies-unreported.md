# Bug 7: the loss of both copies was not reported

**Found by** an earlier audit of the simulation, and shown on real processes by an independent model, testing storage servers under disk faults.

**How it showed.** One copy of a record was corrupt and unread when the disk with the other was replaced. The object got 503 for ever, under a healthy status.

**Cause.** The repair dropped such records from the damaged set, and nothing else reported them.

**Fix.** The loss itself cannot be prevented: both copies are gone, and there is no third. A shorter `scrub_period` narrows the window. What is fixed is the report and the way out.
The records stay damaged (R33), the status reports `volumes_damaged`, and collection moves the intact objects out. The problem ends when the affected keys are overwritten or deleted, which `tenure drain --lost` and `tenure fsck --delete-lost` now cover too.

If the corrupt record lay in a volume that was open at a crash, the scan cannot tell it from a hole. The status then reports it from the first read or `tenure fsck` on.

**Test.** `TestLossOfBothCopiesIsReportedUntilItIsResolved` in internal/simulation. On real processes the status named the loss before any read, and the object still got 503.
`TestUnreadCorruptionAndTheLossOfTheOtherDiskAreReported` requires the error and the report. The loss itself is a [limit of the fault model](../../docs/guarantees.md#beyond-the-fault-model).

**Cost.** Neither server of such a volume is safe to stop until the loss is resolved.

**Nothing is left to try with two copies.** These options were considered, and none was built.

| Option | Why it is no fix |
|---|---|
| Scrub a partner before its server counts as safe to stop | A disk that fails gives no notice. Before a planned replacement, `tenure fsck` already does this |
| Scrub faster | Corruption can follow any scrub, so the window only narrows |
| A third copy, or parity on each disk | It is a new stored format with more writes, and one more fault still defeats it |
