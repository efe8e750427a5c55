# Bug 212: a restored cluster adopted the layout of abandoned servers while it started

**Found by** an independent model, testing the operator's tools.

**How it showed.** Three backend servers that were added after a restored backup waited on their old directories. All nodes restarted, two restored backend servers 3 s late. All six became ready under the abandoned layout with half of the keys each, and 60 of 60 objects got 503.

**Cause.** The three confirmed each other. The fix of bug 152 overruled that only while two confirmed servers answered that did not know them, and none does during a start. A layout was trusted until something contradicted it.

**Fix.** R32 now asks for evidence: only the disks that had the slots before vouch for a layout.

- A disk takes a layout that has moved its slots away only once a peer of its own history has stored that move. Every real move needs two of the slot's servers, so such a peer exists. The check is where layouts are adopted, and so covers offers too.
- Only a replica set with the oldest server that has slots confirms a layout alone. Any other also needs a confirmed layout that names its server. That keeps clients from the abandoned layout.
- Servers are compared by name, and no longer by index.

A first version failed for 1 of 60 seeds: an empty disk took the abandoned layout, caught up from its restored peers, and so confirmed it. An empty disk now takes an unconfirmed layout only if a peer in each of its sets has it, or is empty too.
A second hole was a peer that the restore had missed, and that confirmed the layout with two added servers. An old disk now first hears its other peer, unless that was drained (`TestRestoredDiskAwaitsItsLatePeerBesideOneThatTheRestoreMissed`).

| Option | Verdict |
|---|---|
| Confirm only from a server with the same layout | Nothing is confirmed if the power fails while a version is being offered |
| Let the oldest server vouch before its own peers accept it | It may be the one that the restore missed |
| Ask only the servers of the own layout | Leaves offers, clients and empty disks open |

**Tests.** `TestAbandonedServersPassOnNoLayoutDuringAStart` and `TestRestoredDisksKeepTheirSlotsInAnyOrderOfStarts`, each with a mutant, `TestEmptyDiskTakesNoLayoutThatItsPeersLack` and `TestLayoutIsConfirmedAfterPowerLossesDuringAMigration`. On real processes the procedure now leaves 60 of 60 objects readable.

**Cost.** A disk from before a move, whose former peers are all gone or emptied, waits until it is emptied, and an old one also waits for a former peer that is down and not drained (`TestStaleServerWithoutAnyFormerPeerKeepsItsSlots`). After a start of all backend servers, nodes learn a changed layout only once a set of the oldest server catches up. `get_layout` has new fields.

**Limit.** Bug 214.
