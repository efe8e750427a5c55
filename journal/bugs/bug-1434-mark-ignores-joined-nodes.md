# Bug 1434: `backup mark` succeeds while a joined node runs (open)

**Found by** an independent model, on processes of c647f681.

Every node with a table was stopped, and a metadata server with `--join` was running. `tenure backup mark` exited with 0, although the manual says that it fails while any node runs. No loss was shown, since that node cannot write while the servers are stopped. No step of a restore or a recovery says that it needs the new `--cluster-id`.

**Cause.** `restore.CheckStopped` dials only the addresses in the configuration. `recover` and `restore` use it too.

**Test.** `TestMarkIsRefusedWhileAJoinedNodeRuns` is expected to fail.
