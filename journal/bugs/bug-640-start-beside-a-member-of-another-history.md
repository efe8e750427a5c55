# Bug 640: a node starts beside a metadata server of another history

**Trigger.** Backend servers 4 to 6 have replaced 1 to 3. Those three and the storage disks return to snapshots, without `tenure restore`, and a metadata server continues on them.
Then 4 to 6 run, and a second metadata server or a gateway takes their layout.

**Result.** It started, so two histories answered at once. The running server's version was not above the backend's, its observations named other replica sets,
and its presence spared the start the comparison of the storage disks. Until `b3180bb0`, the guess of a restore had refused this start.

**Fix.** A metadata server's record carries the position of its map, and `rollback.CheckHistory` refuses a map that contradicts it. That needs no guess about which history is meant.

**Test.** `TestNoNodeStartsOnReplacementsBesideAMetadataServerOnTheSnapshots`.
