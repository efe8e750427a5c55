# Bug 1755: `backup mark` succeeds beside a joined node that was paused (open)

**Found by** an independent model, from the cost of the fix of [bug 1434](bug-1434-mark-ignores-joined-nodes.md), on processes.

**How it shows.** A gateway with `--join` is paused for over 10 s, every other node stops, and the gateway resumes. `tenure backup mark` succeeds, although the manual says that it fails while any node runs.
By reading, a cut link has the same effect, and `tenure recover` misses that node too. No loss was shown, since it cannot write while the servers are stopped.

**Cause.** `joined-nodes.json` follows the roster, which drops a node after 10 s of silence (R47).

**Fix, not tried.** Keep a silent node in that file until it announces its exit. The file then needs a bound, and each address of a crashed node that another program takes refuses a mark.

**Test.** `TestMarkIsRefusedWhileAJoinedNodeIsPaused` is expected to fail.
