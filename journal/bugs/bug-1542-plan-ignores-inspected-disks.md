# Bug 1542: `recover plan` declares inspected disks lost if its configuration is outdated

**Found by** an independent model, on processes of 87972f03. No release had it.

Every host was inspected. The planning host's file preceded the addition of two storage servers. The plan ignored their reports, and printed no loss. The recovered cluster was healthy, and a cache had deleted all 60 objects. With c647f681, their reads wait.

**Cause.** `recovery.ReadReports` read only the reports of configured nodes, and the fix of [bug 1437](bug-1437-recovery-waits-for-removed-servers.md) declares every other storage server lost.

**Fix.** A report of any other node is an error, and the plan's output states that rule. Treating such servers as absent lost, since each recovery after a removal would need `drain --lost`.

**Cost.** A server that was neither inspected nor configured was still declared lost, until [bug 1590](bug-1590-recovery-declares-unconfigured-servers-lost.md) reversed that rule.

**Test.** `TestReportOfAServerThatTheConfigurationLacksIsRefused`.
