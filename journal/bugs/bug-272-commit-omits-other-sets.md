# Bug 272: a commit told the witnesses only of its log's replica set

**Found by** an independent model, attacking the fix of bug 15.

**How it showed.** With six backend servers, one metadata server took over from another and acknowledged 20 creates. After a power loss, the three servers that held the map returned on snapshots.
The status was healthy, 9 keys got 404, and their second creates won, in 5 of 5 runs. With the index's servers instead, shards stayed closed, and `--accept-loss` had no effect.

**Cause.** An answer also depends on the map and on the index. Only the periodic exchange reported their replica sets, and that fix had slowed it to once a second.

**Fix.** R32. A commit's call carries every observation that has changed since most witnesses last stored one, and all of them after each new map.

**Test.** `TestCommitRecordsEveryReplicaSetThatHasChanged`, with a mutant. The finder's script now ends with the rollback named in both variants.

**Cost.** Each round lists the observations of all replica sets. Its effect on speed was not measured.
