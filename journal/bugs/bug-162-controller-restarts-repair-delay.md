# Bug 162: each new controller restarted the repair delay

**Found by** a model, reading the controller.

**How it showed.** With `repair_delay = "12s"`, a dead storage server and a controller that was killed every 7 s, no repair had started after 35 s, and 39 of 60 objects had one copy.

**Cause.** The time for which a server had failed, or a replica had been incomplete, was only in the controller's memory.

**Fix.** The map records each start and end of a server's failure, with the sum of its recent ones. A storage server reports for how long each replica has been incomplete. A new controller continues from both.

**Test.** `TestRepairDelayOutlastsControllers`, for a dead server, a crash loop and a slow refill, and `TestNewControllerKeepsTheRestOfTheRepairDelay`, in internal/controller.

**Cost.** Three fields for each storage server in the map, one in the status of a replica, and up to two more maps for each failure of over a second. The time of an election does not count.
