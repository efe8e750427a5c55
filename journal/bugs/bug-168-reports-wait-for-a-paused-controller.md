# Bug 168: reports kept waiting for a controller that was replaced

**Found by** a model, reading the collector.

**How it showed.** In the simulator, with an `interval` of 1 s, the successor of a paused controller condemned the volume of an upload in progress, which fails that upload. The gateway's report was still waiting for the paused one. Five pauses on real processes did not hit the race.

**Cause.** Each process sends one report at a time, and waited 5 s for its reply. The owners' reports of volumes and of quotas did the same.

**Fix.** A call to the planner ends once the map names another controller.

**Test.** `TestUnfinishedUploadIsProtectedAfterItsControllerIsPaused` in internal/metadata/collector.

**Cost.** None.
