# Peer health, resends and the relay

## Problem

At `6a2e6f6` a gateway resent a request after 0.4 s and then every 2 s, and discarded late replies. An owner that was only slow executed about
seven copies of each request, so 20 s at 1.5 times its capacity collapsed the cluster, and it stayed collapsed at 0.7 times. Pacing constants had
been added for each incident. The cause was that a timeout cannot tell a slow peer from a dead one. Five clients each guessed in their own way, and each had a relay.

## Decision

`rpc.HealthTable` asks the peer. It probes a peer that owes a reply and has sent nothing for 100 ms, and calls it silent after 500 ms. The TCP transport and the
simulator report the same three events to it: a call starts, a frame arrives, a call ends. A call costs two atomic additions.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a probe travel? | On the liveness lane, which is dialed when first needed | On the waiting connection, it would queue behind the megabytes that made the peer slow. A connection that is stuck alone is closed by `TCP_USER_TIMEOUT` |
| How is the caller's own pause excluded? | The monitor counts its ticks, on the loop that reads the answers | With clock readings, every peer is silent after a pause |
| Does silence fail a call? | No. The reply of a peer that wakes is the answer | Failing it makes the caller resend, and the peer execute both copies |
| When is a request relayed? | Only through a relay that a probe has just crossed | The old router sent each copy through two random relays, which tripled the work of a paused owner |
| How does a deadline travel? | On the sender's clock, converted by the smallest offset seen on the connection | A relative timeout starts when the request is read, and so misses the time in socket buffers, which is where a backlog waits |

The router holds a request unsent while its owner is unreachable. After `StatusRetry` it resends once, and then the requests of a shard take turns until one gets an answer.
In the simulator, 1,000 requests to an owner that is paused for 1.5 s now cause no resend and no relayed call.

## What failed

- **Exactly one slow resend.** The simulator loses single messages on a live connection. With 5% loss, one of 3,000 patches lost all three copies that fit in 12 s.
  After the resend at 5 s, a copy now follows each second, but only from the peer's hedge budget.
- **A search for a relay at a fixed rate.** With 380 gateways and 11 dead owners, that computes to 63,000 relayed probes/s during the takeover. The rounds now
  grow apart. A test of that found 59 messages to a relay instead of 9: the relay owed the answer to a probe, so it was probed itself.
- **One acknowledgement timeout for all lanes.** The kernel also applies it to a closed receive window, so it cut the connections to a live reader behind a slow link. Bulk lanes get 10 s.

## The relay that stays

`mapstore` still has a metadata server execute a gateway's reads of the map. It relays the backend's four calls, and not messages, so it works with any backend,
including the simulation's model of the contract, which has no messages to relay.
