# Bug 1317: a short stall cost an object a zone or its third copy (fixed)

**Found by** an independent model, on processes of c647f681. Five pauses of 0.1 s of a zone's only storage server put about 35 of 550 objects into two of three zones, for over a minute. A pause of 1.3 s gave about 112 of 380 objects two copies in place of three. The manual says 2 s.

**Cause.** The wait for a better volume applied only to a standby that lacks a replica, and not to one that lacks a zone. And a server that missed its probes for half a second counted as out of service at once.

**Fix.** One rule covers both standbys: a body gets no fewer replicas or zones than the best open volume whose servers are all in service. A silent server is out of service after 2 s, like one whose disk stalls. A refused connection or an error still counts at once, since waiting for a crashed server gains nothing.
A transfer on a slow link does not move to such a standby either. Sealing a standby sooner lost: it shortens the exposure, and does not prevent it.

**Cost.** If every volume with all copies and zones depends on one server, its stall or silence delays writes by up to 2.5 s, where it was 0.05 to 0.5 s. That includes buckets with two copies, in two zones of which one has a single storage server.

**Tests.** `TestShortPauseCostsNoCopy` and `TestShortPauseCostsNoZone`.
