# Bug 376: after a switch, targets imported from sources that were rolled back

**Found by** an independent model, testing moves of slots. `43cfe07` has it too.

**How it showed.** Six backend servers grow to nine. 200 keys are created after the last pass of the copy, and all processes are killed between the switch and its import. One source set starts on snapshots. The status reported the rollback, but the move completed. After the current disks had returned, the status was healthy, 17 or 38 of the keys got 404, and second creates of them succeeded.

**Cause.** `handleProbe` compared a source with the witnesses only in `PhaseCopying`. In `PhaseSwitching` any boot that had caught up was a source. The observations name only the source set, so nothing exposed the targets afterwards. `lacksCompletedImport`, and the client's first epoch of a set, also disregarded the source of a switching slot.

**Fix.** A switching slot keeps its previous epoch in `Slot.SourceEpoch`, and all three count it as a slot of its source until the move completes. The field is part of format 6 and protocol 8.

| New wait of an import | What ends it |
|---|---|
| The list of witnesses is in the map, and the map's slot is switching | Its sources read the map from their own replicas, once those have caught up. Only witnesses then confirm the disk |
| The sources are rolled back | Their current disks, or a metadata server's `--accept-loss`, which now includes a source that serves no slot |
| The same for the map's slot, or most witnesses are lost | `--accept-loss` on the sources. It raises their loss count, which the targets inherit |

**Tests.** `switchsources_test.go`, with four mutants. On real processes the move now waits, and all 200 keys are read after the current disks return, for either source set. After a crash of all processes during the switch of the map's slot, all keys were read within 3 s, also with one source emptied, and after the exclusion of one.

**Cost.** A source that restarts between a switch and its import counts only once it has read the witnesses, which it tries every second. If two do, requests for the switching slots fail until then. A source that runs with `--accept-loss` stops waiting after its first failed read, so the storage servers should start first.

**Not covered.** A switch that format 5 committed has no `SourceEpoch`, and is imported as before.

**Rejected.** The switch could record the sources' boots and commit counts. They would omit the writes between its proposal and the sources' stop.

An independent model found no regression after ordinary faults. It showed that the logs advise only a metadata server's `--accept-loss` where the sources need it too, and that the flag does not end the wait if the snapshots precede an earlier batch of the same drain. Bugs 379 and 377 have the fixes.
