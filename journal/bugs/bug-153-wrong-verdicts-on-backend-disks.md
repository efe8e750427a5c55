# Bug 153: some backend disks were wrongly refused or accepted as being of the present history

**Found by** a model reviewing the fix of bug 127. Each case was then shown by a test.

**How it showed, and why.**

- A server that was down, or refilling, while a loss was accepted was told to start empty. Its last boot had more commits than its peers had recorded, and a refilling disk took the count of losses without the lineage that belongs to it.
- An abandoned disk that only format 3 had written had no lineage, and so agreed with every history.

**Fix.** A lineage records the boots that ran when a loss was accepted, and disks that know their own among them are not given up. Nor is one whose last boot fell silent and was covered. Only a disk that has caught up takes the count.
A disk without a lineage gets one from its membership, in which its own last boot counts as written.

A first version recorded such a cover as holding all commits of the boot. Two old disks also exclude a boot that they have only been told of, and clients then accepted them without its writes.
`TestWitnessExposesSnapshotAfterExclusion` showed that, and `TestExclusionOfAnUnknownBootClaimsNoneOfItsWrites` now does so exactly.

**Tests.** `TestAcceptedLossRefusesNoDiskOfTheSameHistory` and `TestDiskWithoutLineageIsRefusedOnlyIfItIsAbandoned`.

**Cost.** Two more fields in the lineage.

**Limits.** A server that an operator has excluded before a loss is accepted must be emptied: it looks like one that missed a restore. An abandoned disk of format 3 is not recognized if the restored cluster had restarted its server more often before the upgrade.
