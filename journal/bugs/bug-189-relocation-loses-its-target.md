# Bug 189: a slow relocation lost the volume that it was copying to

**Found by** an independent model, testing large objects on slow links.

**How it showed.** With objects of 48 MiB at 50 Mbit/s, relocations were rejected because their target volume had been condemned. They were repeated, and the disks held over twice as much.

**Cause.** No pointer refers to a copy until it is complete, so a volume that it has filled looks empty after `grace_period`. Gateways and refreshes report the volumes of their unfinished writes, but relocations and patches did not.

**Fix.** A metadata server reports those of all three of its storage clients.

**Test.** `TestSlowRelocationKeepsItsTargetVolumes` in internal/simulation. The case was not repeated on real processes.

**Cost.** None. A finished copy that shares its commit with a slow later one is not reported, and the next scan repeats both if its volume is condemned.
