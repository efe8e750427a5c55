# Bug 1780: `status --wait` may not return in a large, busy cluster (open)

**Found by** [a run of 840 servers](../refreshes-on-840-servers.md).

**How it showed.** The command did not return during the last 15 s of the load, and returned 6 s after it. Its progress lines named a few of the 2,048 shards as moving or without a serving owner.

**Cause.** The wait ends only at a status in which no shard is moving. Slow owners were emptied and refilled without a pause, with 10 to 16 maps a second.

**Not fixed.** One status cannot tell a planned move of 50 ms from one that is stuck, and the wait must not take the second for healthy. It needs the age of each move, or two statuses in which no shard is unavailable both times.

**Test.** `TestPlannedMoveAmongManyOwnersLeavesAClusterSettled` is expected to fail. It shows only the mechanism.
