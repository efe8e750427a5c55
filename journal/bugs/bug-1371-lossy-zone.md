# Bug 1371: requests through other zones wait over 10 s while one zone loses packets

**Found by** an independent model at c647f681, on processes.

One of three zones lost 30% of its packets to and from the others. Requests through the other zones' gateways took over 10 s in 3 of 11 rounds, and up to 13.8 s in a history check. A complete cut took 2.4 s.

**Causes.** Retransmissions delay the requests of that zone's owners by seconds, while an occasional batch renews their leases. Each change below uncovered the next cause.
The figures are the longest requests of rounds of 25 s, with 24 processes for each of two clusters on three cores.

| Cause | Fix | Longest request of a round |
|---|---|---|
| No member was slow. That needs four times the median's ratio of late pings, which the lossy zone's own gateway raised | The median takes each member's ratio at its median gateway | 4.8 to 20.3 s in 12 rounds, three of them over 10 s |
| A release over those links took 10 s and more | A slow member with clients is sealed if it must release shards, and a probe fails or it is silent for 0.7 s | |
| Its next incarnation joined at once, and was not slow | That inherits the mark, unless the process had exited | With both, 2.6 to 4.7 s in 12 rounds. With the controller in that zone, 3.9 to 10.6 s in 8 |
| A slow controller kept its role, because other members were slow too | Those of its own zone do not count, if another zone can lead | With the controller in that zone, 3.0 to 6.6 s in 10 rounds |

The final code, which also asks for clients, took 2.2 to 3.8 s in seven rounds.

| Not built | Why |
|---|---|
| A deadline for a release | A healthy one can exceed a lease (R11), and then still answers its probes |
| Counting a ping that times out as late | It would also mark members behind a cut link, and delay their return. Without it, a lossy member was taken for recovered three times in 24 rounds, and was marked again within 8 s or sealed |

**Cost.** A starved owner that stalls for 0.7 s during its evacuation now has a takeover instead. A new controller does not know which sealed members were slow.
The shards still stay for the 5 s that the pings need, so a request can wait for that long, plus the takeover.

**Tests.** `TestMembersOfALossyZoneAreSlow`, `TestSlowOwnerThatStallsDuringItsReleaseIsSealedAndStaysSlow`, and scenarios in `liveness/testdata`.
The simulator does not show the outage itself, since it has no separate queue for each connection of a link.
