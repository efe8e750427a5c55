# Bug 275: an emptied backend server never joins after it has started beside an abandoned one (open)

**Found by** an independent model, attacking the fix of bug 219. It showed in 2 of 5 runs on real processes.

**How it shows.** A backup of three backend servers is restored after three more were added. Two of those start on empty directories and one on its old directory, all before the restored servers. One or both of the empty ones keep "joining the backend's layout", also after the third was emptied. Every object stays readable.

**Cause,** from reading the code. `chooseUnconfirmedLayout` lets an empty disk take the abandoned layout, since its other peer is empty too. `AdoptLayout` then refuses the present layout for its lower version or its other join IDs.

**Why it is open.** It was found just before the release, and no fix was attempted. A disk that has never caught up could drop its layout for a confirmed one.

**Workaround.** Empty the waiting server's directory again while the restored servers run. The test checks that.

**Test.** `TestEmptiedServersJoinAfterAStartBesideAnAbandonedOne` in the simulator, which is expected to fail.
