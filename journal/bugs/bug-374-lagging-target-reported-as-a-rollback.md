# Bug 374: a backend server that missed a switch reported a rollback of its peers

**Found by** a model reviewing the first fix of [bug 373](bug-373-move-target-on-snapshots.md), before its release.

**How it showed.** In the simulator, the target of a move loses its links between its copy and the switch, and later gets the newest layout before it hears its peers.
Its status then called all three current disks old, and advised `--accept-loss`. If its process still ran with that flag, it raised the set's loss count although nothing was lost.
It was not shown on real processes, where the links must return in that order.

**Cause.** The check took the peers' last heartbeats, which preceded the move, for the state of their disks.

**Fix.** A process that has copied the slot itself ran before the switch. It only waits for a peer, and neither reports nor accepts a loss. The process on a snapshot starts after the move, so its heartbeats are later too.
The final fix of bug 373 replaced that check. It counts only a heartbeat whose layout has completed the move.

**Test.** `TestTargetThatMissesASwitchReportsNoRollback` fails without the fix, with and without the flag.

**Cost.** None.
