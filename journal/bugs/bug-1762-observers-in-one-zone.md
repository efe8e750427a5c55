# Bug 1762: most observers of an owner are in one zone

**Found by** an independent model at d1e79b17, on processes.

The names of nine gateways alternated between three zones, of which one lost 30% of its packets. In each of three runs one of six owners was emptied although it was healthy,
and those of the lossy zone were marked late or never. The longest requests took 8.7 to 10.9 s, so [bug 1371](bug-1371-lossy-zone.md) persisted.

**Cause.** A member's observers were every k-th gateway in the order of names, and the last gateways pinged nobody. With 40 gateways and 24 members k is 6, so all five could be in one zone.

**Fix.** The gateways are sorted by zone, and those that ping are evenly spaced among all. Of three zones with equally many gateways, none then has most of a member's observers.
Only the lossy zone's owners were marked in two runs, whose longest requests took 5.2 and 7.4 s. Random observers were not built: a fifth of the members would have most of theirs in a given zone.

**Cost.** None was measured. The owners of a lossy zone that has half of all gateways still keep their shards.

**Test.** `TestMembersOfALossyZoneAreSlow` now uses the real assignment of observers, for six sizes of cluster.
