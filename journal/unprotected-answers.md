# Unprotected answers

**State: a design that is not built,** apart from administrative changes ([bug 1311](bugs/bug-1311-unprotected-administrative-changes.md)). `spec/reserve.pml` is its model. Nothing here was measured, except where a source is named.

## Problem

If a batch's copy and round both fail within 250 ms, its answers go out unprotected. A rollback of two backend disks then loses them, although every witness is up and intact ([bug 1310](bugs/bug-1310-unprotected-answers.md)).
They were up to 0.3% of the answers [among 840 servers](thousand-machines.md). They also block an automatic exclusion (bug 62), since one old disk would then suffice for a loss.

The aim: while the silent witnesses span two hosts, no answer or seal goes out unprotected. Two exceptions stay, and are counted: silent witnesses of one host, and the first maps (R59).

## What is impossible

Call a set of servers a *write quorum* if an answer goes out while only those servers respond. Call it a *check quorum* if a new backend boot is accepted while only those respond.

**No write is lost only if every write quorum intersects every check quorum.** Otherwise let a write complete on one, roll the backend back, and let only the other respond.
Its disks equal those of a run without that write, in which the boot must be accepted.

Today any three of the five witnesses are a check quorum. Three consequences follow:

1. If every such set stays a check quorum, every write quorum needs three of the same five. So no second list, marker or further copy can let a write pass three silent witnesses without adding a wait to some start.
   Bug 422 cannot stay exactly as it is. It can only keep its present form for the clusters and faults that do not involve the added servers.
2. P5 lets writes continue with any two storage hosts. If every such pair is a write quorum, a check needs all storage hosts but one.
   With four or more hosts, either writes or starts must therefore wait beside two or three dead hosts that they tolerate today.
3. With up to three storage hosts and one witness on each there is no conflict: a failed round then means that two hosts are silent, which P5 does not cover.

## Options

| Option | Result |
|---|---|
| Hold answers for a few seconds, then send them | It covers short stalls only, and the promise stays the same |
| Hold answers until most of the five witnesses record them | Safe, and changes no format. Three dead servers of a thousand stop all writes until an operator declares them lost |
| Let the controller replace silent witnesses | A snapshot's map names the old list, so that map must first be protected on the old list. It helps only before the third failure |
| Protect on any two hosts, or record a marker there for each episode | The check needs all storage hosts but one. Two dead hosts of a thousand block every start |
| Ask more servers at a check, without waiting for them | Unsafe: `MUTANT_CHECK_ONLY_ASKS_RESERVE` |
| **A reserve list in the map** | Writes stop only if most of both lists are silent. A start waits if most of either list is, on two or more hosts |

The reserve is the only option whose costs do not grow with the cluster. It needs at least three storage servers besides the five witnesses. Smaller clusters hold their answers, which narrows P5 for four to seven servers.

## The design

1. The map names a **reserve** of up to five further witnesses, spread as the primary ones are. The controller adds it only once the cluster version is raised, since an earlier release's check would not wait for it.
2. A round that fails on the primary list is repeated on the reserve. It succeeds only on most of the reserve of **each** map from the last protected one to the current one.
   A map without a reserve admits no such round. A snapshot can end at any of those maps: `MUTANT_ONLY_CURRENT_RESERVE` and `MUTANT_ONLY_PROTECTED_RESERVE` each lose a write.
3. A check needs its quorum of the primary list and of the reserve of the map that it has read. The exception for one host and the waiver apply to each list. Log witnesses are unchanged.
4. Rounds stay bounded, and the batch waits between them. `PrepareMap` runs a round before it adopts a map, and that map may replace the dead witnesses. The gateway's timeout turns a long wait into 503.
5. A seal whose round fails is repeated, and records no end.
6. An owner whose answers have been held for a lease, while other members protect theirs, stops renewing its lease. The lease ignores protection today, so an owner that reaches no witness would keep its shards.
7. Drains and declarations of lost servers stay exempt, and are counted. They are the only way out once both lists are dead.

The model covers steps 1 to 3 with a fixed primary list. It passes with 8 servers, 3 maps and 4 puts, and has a counterexample for today's rule.
It omits changes of the primary list, which need the rule of step 2 as well, and all of the liveness in steps 4 to 7.

## Why it is not built

Steps 4 to 6 change the liveness of every commit and takeover. Reads wait for protection too (R5), so holding answers without step 6 would turn one owner's partition into an outage of its shards.
A part of the design would thus break P5 inside the fault model, to prevent a loss that needs two rolled-back disks.

Bug 62 also needs more than this design. An automatic exclusion is safe only if no unprotected answer went out, and the exception for one host still sends some.
