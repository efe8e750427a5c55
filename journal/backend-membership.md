# Backend membership: exclusion, replacement and growth

## Problem

Three reports had one cause, that a replica set was fixed and its members were known only by a configured address.

- A starting replica needed both peers. With one machine dead, any restart of another backend server stopped the cluster.
- Boot IDs were random and held in memory. A peer that restarted with an old configuration recorded a paused, replaced
  process again, so the manual had to say "make sure that the old process can never run again".
- The number of servers could not change, and the random names of 24 logs loaded four sets of servers fivefold unevenly.

Options without figures were rejected on paper.

## Who holds a position

| Option | Result |
|---|---|
| Random IDs, with a record that only the announcing process may change | A process that pauses between its two announcements ends up recorded by one peer, and its successor by the other: two disjoint quorums |
| The cluster map names the process | The map lives in the backend, and after a power loss there is no controller |
| **IDs that only increase, stored by the peers** | Records merge by maximum, so delayed messages and old disks need no special case |

A process takes the peers' highest generation plus one, with 31 random bits. This removed the call back that every
announcement used to need. The ID carries its address, so peers follow a replacement with no new configuration.

Order alone lets the newest starter win, and an old machine that returns under systemd would displace its replacement
at each restart. Two checks before choosing an ID prevent that; safety needs neither.

## Exclusion

The first design had a separate exclusion record, and a readmission in two phases: a survivor may pair with the returning
server only after *both* survivors have durably dropped the record. Writing the exclusion as the boot ID plus one gave that
for free. The excluded server sees that it is superseded and rejoins as after a restart, and R3 already makes both peers store its new ID.

The price is inherent. Once A may recover from B alone, A and C can no longer proceed without B, since B would
later refill A with stale data. So a refused connection excludes at once, which costs nothing because a restarted process needs
both peers anyway, and silence excludes only after 4 s of failed calls.

What the model added:

- Confirming only one's own ID at each peer is not enough. C announces to A; A loses its disk and recovers from B under the old
  cover; C announces to B. A then keeps a cover that is false. All three IDs must agree (`CONFIRM_OWN_RECORD_ONLY`: 1.3 million states, three boots).
- **A wrong guess.** I expected an empty disk to be able to recover from a covering survivor, and the code and its tests did that. With two boots and
  a replacement the model found the counterexample at 5.4 million states: C is excluded, A is replaced while paused, B loses its
  disk and finds the old A, which still has its cover. An empty disk cannot tell the two apart, so it now needs the operator. The model
  then passes with 62.7 million states. A disk that is rolled back to before the replacement cannot be detected at all; the manual says so.

## Moving slots

| Option | Result |
|---|---|
| Treat a move as the replacement of one replica | Until the newcomer has caught up, some writes have one copy, so one failure during growth loses data. Two concurrent replacements also need an arbiter |
| Write to the old and the new set during a move | Clients with a stale layout still need a stop, and every call gains a second code path |
| **Copy, stop the old set, import, end** | Replica sets stay the three-member protocol of `quorum.pml`. The stop is the fence's write-then-check step again |

The pause of a slot is one sync of the layout and one merge of what was written since the copy. Ending a move needs only two
importers: the third is a replica that missed a put. So a target that dies after the switch does not block it.

The first version copied each slot once. Every test passed, because their slots are small. With 3 billion objects a copy takes minutes, and the import
would have had minutes of index merges to fetch while the slot was unavailable. The copy now repeats until a pass takes under 500 ms or stops
shrinking (`TestSwitchWaitsUntilTheCopyHasConverged`).

Layouts are decided by one round of R12 per version, inside the backend, by whichever server has work to do. Keeping them in
the cluster map would have saved 80 lines, and made the backend depend on its user.

The targets are those of a new backend with the same servers, permuted within short windows of slots. That keeps few distinct sets, and
keeps the first 32 slots even, where a small cluster has all of its shards. A minimal-movement plan would multiply the sets, and each set has its own heartbeats.

| Servers | Replicas moved, of 768 | Minimum |
|---|---|---|
| 3 to 4; 3 to 6; 24 to 48 | 192; 384; 384 | the same |
| 12 to 15 | 156 | 153 |
| 13 to 14 | 84 | 54 |
| 12 to 13 | 206 | 59 |

## Even logs

Balancing slots by measured load would move data whenever an owner restarts. Choosing the least loaded set from the map fails when all owners start at once.
The *n*-th metadata server instead draws IDs until its log is in slot *n*, about 256 draws. Consecutive slots are even in every
layout, so logs stay even after growth, with no new incarnation. 24 logs on 12 servers are now exactly 6 on each (`TestPreferredLogsAreSpreadEvenly`).

## Space

The first limit that a full disk reached was that of index puts. Flushes failed, logs grew until lease renewals failed too, and no shard could reopen.
The limits of the classes are now a sixteenth of what they were, and the owners stop much earlier, on a level that rides on write replies.
I first let deletes pass at any level. But a delete stores two outcomes and a tombstone for two hours, so a mass delete could use the
whole reserve; there is now a second level that stops them too.

In a run with a 1 GiB quota and a closed loop of creates, the refusals began at 306 MiB free, against a threshold of 328 MiB, and free space then stayed
level. A takeover in that state succeeded.

`tenure_backend_used_bytes` came from Pebble's `DiskSpaceUsage`. Version 2.1.7 does not count the blob files that it finds at its start, but
subtracts them when they are deleted. The store now adds up its files.
