# Bug 1763: the controller stays in a lossy zone after an owner elsewhere was slow

**Found by** an independent model, on processes with the fix of [bug 1371](bug-1371-lossy-zone.md).

An owner was slow for a few seconds, and then the controller's zone lost 30% of its packets. In four of six rounds the controller kept its role for 15 to 19 s, until its lease expired.
In one such round with the previous release on some nodes, a write took 10.5 s.

**Cause.** A slow controller does not resign if a member of another zone was slow within a minute, since the role may be the cause. A large cluster nearly always has such a member.

**Fix.** It resigns if most other members of its zone are slow, which the role does not explain. The role then moved after 6.2 to 8.5 s in six rounds, twice through an expired lease.

**Limit.** The longest requests of those rounds did not change: 3.6 to 8.9 s on busy cores, against 3.4 to 8.7 s. A controller that is alone in its zone still stays.

**Tests.** Two scenarios in `liveness/testdata/shards.txt`.
