# Bug 185: an owner with slow links to the backend got its shards back after each expiry

**Found by** the simulation, on a lead from an audit.

**How it showed.** One metadata server's messages to the backend were delayed by 0.5 to 1.4 s. It lost its lease, joined again, and had its share of the shards back 0.4 s later, every few seconds for as long as the fault lasted.
With a lease of 3 s and a delay of about 0.8 s, keys waited for up to 11.3 s.

**Cause.** The server answered probes and pings at once, so the controller took each new incarnation for a healthy one. That needed seconds to learn of its shards and to open them, and often expired first.

**Fix.** The controller remembers the names whose leases have expired in its term. Such a server gets shards again once it has renewed on time for one lease duration, or if no other server can take them.
In 360 runs with delays from 0.48 to 1.9 s, no key then waited for over 6 s.

**Test.** `TestOwnerWithSlowLinksToTheBackendGetsNoShardsBack`. All four cases failed before the fix.

**Left.** A server that is slow but keeps its lease also keeps its shards, and a write to it takes two of its round trips.

**Cost.** After a pause beyond its lease, a server gets its share back one lease later.
