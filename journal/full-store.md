# A full store

## Problem

In a full cluster every PUT waited 10–20 s for a generic 503, including retries of acknowledged creates and creates of existing keys.
Deleting 12–20% of the objects evenly freed nothing, since only volumes under 67% live were collected. One added server did not
help either, because a write needs two.

## Who knows that the store is full

1. **The gateway, from refused appends.** It needs no new state. But after ENOSPC every volume is sealed, and a gateway with no open
   volume cannot tell a full store from a controller that is a moment late. Dropped on paper.
2. **The controller, with a flag in the map.** Built. A write checks one field of the map. Writes in flight wait for one poll and one map.

A server with 4 KiB left refused an append, reported 0, and reported 4 KiB again a second later, which would have published two maps
a second. Less than one largest append now counts as no space.

## Answers that need no space

The owner must see the request, with its fingerprint, to replay an outcome or record a 412. A new operation at the owner would have repeated
the checks of put, part, copy and rewrite. Instead the gateway reads and discards the body, and sends the ordinary write with a pointer into
volume 0. Every decision checks outcomes and conditions before it checks the pointer, so "volume rejected" means exactly "this needs space".
For a body over 1 MiB the gateway first asks whether an outcome or the key exists, so that it does not read 5 GB to refuse them.

507 is not recorded as an outcome, or a build that retried after space was freed would fail for an hour. The AWS SDKs do not retry it.

## Collecting almost-live volumes

Raising the live limit to 100% when full does not end: checksums and padding count as garbage, so a freshly relocated volume qualifies
again. So there are two conditions: under 95% live, or 1% below the highest live count that the planner has seen. The second is
forgotten when the controller changes.

## Rebalance

Moving towards equal utilization never stops in a cache, whose servers differ by a few volumes all the time. So a server receives only
while it is 15% and two volumes below the mean. That alone leaves a cluster of 60 full servers and one with space unwritable, so a
second rule moves volumes from any server with less than one volume free to one with three.

## Relocation used up its own headroom

The first version passed its test while relocation was sequential, and deadlocked once that was pipelined: three servers with no headroom,
and a condemned volume half moved. A log of each round's space showed three causes.

- The planner always allowed one condemned volume, and took the next before the servers had deleted the last. Now a volume is condemned only
  if its live bytes fit into the space that exists on two hosts.
- An append that one server refused was still stored by the other, and was retried every 40 ms. A client now leaves a full server alone for a second.
- A server with little space got a volume of every unused class in each round, which the next round sealed: 272 empty volumes in a second.

By reading, there was a fourth: the backlog is sized from the free space, which clients can then take. So the headroom grows by the size of the
condemned volumes. That is capped at a sixteenth, or deleting a large bucket would stop writes until its volumes are gone.
