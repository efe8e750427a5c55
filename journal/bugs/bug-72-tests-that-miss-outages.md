# Bug 72: the simulation missed planted outages, and the fault suite lacked three configurations

**Found by** an independent model, auditing the tests.

**How it showed.** A pause of every owner for 12 s passed the check of P5 in 8 of 60 seeds. A gateway that was cut from every owner passed it in all 24 seeds that used several gateways.
The fault suite never ran with two metadata servers, with TLS, or with a disk that filled during a repair.

**Cause.** P5 was checked only in the history of the ordinary clients. Those change gateway after a failure, stop retrying at the end of the retry window, and need not use every shard.

**Fix.** In each run with single faults, a probe for each gateway and shard writes and reads its own key, and repeats a request until it has a definite response. More than 10 s fails the run,
unless the fault is aimed at that gateway or its host. The check of the history stays as it was. A new cluster in the fault suite has two metadata servers and TLS, and one of its faults is a replacement disk that fills.
Neither found a violation.

`TestFullCacheIsReclaimedWhileTheControllerKeepsRestarting` failed in 3 of 12 seeds, and in 1 of 8 at `7f9a478`. It shrank the disks after the first volumes had been sized for 1 GiB, so those stayed open and held most of a disk.
It now restarts the storage servers first, which seals them. Its sizes, load and requirement are unchanged, and it passed 16 of 16 seeds.

**Test.** `TestSeedsDetectPlantedOutages` in internal/simulation plants three outages: every owner paused, every storage server paused, and one gateway isolated. All 180 runs reported P5.
`TestTwoMetadataServersWithTLS` in test/faults passed 3 of 3 runs.

**Cost.** The new cluster runs for about 40 s beside the others. The seeds with single faults have other schedules than before. Overlapping faults still have no bound on outages.
