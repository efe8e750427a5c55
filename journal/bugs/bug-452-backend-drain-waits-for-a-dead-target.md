# Bug 452: the drain of a backend server waits for another dead one

**Found by** an independent model, testing the operator's tools.

**How it shows.** Four hosts have two backend servers each, and both of one host are killed. `tenure drain backend-4` printed "83 slots remain" until its timeout of 45 s, and did not name `backend-8`.
Nothing is lost, but those slots have two copies meanwhile. The drain of a running server waits in the same way, and the dead server may be on any host.

**Cause.** `assignSlots` is a function of the layout alone, so every undrained server is a target, dead or not. A copy completes only on all three targets, and `planMoves` starts no batch before the previous one has ended.

**Fix of the diagnosis.** The problem `backend_moving` names the targets of pending moves that do not answer, and the remedy: start, replace or drain them. `drain` prints it with its progress and at its timeout.
On real processes, in one run before and one after, the command now names `backend-8` within a second, and the drain of that server ends both drains in under 4 s. With `backend-8` running, the messages are as before. All 100 objects stayed readable.

`tenure exclude` had a similar gap: while the other servers were still opening their disks, it advised starting them. It now also advises waiting and repeating the command, which succeeded 0.5 s later on real processes.

**Tests.** `TestStatusNamesUnreachableTargetsOfBackendMoves` and `TestDrainNamesAnUnreachableTarget` fail without the fix. `TestExclusionAdvisesARetryWhileServersOpenTheirDisks` covers the message of `exclude`.

**Cost.** One more pass over the 256 slots in a status during a move. No server behaves differently.

**What stays open.** The drain still waits for the operator. `TestDeadServerIsDrainedWhileAnotherIsDead` is expected to fail, and checks the workaround.

Two changes were rejected by reading, without a trial. Refusing the drain would refuse it for each of two dead servers because of the other. Skipping the blocked moves would still leave every slot whose target set has the dead server.

**Left to try.** Record in the layout that a server is unavailable as a target, so that all coordinators and the status compute the same plan without it.
That changes the stored layout, moves slots twice after a short outage, and needs the space checks of a drain. It has not been attempted.

## Fix

The layout now records that a target is silent, after 30 s, and the plan avoids it: see [incremental placement](../incremental-backend-placement.md).
`TestDeadServerIsDrainedWhileAnotherIsDead` requires that the drain ends within its minute, and that the dead server gets its share when it returns.
