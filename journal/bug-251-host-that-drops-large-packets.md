# Bug 251: a host that dropped large packets to and from all others kept its shards

**Found by** an independent model, testing the core, in one run.

**How it showed.** One of three hosts dropped the packets over 1,400 bytes to and from both others. Writes with 1,500 bytes of user metadata through the other hosts' gateways waited 12.7 s in one of eleven runs,
until a flush happened to end the lease. With only the inbound packets dropped, they failed for all 30 s of the fault in both runs. It does not matter whether the host has the controller.

**Cause.** The fix of [bug 57](bug-57-link-that-drops-large-packets.md) needs a relay that reaches the owner with large packets, and there is none. Probes, renewals of the lease and most maps are small, so the server looked healthy.
Large requests never arrived, so they made no batch of the log large either.

**Fix.** A put to a log is padded with 9,000 bytes, which the reply returns, unless such a put has succeeded within the last second. So the lease needs large packets in both directions, and its expiry moves the shards and the role.
The rule of [bug 185](bug-185-slow-links-to-the-backend.md) keeps the shards from returning. The same faults now cost 2.2 to 4.6 s in eight runs.

| Option | Why it was not chosen |
|---|---|
| Gateways report an owner whose padded probes fail | Those probes also fail at an overloaded owner. The gateway on the faulty host reports all others, and a release needs large writes |
| Pad the stored batch | It costs disk space, and shows only one direction |

**Test.** `TestHostThatDropsLargePacketsLosesItsShardsAndRole`, for each direction, with and without the controller. All six cases failed before the fix. The simulator can now drop large messages.

**Left.** The gateway on that host serves nothing that needs a large packet, as if the host were cut off.

**Cost.** A field in a put and its reply, in protocol 5. Each metadata server sends and receives 27 kB/s more.
