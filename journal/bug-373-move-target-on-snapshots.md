# Bug 373: the target of a backend move served slots from snapshots that precede their import (fixed in part)

**Found by** a model checking the invariant of [bug 363](bug-363-recreated-set-after-a-loss-of-format-4.md), and then shown on real processes.

**How it showed.** Three of nine backend servers are drained, and the disks of three targets are copied during the move. Then 64 creates are acknowledged, the metadata servers crash, and the drain ends. After a return to those snapshots, 37 keys got 404 under a healthy status.

**Cause.** The observations of those writes name the source set, and no client had used the target since its snapshots. Its servers took the newest layout from the others, and served the slots with what they had copied.

**Fix.** A disk takes a layout that has completed a move to one of its sets only if it, or a peer in that set, has stored the switch (R32). Two targets must import a slot (R26), so a disk that only lags finds such a peer.
Otherwise the status names the old disks. The same run then gave no 404. A backend server's `--accept-loss` ends the wait, and raises the set's loss count.

| Attempt or option | Verdict |
|---|---|
| Only refuse the layout | Built first. No flag could then give up the slots |
| Let metadata servers use each set after a move | None may run then |
| Take the layout, and mark the disk as old | It could catch up from peers that have not taken it yet, and lose the mark |

**What remains.** The check misses snapshots of servers that had left the target set, such as drained ones whose drain was canceled later. From reading, it also misses those from between a slot's switch and the end of its import.
Only an observation of the target, or a missing checkpoint or index, exposes these. `TestSnapshotsOfDrainedServersAnswerNothingAfterTheirSlotsHaveReturned` shows the first case in the simulator, and is expected to fail.

**Left to try.** Each disk could store the epoch of every slot that it has imported, pass that on in a catch-up, and serve no slot without it. That changes a stored format.

**Test.** `TestSnapshotsOfAMoveTargetFromBeforeItsImportAnswerNothing` fails without the fix, and has a mutant.

**Cost.** Giving up such a rollback needs `--accept-loss` on those backend servers too. A server that missed a switch takes no later layout while both of its peers in that set are down.
