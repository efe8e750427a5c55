# Bug 275: an emptied backend server never joined after it had started beside an abandoned one

**Found by** an independent model, attacking the fix of bug 219. It showed in 2 of 5 runs on real processes.

**How it showed.** A backup of three backend servers was restored after three more were added. Two of those started on empty directories and one on its old directory, all before the restored servers. One or both of the empty ones kept "joining the backend's layout", also after the third was emptied. Every object stayed readable.

**Cause.** An empty disk took an unconfirmed layout from any peer, and stored it for good. `AdoptLayout` then refused the present layout for its lower version or its other join IDs. Beside two abandoned peers, the disk was even refilled with their keys.

**Fix.** R32.

- An empty disk takes an unconfirmed layout only if it, or a server that offers one, is in the oldest replica set. That set confirms a layout without any other, so the wait cannot deadlock.
- That alone left 26 of 60 random simulated restores with a waiting disk, all after the abandoned history had drained a restored server. Such a start equals one beside a dead peer, where `tenure exclude` needs the layout. So each start drops the layout of a disk that has no key and has never had a boot, and its server exits once two confirmed servers have never heard of it.

A first version removed the whole record. Two such disks and an empty third then founded a new backend (R24), so the fingerprint now stays and prevents that.
Replacing the layout in the running process was rejected: its goroutines and records are keyed by server indexes.

**Tests.** `TestEmptiedServersJoinAfterAStartBesideAnAbandonedOne`, `TestEmptyDiskDropsAnAbandonedLayoutAtItsNextStart` and `TestDisksThatDroppedALayoutCreateNoBackend`, each with a mutant.
On real processes, with and without drains, a server kept waiting in 4 of 8 runs before the fix, and in 0 of 13 after it. In 2 of those 13 a server exited and was restarted.

**Cost.** After a start of all backend servers, an empty disk waits for a member of the oldest replica set. After such a drain, its server may need one restart.

**Limit.** After such a drain, two peers on their old directories can still refill the empty disk before the restored servers run, as in 8 of the 60 restores. It is then a replica of the abandoned history, which only an operator empties. The status says so.
