# Bug 101: drained servers got both copies of new objects

**Found by** an independent model, testing the operator's tools.

**How it showed.** Two of four storage servers were drained, and a third failed before they were stopped. New objects went to the drained servers. After their removal by the manual, 32 of 90 objects were gone.

**Cause.** When the other servers were not on two hosts, placement fell back to draining servers, even those whose drain had finished.

**Fix.** A server to which no volume refers any more gets none until its drain is canceled. The change of the map checks that too. One whose drain is still running remains the last resort, and the drain then waits for those volumes.

**Test.** `TestDrainedServersGetNoVolumeWhileOthersAreDown` in internal/controller.

**Cost.** If a failure leaves only one host beside drained servers, writes fail until it ends or `tenure drain --cancel` returns a server. `--safe-to-stop` says so beforehand.
