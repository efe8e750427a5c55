# Bug 376: after a switch, targets import from sources that were rolled back (open)

**Found by** an independent model, testing moves of slots. `43cfe07` has it too.

**How it shows.** Six backend servers grow to nine. 200 keys are created after the last pass of the copy, and all processes are killed between the switch and its import. One source set starts on snapshots. The status reports the rollback, but the move completes. After the current disks have returned, the status is healthy, 17 or 38 of the keys get 404, and second creates of them succeed.

**Cause.** `handleProbe` compares a source with the witnesses only in `PhaseCopying`. In `PhaseSwitching` any boot that has caught up is a source. The observations name only the source set, so nothing exposes the targets afterwards. `lacksCompletedImport` has the same gap.

**Left to try.** Run both checks in `PhaseSwitching` too. They need the slot's epoch before the switch, which the layout lacks. The list of witnesses is in the map, whose slot may be the one that is switching.

**Workaround.** Do not start backend servers on snapshots while slots move, unless every directory is restored.

**Test.** `TestTargetsImportNothingFromRolledBackSources` in the simulator is expected to fail.
