# Bug 336: shards left a majority that reached only the backend too late, or never

**Found by** a model, in the simulator, while fixing [bug 301](bug-301-every-controller-resigns.md).

**How it showed.** Two of three metadata servers lost every link except those to the backend. Their keys were unavailable for 15 to 29 s in the simulator, and elections continued for as long as the fault lasted.
If the two still reached each other and one was the controller, the outage had no limit. Nothing was lost.

**Cause.** Both renewed their leases, and a controller judged its own position by the number of members that it reached. So the third server resigned and sealed none, and a controller among the two had no reason to resign.

**Fix.** The arbitration of [bug 335](bug-335-only-member-that-accepts-no-calls.md). A partitioned member counts in no majority of members and receives no shard. One gateway's report isolates it, even if all owners are unreachable, and it is then sealed. A partitioned controller is deposed.

**Tests.** `TestShardsLeaveAMajorityThatReachesOnlyTheBackend` failed before the fix. On real processes with nftables cuts:

| Fault | `43cfe07` | With the fix |
|---|---|---|
| The controller and another server each reach only the backend | 5.6 to 7.4 s, with 5 to 7 elections in 25 s (4 runs). Backend servers relay here, unlike in the test | 3.5 to 6.8 s, with 1 or 2 elections (5 runs) |
| They also reach each other | Over 25 s, the whole run | 4.3 and 5.3 s |

The simulator also ran 240 random lasting partitions for 50 s each, with two to five metadata servers. Each server got one of eight kinds of cut, or none. In 187 runs at least one had none:

| Runs of the 187 with | `43cfe07` | With the fix |
|---|---|---|
| An outage over 10 s | 83 | 2, of under 13 s |
| An outage over 45 s | 16 | 0 |
| An election after the first 20 s | 70 | 0 |
| A seal after the first 20 s | 2 | 0 |

None of the other 53 had a late seal. Their outages, and the two above, are [bug 380](bug-380-partitions-that-arbitration-does-not-resolve.md).

**The margin of `TestControllerLastsWhileEveryCandidateIsCutOff`** had the same cause. With two servers that accept no calls, the third resigned every 6 s and waited for its penalty, while the others won and handed over at once.
The cluster time advanced by 30.1 to 40.8 s a minute in 20 seeds, and the test needs 30 s. It now advances by over 58 s, and by at least 46 s in the test's other cases.

**Cost.** That of bug 335.
