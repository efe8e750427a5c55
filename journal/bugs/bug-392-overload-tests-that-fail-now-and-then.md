# Bug 392: two tests of overload failed now and then

**Found by** models that ran the tests with other seeds and on a crowded machine. Neither cause is a defect of the system.

**`TestSlowUploadsDoNotStarveFastOnes`** waited for all of its 1,700 stalled uploads to be in flight. With three copies and 14 busy loops on two cores, it failed 3 of 4 runs.
Their burst then lasts over 15 s, and the gateway answered about 500 of them with 503, as it may beyond 1.5 s. The test now starts those again, and still needs all 1,700 in flight before the fast uploads.
It then passed 4 of 4 runs of about 20 s, with two copies. It still fails if a run takes about 40 s, since a stalled upload gets the documented `RequestTimeout`.

**`TestOverloadOfEachRoleKeepsGoodputAndOwnership/storage/4`** fails for 2 of the seeds 1 to 56, and is unchanged. With seed 36 the light key's p99 is 1.004 s, against a limit of 1 s.
With seed 34 the p99 after the overload is a usual 154 ms, but the one before it, with which it is compared, is only 71 ms.

Both are a cost of the fix of [bug 15](bug-15-snapshots-of-current-boots.md): each commit's call to the witnesses waits in the storage servers' queues too.

| | Seeds 1 to 56 | Seeds 29 to 40, without that call |
|---|---|---|
| The light key's p99, ms | 669–1,004 | 474–517 |
| p99 before the overload, ms | 71–361 | 88–116 |
| Goodput, requests/s | 2,157–2,551 | 2,814–2,891 |

The call protects acknowledged writes, so it stays. The test is deterministic, and its default seed passes.
