# Bug 10: running owners wrote to a rolled-back backend

**Found by** an independent model, testing the operator's tools.

**How it showed.** All three backend servers started on old snapshots under running nodes, and 27 of 40 creates were acknowledged there. With the current disks mounted again,
no node could read the map, and every object got 503. After the loss of two disks, the documented `--accept-loss` left 57 of 100 older objects in shards that did not open.

**Cause.** A client compared boot IDs only within one quorum. A rollback looked like a restart, so owners and the controller appended to logs and to a map chain whose middle was on the other disks.

**Fix.** R32. A running replica loses no write, so only a new boot needs a check. Replies carry the disk's commit counts, which the value logs already had. Each disk keeps a lineage of the boots
whose writes it holds, and a client verifies a new boot against its own quorums with one call. It waits while that fails, and exits if the lineage shows an accepted loss.
Peers also remember each other's counts, so two snapshots beside a running third take no boot, and the current disks do not look old afterwards.

| Attempt or option | Verdict |
|---|---|
| Refuse only the replies | Built first. The old disks still stored the refused batches and deletes, so shards did not open after `--accept-loss`. A write now names the boots that may store it |
| Extend the lineage only in a catch-up | Built first. Two running servers stayed refused after the third had returned with the missing writes. Anti-entropy now extends it too |
| Compare map versions | A published map may flicker, and other replica sets can be rolled back without it |
| Let a witness stop the backend servers | One newer storage disk would stop a restored cluster, and the released procedure with a metadata server's flag would no longer work |

The simulation showed that a current disk which hears of the snapshots' boots looks old itself. With three such disks even `--accept-loss` could not start them. It now can, and loses nothing then.

**Tests.** `internal/backend/rollback_test.go`, `TestRunningNodesWaitOnRolledBackBackendAndContinueOnTheCurrentDisks` and `TestBackendAcceptLossEndsTheOwners` on real processes,
and the simulation's fault "rollback of all backend disks".

**Cost.** Four integers in each reply, three in each write, and a mutex for each quorum; their effect on speed was not measured. A start has up to two more synced writes for each replica set, and each merge of a peer one more call.
A client's first write to a restarted server may be repeated after 20 ms. A virtual machine that returns to a snapshot of its memory keeps its boot, and is not detected.
