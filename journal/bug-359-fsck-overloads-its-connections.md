# Bug 359: fsck reported good copies of large objects as unreachable

**Found by** an independent model, testing the operator's tools.

**How it showed.** On a healthy, idle cluster with objects of 2 MiB, `tenure fsck` exited with 1.

| Storage servers and link | Failed runs before | After |
|---|---|---|
| Two, on loopback | 4 of 5 | 0 of 5 |
| Three, on loopback, with `--concurrency 256` | 5 of 5 | 0 of 5 |
| Three, at 1 Gbit/s | 4 of 5 | 0 of 5 |
| Three, at 100 Mbit/s | 2 of 2 | 0 of 2 |

**Cause.** It kept 64 reads of 1 MiB in flight at any bandwidth. They filled a server's send queue, or timed out behind each other.

**Fix.** The reads for each server pass a `flow.Gate`, as a gateway's transfers do. One that waits fails only if the server completes nothing for 3 s.

**What remains.** Nothing limits the sum of the gates. An independent model got false reports in 4 of 4 runs with 12 servers at 100 Mbit/s, and none at 1 Gbit/s. A gate for all servers is left to try, in which one that hangs must not delay the others.
`TestConcurrentVerificationsShareASlowLinkToManyServers` is expected to fail.

The gate takes a read's cost from its size. On a simulated disk that needed 150 ms for a read of any size, beside one that hung, pieces with two large reads and a small one still timed out.

**Test.** `TestConcurrentVerificationsReportOnlyAServerThatHangs` fails without the fix.

**Cost.** None was visible: 800 MiB on loopback took 1.1 to 2.9 s, and 2.1 to 3.3 s before, in four runs each.
