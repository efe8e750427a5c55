# Reaching 200 million objects

## The first attempt

At `d712db0`, 40 gateways and 24 owners took 197,871 writes/s for 30 s, with a p99 of 7.5 s. The fill stopped at about 124 million objects, and `tenure verify` reported
373 outages of up to 15 s. Two gateways had saturated links. Three things turned that into a collapse:

- Every append was slow on those gateways, so each was hedged, which doubled their traffic ([extent-batching.md](extent-batching.md)).
- The load generator retried at the next endpoint, which then received twice its share.
- It also gave every gateway an equal share, so the slowest one soon held every request in flight. It now takes the less busy of two.

The three were fixed together, so their separate gains are unknown. The second attempt, at `2cfa13a`, is in [docs/scale.md](../docs/scale.md).

## The stall every 2 s

The p99 alternated between 62 and 141 ms from one second to the next. The suspects were ours: the step of cluster time, the storage servers' heartbeats and a gateway's
traffic samples all have a period of 2 s. But the owners' queues did not grow during a stall, and the time to refuse a TCP connection rose at the same moment on every kind
of machine. With every Tenure process killed, that time still had a peak at the same phase. So it belongs to the machines.
The likely cause is the guest's reporting of free pages to its host, which has a period of 2 s ([tail-latency.md](tail-latency.md)).

## Left open

- A slow owner's machine set the p99, since shards were balanced by count and not by latency. See [slow-owners.md](slow-owners.md).
- Logs are hashed to triples of backend servers. In the `widecolumn` run, the busiest triple received five times the puts of the idlest.
- Takeover after a pause took up to 3.6 s, against 2.4 s on one machine. A shorter lease would meet 3 s, and suspect more healthy owners. It was not tried.
