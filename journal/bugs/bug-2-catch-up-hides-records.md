# Bug 2: a replica that could not fetch records called itself complete

**Found by** an independent model, testing storage servers under disk faults, and a second that followed its leads.

**How it showed.** A replica caught up while its partner's directory was missing, or while a read there was corrupt. 209 of 600 objects kept one copy, the status was healthy, and the partner was safe to stop.

**Cause.** A missing directory read as zeros. The catch-up logged the records as lost and left them out of its set, and only records in that set were ever repaired.

**Fix.** R33. A replica keeps the records that it should hold apart from those that it holds intact: in memory, in its catalog and in its reply to a seal. The catch-up still ends, and what nobody supplied stays listed as damaged and is asked for every 3 s.
A missing or replaced directory is a read error, and is never created again. A read with a pointer adds its records to the list, so `tenure fsck` repairs replicas that an earlier release left incomplete.

Adding the records to one set alone was rejected: a handover sends only what a seal does not list, and would then have deleted the last copy. A failed disk keeps serving seals and reads for the same reason, but no handover relies on it.

**Test.** `TestRecordThatARefillCouldNotFetchIsReportedAndFetchedLater` in internal/simulation; `TestMissingRecordIsStillReportedAfterARestart`, `TestMovedReplicaHandsOverARecordThatIsListedButMissing` and `TestFilesOfAnUnmountedDiskAreNotReportedAsAbsent` in internal/storage; the mutants of R33.

**Cost.** Catalogs have version 3; versions 1 and 2 still load. A damaged record that belongs to no object makes the status unhealthy until collection has emptied its volume.
