# Bug 161: a slow refill moved replicas into their partner's zone

**Found by** an independent model, trying to break the fix of bug 123, of which this is a regression.

**How it showed.** The disk of a zone's only server was replaced, and its catch-up outlasted `repair_delay`. Over ten volumes then had both copies in the other zone. Two stayed there, since the server was over 80% full again.

**Cause.** Every move fell back to the partner's zone, also that of a replica which was catching up where it was.

**Fix.** Such a move only saves time, so it must keep the volume's failure domains, like a rebalance. A repair or a drain may still give up a zone.

**Test.** `TestSlowRefillMovesReplicasOnlyIfTheyKeepTheirZones` in internal/controller.

**Cost.** The only server of one of two zones refills at its own `repair_rate`, without help from the others.
