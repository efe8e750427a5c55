# Bug 1434: `backup mark` succeeds while a joined node runs

**Found by** an independent model, on processes of c647f681.

Every node with a table was stopped, and a metadata server with `--join` was running. `tenure backup mark` exited with 0, although the manual says that it fails while any node runs. No loss was shown, since that node cannot write while the servers are stopped.

**Cause.** `restore.CheckStopped` dials only the addresses in the configuration. `recover` and `restore` use it too.

**Fix.** Each keeper of the roster saves it in its data directory when a node arrives or leaves. `backup mark` and `recover` dial those addresses too.
Listening for announcements at the backend servers' addresses lost: marks that run on several hosts at once would take each other for running nodes.

`tenure restore` cannot check them, since the backup has replaced the directories that knew. It need not: the new cluster ID locks them out, and the manual says to give it to them.
`TestJoinedNodeThatRunsAcrossARestoreStaysOutOfTheCluster` shows that for a metadata server that has seen later writes.

**Cost.** One small file, and a write for each change. Only the hosts of the five keepers check, and they miss a node that was cut off for the last 10 s before they stopped ([bug 1755](bug-1755-mark-misses-a-paused-joined-node.md)).

**Test.** `TestMarkIsRefusedWhileAJoinedNodeRuns`.
