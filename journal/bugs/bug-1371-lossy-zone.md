# Bug 1371: requests through other zones wait over 10 s while one zone loses packets (open)

**Found by** an independent model at c647f681, on processes.

One of three zones lost 30% of its packets to and from the others. Requests through the other zones' gateways took over 10 s in 3 of 11 rounds, and up to 13.8 s in a history check. A complete cut took 2.4 s.

**Likely cause,** from logs and not from a trace. Retransmissions delay the requests of that zone's owners by seconds, while an occasional batch renews their leases. None was marked as slow.
`slowMemberPolicy.isSlow` needs four times the median's ratio of late pings, and the lossy zone's own gateway raises that median. A ping that times out is not counted at all.

**Fix, not tried.** Count such a ping as late, and omit from the median a gateway for which most members are late. The release from a lossy owner then needs the deadline of [bug 1370](bug-1370-repeatedly-paused-owner.md).
A lossy gateway, one lossy link, or loss everywhere must still move nothing (`TestSlownessOutsideOneOwnerMovesNothing`).

**Test.** `TestMembersOfALossyZoneAreSlow` is expected to fail. It shows only that threshold, so a fix must also be run on real lossy links.
The simulator did not show the outage: with late packets, stalls that back off as TCP does, jitter or little bandwidth on those links, no write took over 6 s. It has no separate queue for each connection of a link.
