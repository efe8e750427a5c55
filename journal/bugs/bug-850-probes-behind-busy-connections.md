# Bug 850: a saturated storage server counts as down

**Found** on separate machines, with 40 gateways and 157 storage servers whose disks filled. Nothing was lost.

**How it showed.** The last ten servers with space got every append. Each had about 2,500 connections on one core, and 148 MB in its sockets.
Their status polls timed out, so they counted as down: reads of their volumes failed for 30 s, and repair started.

**Cause.** Probes have connections of their own, whose tasks run first, but only once the loop has read their events. A poll returns the oldest 256, and a turn runs all of those, with up to 512 KiB each.
So a probe waited for every other connection that had input. Gateways then also found the server unreachable, and repeated its appends. This is from reading the code and from a test; that cluster had no trace.

**Fix.** Urgent connections are in a second epoll set too. A loop that has not emptied the first for 20 ms reads the second between its tasks. A loop that keeps up pays one reading of the clock for eight tasks.

**Test.** In `TestUrgentInputOvertakesABacklogOfOtherConnections`, the urgent input was served 257th of 307, and now within the first 29.

**Left.** Only the gateways' gates bound what a storage server receives. The case was not run again on separate machines.
