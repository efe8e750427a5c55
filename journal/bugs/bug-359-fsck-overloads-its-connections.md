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

**First fix.** The reads for each server pass a `flow.Gate`, as a gateway's transfers do. The table shows its result.
Nothing limited the sum of the gates, and an independent model got false reports in 4 of 4 runs with 12 servers at 100 Mbit/s.

**Second fix.** A read also passes one gate for all servers. A timeout beside other reads is no longer a result: the read is repeated in a queue that has one call in flight over all servers, and only a timeout there is reported.
A server that has failed there uses only that queue until it replies, so it does not occupy the common gate.

| Twelve servers, as real processes | Before | After |
|---|---|---|
| 100 Mbit/s | 46 to 54 false problems in each of 3 runs | None in 3 runs, two of them with 3,600 small objects added |
| 1 Gbit/s, which drops to 100 Mbit/s | 26 false problems in one run | None in one run |
| Loopback, one server paused | Only that server, in 6.0 s | Only that server, in 3.1 s |

**Tests.** `TestConcurrentVerificationsReportOnlyAServerThatHangs` fails without the first fix. `TestConcurrentVerificationsShareASlowLinkToManyServers` and `TestConcurrentVerificationsOutlastADropOfTheBandwidth` fail without the second.

**Cost.** None was visible on a healthy cluster: 160 MiB on loopback took 0.3 s, and 0.3 to 0.4 s before the second fix, in three runs each.
If the disks of several servers hang while those answer probes, their timeouts now follow each other. A link that needs over 3 s for one MiB still counts as unreachable.
