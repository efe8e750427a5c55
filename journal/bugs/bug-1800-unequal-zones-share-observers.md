# Bug 1800: a lossy zone with three of seven gateways keeps its shards, and healthy owners lose theirs (open)

**Found by** an independent model, testing the fix of [bug 1762](bug-1762-observers-in-one-zone.md) on processes.

**How it shows.** Three zones have three, two and two gateways, and the cluster has three or six owners. The first zone loses 30% of its packets for 22 s. No history was illegal, and nothing was lost.

| Build | Gateways | Runs with a request over 10 s (P5) | Longest request | Runs that emptied a healthy owner |
|---|---|---|---|---|
| 71ac5df5 | 7 | 4 of 7 | 17.5 s | 4 of 7 |
| 71ac5df5 | 6 or 9 | 0 of 6 | 8.0 s | 0 of 6 |
| 63a7a41c, before that fix | 7 | 1 of 4 | 10.3 s | 0 of 4 |
| c647f681 | 7 | 2 of 7 | 13.3 s | 0 of 7 |

**Cause.** Since 289124fd, the fix of bug 1762, `selectPingTargets` spaces the observers evenly over the gateways in the order of zones. Of seven it takes the indexes 0, 1, 2, 4 and 5, so three of five are in the first zone.
They find the healthy owners late, and those of their own zone timely.

**Why that fix stays.** Without it bug 1762 returns, in more layouts. The finder calculated how many layouts of up to 60 gateways in three zones and 3 to 30 members have a member with most observers in one zone:

| Gateways in each zone | Layouts | Before 289124fd | After |
|---|---|---|---|
| Equally many | 560 | 251 | 0 |
| Differing by one | 1,064 | 501 | 71, including some with 7, 8, 10, 11 or 13 gateways |

With two zones, most of five observers are always in one.

**Left to try.** Let equally many gateways of each zone ping, or count one vote for each zone. No fix was built.

**Test.** `TestMembersOfALossyZoneWithThreeOfSevenGatewaysAreSlow` is expected to fail.
