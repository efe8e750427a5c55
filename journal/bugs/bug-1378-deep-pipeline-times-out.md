# Bug 1378: a deep pipeline gets 503 on an idle cluster with slow commits (open)

**Found by** an independent model at c647f681, on processes.

One connection pipelined 128 replaces that alternated between two keys, and a commit took 0.14 s. The last 36 to 60 got 503 after 12 s, in four of four runs. In series, all succeeded.
A chain of one key fails too in a bucket whose name was deleted and created again.

**Cause.** Such writes commit in series, and `waitForTurn` charges the wait for the earlier ones to the write's own 12 s. So the last of 128 times out once a commit takes over 94 ms.

**Fix, not tried.** Restart a waiting write's deadline whenever an earlier write gets a final answer.

- In an outage, all writes of a pipeline must still fail after one timeout, and not after one each.
- A write may then be sent long after its authentication, so the limits on a request's age (R16) and a revocation must still hold.

**Test.** `TestDeepPipelineOfTwoKeysOutlastsSlowCommits` is expected to fail.
