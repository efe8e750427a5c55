# Bug 275: an emptied backend server never joins after it has started beside an abandoned one

**Found by** an independent model, attacking the fix of bug 219. It showed in 4 of 8 runs on real processes.

**How it shows.** A backup of three backend servers is restored after three more were added. Two of those start on empty directories and one on its old directory, all before the restored servers. One or both of the empty ones keep "joining the backend's layout", also after the third was emptied. Every object stays readable.
If the empty directory is a restored server's, and the abandoned history had drained another restored server, every request gets 503 (2 of 2 runs).

**Cause.** An empty disk takes an unconfirmed layout from any peer (`chooseUnconfirmedLayout`), and stored it for good. `AdoptLayout` then refused the present layout for its lower version or its other join IDs.

**The attempt that failed** (`de1e988`, reverted). An empty disk took an unconfirmed layout only once a member of the oldest replica set was involved, and each start dropped the layout of a disk without keys or boots.
No server kept waiting in 13 runs on real processes, but one still did in 8 of 60 simulated restores.

An independent model then showed that it gave wrong answers. A stored layout is also what keeps other empty disks from becoming founders (R24), and both parts of the change left disks without one.
After starts with unmounted data volumes on six backend servers, three or six empty disks counted toward quorums: all 64 acknowledged keys got 404, and second creates succeeded.
`TestEmptyDisksBecomeNoFoundersBesideRestartedEmptyOnes` and `TestEmptyDisksBecomeNoFoundersBesideReplacedOnes` cover the two paths in the simulator. Both fail at `de1e988`, and any further attempt must pass them.

**Fix.** A disk that has no boot and no key, and is no founder's, replaces its unconfirmed layout by one that a new empty disk would take now: a confirmed one, or one in which all of its peers wait for it on used disks.
One commit stores that layout and removes the records of the old one's replica sets, so the disk always has a layout. The process then exits with status 1, since its goroutines are keyed by server indexes, and joins at its next start.
The offer must last for `ExclusionDelay`, so that a server which only lags causes no exit.

**Tests.** `TestEmptiedServersJoinAfterAStartBesideAnAbandonedOne` and `TestEmptiedRestoredServerLeavesAnAbandonedLayout` each fail on 12 of 12 seeds without the fix, and pass on 40 with it.
On real processes, in one run of each case before and after, both waiting servers now join, and the unreadable keys fell from 32 of 32 to 0.

**Cost.** Without systemd, the operator must start the server again.

**What stays open.** If both peers of the empty disk run on abandoned directories, it catches up from them, and is then an abandoned disk itself. If it is the oldest server's, it also confirms their layout, and requests get 503 as in [bug 214](bug-214-abandoned-servers-replace-all-restored-ones.md).
`TestEmptiedServerJoinsAfterAStartBesideTwoAbandonedOnes` is expected to fail, and checks the workaround: empty that directory again while the restored servers run.

**The second attempt that failed.** An empty disk took no boot until a confirmed layout named its server, unless its set had the oldest server. That test then passed on 40 seeds.
But no disk could be refilled while the oldest set was down: in `TestEmptyDisksBecomeNoFoundersBesideReplacedOnes`, three replacements in turn lost the set's keys.
Discarding a disk that has caught up was rejected without a trial, since the evidence is the same as when old servers start on snapshots by mistake. Nothing safe is left to try.

**Closed by [the explicit restore](../explicit-restore.md),** which supersedes the open cases and expected failures above. An empty disk of the restored cluster cannot connect to a server that missed the restore: `TestEmptyDiskTakesNothingFromServersThatMissedARestore`, and the case of an empty directory in `TestRestoreWithoutTheOldestBackendServerIgnoresLaterOnes`.
The fix above was deleted. Beside undeclared snapshots, an empty disk may again take a layout that nobody continues. It then waits until it is emptied again.
