# Bug 184: a gateway that was cut from over a hundred servers needed 30 s to find their relays

**Found by** the simulation, on a lead from reading the code.

**How it showed.** One gateway was cut from all metadata servers, and reached the storage servers. Its longest outage was 0.9 s with 16 metadata servers, up to 8.8 s with 64, and 27 to 31 s with 128.

**Cause.** Beyond eight unresponsive peers, a process assumes an overload, and rations its searches for relays by the square of their number. It did so even after a relay had answered for some of them.

**Fix.** While any peer is relayed, each unresponsive one is probed through the latest relay every 0.8 s. The outages are now 1.5 s with 64 servers, and up to 2.3 s with 128.

**Test.** `TestManyPeersBehindOneCutAreRelayedInTime`. Before the fix, 21 of its 128 calls were answered in time.

**Cost.** Those probes, on an existing connection. There are none without a cut link.
