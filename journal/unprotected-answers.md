# Unprotected answers

`spec/reserve.pml` is the model, and [the manual](../docs/protocols/witnesses.md#quorums) has the rules.

## Problem

If a batch's copy and round both failed within 250 ms, its answers went out unprotected. A rollback of two backend disks then lost them, although every witness was up and intact ([bug 1310](bugs/bug-1310-unprotected-answers.md)).
They were up to 0.3% of the answers [among 840 servers](thousand-machines.md). They also block an automatic exclusion (bug 62), since one old disk would then suffice for a loss.

The aim: while the silent witnesses span two hosts, no answer or seal goes out unprotected.

## What is impossible

Call a set of servers a *write quorum* if an answer goes out while only those servers respond. Call it a *check quorum* if a new backend boot is accepted while only those respond.

**No write is lost only if every write quorum intersects every check quorum.** Otherwise let a write complete on one, roll the backend back, and let only the other respond.
Its disks equal those of a run without that write, in which the boot must be accepted.

Until cluster version 12, any three of the five witnesses are a check quorum. Three consequences follow:

1. If every such set stays a check quorum, every write quorum needs three of the same five. So no second list, marker or further copy can let a write pass three silent witnesses without adding a wait to some start.
   Bug 422 cannot stay exactly as it is. It can only keep its present form for the clusters and faults that do not involve the added servers.
2. P5 lets writes continue with any two storage hosts. If every such pair is a write quorum, a check needs all storage hosts but one.
   With four or more hosts, either writes or starts must therefore wait beside two or three dead hosts that they tolerated.
3. With up to three storage hosts and one witness on each there is no conflict: a failed round then means that two hosts are silent, which P5 does not cover.
4. If writes continue beside any three silent servers, then with five servers every pair is a write quorum, and a check needs four. With six, every triple is one, and a check needs four.

## Options

| Option | Result |
|---|---|
| Hold answers for a few seconds, then send them | It covers short stalls only, and the promise stays the same |
| Hold answers until most of the five witnesses record them | Safe, and changes no format. Three dead servers of a thousand stop all writes until an operator declares them lost |
| Let the controller replace silent witnesses | A snapshot's map names the old list, so that map must first be protected on the old list. It helps only before the third failure |
| Protect on any two hosts, or record a marker there for each episode | The check needs all storage hosts but one. Two dead hosts of a thousand block every start |
| Ask more servers at a check, without waiting for them | Unsafe: `MUTANT_CHECK_ONLY_ASKS_RESERVE` |
| A second list of five in the map, of which a round needs most | It was the first design, and was modelled. It tolerates five silent servers, and adds 10 triples that block a start. It needs a field of the map and eight servers, so three dead ones would stop the writes of a cluster of five to seven |
| A second list of three, of which a round needs all | It adds only one such triple, which is the minimum. It also needs eight servers, and after three dead witnesses any fault of the three stops writes |
| Seven witnesses, of which a round and a check each need four | Both tolerate three. But every healthy round has two more calls and waits for one more, and a copy would need four disks |
| Omit servers that the map lists as failed from the new quorums | Servers that died earlier would then add no wait to a start. But after a stall of all, the earlier map lists all as failed, and the two or three that return could never protect it |
| **One reserve witness: any three of six, or two hosts of up to five servers** | It adds 10 triples too, needs no field or message, and keeps P5 beside three silent servers at every size |

With six servers, and with four or five, the chosen check is the weakest that consequence 4 allows. For four or five servers the alternative was to hold writes beside two or three dead ones.
That breaks P5 in a running cluster, while a blocked start needs a restart as well, and names its waiver.

## The design

1. The lists are a function of the map, and have the reserve only from cluster version 13. A round calls it only after the five have failed.
2. A round needs a quorum of each list that its process has used since its last successful one. `MUTANT_ONLY_CURRENT_LISTS` and `MUTANT_ONLY_PROTECTED_LISTS` each lose a write.
   A silent witness that was drained, lost or repaired ends that requirement, since nothing else could replace a dead list.
3. Each round is bounded: an early one, as in `PrepareMap`, by two timeouts of 250 ms. A batch or a seal then gets one of 2 s, so that witnesses which are all slow delay writes and do not stop them.
4. A waiver also releases answers, [until its witness returns](bugs/bug-1742-waiver-outlasts-the-return-of-witnesses.md). Otherwise a cluster that starts under one could seal no log.
5. Two of the six are a quorum if [two hosts or one zone have the other four](bugs/bug-1740-two-of-four-storage-hosts-stop-writes.md).

**The lease is unchanged.** The first design had an owner stop its lease once its answers were held while others protected theirs. But any member that could tell it so can also relay its rounds,
and so can the backend servers that its lease needs (`TestOwnerThatReachesNoWitnessBlocksNoKey`). At first the second round used relays only for silent witnesses.
A link that dropped large packets then stopped that owner's writes for good, with twelve backend servers, so that round now always has relays.
An owner that gave up its lease while no witness answers anyone would also end the reads of its shards, since no seal could succeed.

## What remains

- **An owner whose map is not the snapshot's** ([bug 1750](bugs/bug-1750-owner-lags-behind-a-change-of-witnesses.md)). If it lags behind a change of the list, or has skipped one, its quorum need not intersect that map's check: `PROBE_OWNER_LAGS` and `PROBE_OWNER_SKIPS_A_MAP`. Earlier releases had that gap at every change.
  The model shows that two servers still have the record, and a start asks all. So a loss needs a join, drain or repair at that moment, two rolled-back disks, and every server of that round down.
  Closing it needs a read of the map after each round, or a change of the list that waits for four of the old six, which could not replace three dead ones.
- **An owner without any relay** ([bug 1751](bugs/bug-1751-owner-without-a-relay-holds-its-answers.md)) keeps its shards and holds their answers, unless the controller finds it cut off. That takes cuts from the witnesses and the members, and between the witnesses and the backend.
- **Bug 62.** An automatic exclusion is safe only if no unprotected answer went out, and the exception for one host still sends some.
