# Repair when the surviving copy is imperfect

## Problem

Repair copied only from a replica that was caught up and readable throughout, and it asked only whether a server answered. So:

- A server whose file system returned EIO answered from memory, and was never repaired.
- One unreadable extent on the survivor, even of deleted data, aborted the copy. The rest of the volume kept one copy for ever.
- After a power loss with one server gone, no survivor of an open volume could catch up: 127 of 200 objects kept one copy.
- A pair whose `host` labels became equal was never checked again.

The second and third have one cause. The absent server may hold the only valid copy of some record, and the map could list
two servers only. Replacing the absent one told it to delete its replica when it returned.

## Options

1. **Copy what is there, and forget the absent server.** That is what `drain --lost` did. It loses data after one lost disk
   state (a survivor restored from a snapshot) and one machine that is merely off. It is now a mutant of R27.
2. **Condemn the volume, and let collection move its objects.** It needs no new state, and R19 proves that nothing is
   dropped. But the second copy then waits for a scan of every shard, which was extrapolated to 40–80 minutes for 125 million
   entries, and each unreadable piece costs a read timeout. Kept only as the cleanup.
3. **A third name in the volume: the former server.** Built. The copy takes what can be read, and is published as *partial*.
   Both replicas stay not caught up, so they write no manifest and keep trying the former server. The rule that a manifest
   proves completeness is unchanged, and copy and catch-up became one function, `mergeReplicas`.

My first draft of option 3 marked both replicas as caught up, and had the controller order a merge when the server returned. A
replica that is later rolled back to a manifest from before the merge would then never learn of the merged records.

A second draft treated a read error like an invalid record. But an invalid record is invalid for good, and a read error may pass. A
copy that counted it as lost would be complete, and the replica with the only good copy would be deleted. `ReadReply.Unreadable`
separates them.

A volume has room for one former server. If a second replica fails before the first is merged, collection does the repair.

## Probing

Each second the server rewrites and reads back one block with direct I/O, and reads one random stored record. Two failures in eight
rounds, or a probe that takes 5 s, mark the disk as failed. A stored record counts only if three volumes fail in one round: with three
servers and one dead, marking a second as failed for one bad extent would stop all writes. ENOSPC is not a failure. It sets the
free space to 0, whatever `statfs` says.

## Restoring an emptied server

It used to fill at its own `repair_rate`: 17 hours for 4 TB. Now any replica that is incomplete for `repair_delay` moves like that of a dead
server. The emptied server fetches its newest volumes first while the controller moves the oldest, and rebalance refills it later.
The price is that most of its data is copied twice. Such a move goes only to a server that stays under 80% full, or three servers at
70% would fill two of them and stop writes.

`BenchmarkRestoreEmptiedServer`, 8 servers with `repair_rate = "4MiB"`, on a shared and busy machine, two runs each:

| | Data on the server | Until two copies |
|---|---|---|
| Catch-up alone (`repair_delay = "1h"`) | 108, 107 MiB | 34.5, 34.8 s |
| With moves (`repair_delay = "1s"`) | 109, 88 MiB | 6.5, 6.0 s |

## One cut link

With three hosts and the controller's host A cut from B, the controller saw B's storage server as down and sealed every volume on it. Only
(A, C) stayed open, and B's gateway could not reach A. Making the controller resign does not help: B is no better a controller,
and nothing tells the two that C is. Leaving the volumes open without polling fails once they are full. So the controller polls through a
third server, and treats B as up. Placement also keeps, for each host, an open volume that avoids it. In a cluster of two zones
that volume may lie within one zone, so gateways use it only when no other answers.

## Downloads

A download was cut off when its version was replaced and collected. Reporting its volumes to the collector, as uploads do, has
two holes: the report goes to the controller, which one cut link hides, and a popular object would keep a volume from ever being
condemned. So the gateway tells the two storage servers instead, once a second, and they delay only the deletion of the files. A read that
fits into the first read-ahead (6 MiB) sends nothing.
