# Bug 275: an emptied backend server never joins after it has started beside an abandoned one (open)

**Found by** an independent model, attacking the fix of bug 219. It showed in 4 of 8 runs on real processes.

**How it shows.** A backup of three backend servers is restored after three more were added. Two of those start on empty directories and one on its old directory, all before the restored servers. One or both of the empty ones keep "joining the backend's layout", also after the third was emptied. Every object stays readable.
If the empty directory is a restored server's, and the abandoned history had drained another restored server, every request gets 503 (2 of 2 runs).

**Cause.** An empty disk takes an unconfirmed layout from any peer (`chooseUnconfirmedLayout`), and stores it for good. `AdoptLayout` then refuses the present layout for its lower version or its other join IDs.

**The attempt that failed** (`de1e988`, reverted). An empty disk took an unconfirmed layout only once a member of the oldest replica set was involved, and each start dropped the layout of a disk without keys or boots.
No server kept waiting in 13 runs on real processes, but one still did in 8 of 60 simulated restores.

An independent model then showed that it gave wrong answers. A stored layout is also what keeps other empty disks from becoming founders (R24), and both parts of the change left disks without one.
After starts with unmounted data volumes on six backend servers, three or six empty disks counted toward quorums: all 64 acknowledged keys got 404, and second creates succeeded.
`TestEmptyDisksBecomeNoFoundersBesideRestartedEmptyOnes` and `TestEmptyDisksBecomeNoFoundersBesideReplacedOnes` cover the two paths in the simulator. Both fail at `de1e988`, and any further attempt must pass them.

**Left to try.** A disk that has been offered any layout could record that, and refuse every founder. Replacing the layout in a running process was rejected, since its goroutines and records are keyed by server indexes.

**Workaround.** Empty the directories of all waiting servers together, while the restored servers run. The test checks that.

**Test.** `TestEmptiedServersJoinAfterAStartBesideAnAbandonedOne` in the simulator, which is expected to fail.
