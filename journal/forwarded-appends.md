# A congested gateway sends each batch once

## Problem

A gateway sent every body to each replica. For a create of 8 KiB its machine passed 25.8 KB, of which 16.6 went to storage servers, and those machines
[limit a burst](where-the-time-goes.md). With 10 gateways and 43 storage servers, an append took 36 ms at its caller and 1.4 ms in its handler, while a gateway's tunnel thread was 80% busy.
Sending one copy leaves 17.7 KB, which bounds the gain at 1.46. It costs a sixth serial round trip, and gives the storage servers half as many bytes again.

## Design

[The manual](../docs/protocols/data.md#forwarding) has the rules. One replica receives the batch, queues its own write, sends the records to the others, and replies with each one's result and latency.

- **Blame.** A reply names the replica that failed. A late reply names nobody, and blaming both servers would let a cut link between them cost a body its third copy or a zone.
  So the batch is hedged within the usual budget, and the next append to each of those servers goes directly, which shows the slow one.
- **The signal** is the trade-off itself: a forwarded batch measures the gateway's round trip and that between two storage servers, with the same bytes. Latency alone would also rise when all storage servers are overloaded, and forwarding would then add to their load.
- **Connections.** A forwarder connects only to the servers of its open volumes: about five, in a cluster of any size. The extent's random ID selects the forwarder, so both replicas forward equally, and a gateway uses one connection for a volume.
  With every batch forwarded and all 20 simulated servers delayed by 700 ms, they had 297 connections and gained 85; direct appends give 255 and 25. Of the 85, 34 were partners' probes, and 26 were gateways' connections that direct appends have from the start.

| Option that lost | Why |
|---|---|
| Each replica confirms directly to the gateway | It saves half a round trip and names a late server, but keeps the packets of a second call on the congested link. Not built |
| Repeat only the missing copy, at the same address | It saves one copy in a rare case, and its latency would count against the wrong server. Not built |
| The kernel's round-trip times as the signal | Delayed acknowledgements add the server's time to them. Not built |
| Probes to owners as the signal | Small packets pass a link with fair queueing without delay. Not built |
| Direct appends to both servers until a late call ends | A paused server kept its intact partner from forwarding for up to 3 s: 2 and 37 of 100 writes were forwarded. Any acknowledgement now clears a server |
| One more batch in flight for each favourable sample | The queue lengthens the round trip that the doubling needs. A simulated write waited for 615 ms, against 265 |
| End a pause between trials once the latency has doubled | I guessed that this pause caused those waits. The simulated one did not change |
| Stop as soon as the queue is gone | At a rate that needs forwarding, the queue returns at full speed: a p99 of 377 to 561 ms, against 60 to 153 with a share that falls over 2 s |

## On one machine

One gateway, three owners and six storage servers ran with TLS on four busy cores and tmpfs. `tc` limited what the gateway sends on loopback to 400 Mbit/s, or what each storage server receives to 80.
Requests from clients were not limited, so the bound of the gain is 2 here. Runs took 4 to 6 s. The first two rows are at `ea46f5fb`, and the others at `f51b4181`, except the cells marked *, which are single runs at `ea46f5fb`.

| Load | Direct | Always forwarded | Adaptive | Its forwarded share |
|---|---|---|---|---|
| The gateway's link, 512 clients: creates/s | 2,938, 2,943, 2,887 | 5,567, 5,583, 5,558 | 5,614, 5,625, 5,584 | 94% |
| No limit, 4,000/s: p99, ms | 17* | 14* | 17* | 0 |
| The gateway's link, 4,000/s: p99, ms | 12,321* | 41* | 153, 60, 115 | 87% |
| The storage servers' links, 512 clients: creates/s | 2,801, 2,134, 2,769 | not run | 2,939, 2,444, 2,410 | 2 to 3% |

In the first row, a cut of all links between storage servers failed no request, and the longest took 514 ms. With a storage server paused for 3 s it took 324 ms.

On an idle machine, `closed:512` of `scripts/bench-cores` with TLS made 20,900, 33,600, 31,100 and 33,900 creates/s directly, and 28,500, 35,500, 37,100 and 34,300 at `ea46f5fb`, which forwarded at most 2 of 3,600 batches.
When the load generator shared the four busy cores, it forwarded 48%, and made 18,300 against 20,200 (one run each).

## Costs beside faults

An independent model measured these on processes. A trial that fails has already used the congested link, so it takes bandwidth from the direct appends.

| Case | With forwarding | `c647f681` |
|---|---|---|
| All links between storage servers cut, or at 500 kbit/s: creates/s | 193 to 290 | 296 to 302 |
| The same: longest request | 2.5 s | 0.7 s |
| The same under overload: creates/s | 33 to 40% fewer | |
| The gateway's link falls to a fifth while those links are slow too: longest request | 9.1 s | |
| Volumes of 2 MiB: connections of 20 storage servers | From 354 to 610 in 20 s | A constant 280 |

The connections grow because a former partner stays connected for the idle timeout of 60 s. So the bound of about five partners holds only while volumes last longer than that.

## On separate machines

Where the gateways are the limit, a burst [gains 1.2 times](speed-on-separate-machines.md#forwarded-appends), so it stays. Packets with clients then limit a gateway.

## Left

- A delay of the gateway's own event loop looks like a queue at its link. Where it shares its cores with the storage servers, forwarding then gains nothing.
- Between the two capacities, the adaptive p99 is above that of forwarding always.
- A forwarded batch gets no early hedge for a lagging replica, since one reply has all results.
- The chunks of large bodies are not forwarded. Their permits and their progress belong to one connection.
