# Bug 1434: `backup mark` succeeds while a joined node runs (open)

**Found by** an independent model, on processes of c647f681.

Every node with a table was stopped, and a metadata server with `--join` was running. `tenure backup mark` exited with 0, although the manual says that it fails while any node runs. No loss was shown, since that node cannot write while the servers are stopped.

**Cause.** `restore.CheckStopped` dials only the addresses in the configuration. `recover` and `restore` use it too.

**Why it is open.** No stopped disk lists the joined gateways: the roster is only in the memory of running servers. A check needs a stored roster, or an announcement to the command.

**Test.** `TestMarkIsRefusedWhileAJoinedNodeRuns` is expected to fail.
