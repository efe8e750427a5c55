# Bug 371: a start did not ask a storage server that the rolled-back map lacks

**Found by** an independent model, reading the fix of [bug 350](bug-350-commit-misses-a-list-of-witnesses.md), and then shown on real processes.

**How it showed.** The first of two storage servers is down, and the backend disks are copied. A third joins, and 16 deletes are acknowledged. After a power loss the backend returns to its snapshots, and the first and third storage servers start. All 16 objects existed again.

**Cause.** A start asked only the storage servers that its map lists and has not declared lost. That map may be the rolled-back one, so it cannot say who has been a witness since.

**Fix.** A start asks every storage server of the map or the configuration, and needs the same quorums as before (R32). Records of another creation, or that the map contradicts, are still skipped. The same run then reported the rollback.

**The same mistake elsewhere.** Gateways and the check before a backend move share that code. A running metadata server reads the witnesses of a map from before the rollback.

**Test.** `TestStartReadsTheRecordOfAServerThatIsLostOrAbsentInTheMap` fails without the fix.

**Cost.** A lost or configured storage server that is silent delays a start by 500 ms.
