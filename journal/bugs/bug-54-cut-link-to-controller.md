# Bug 54: one cut link to the controller stopped collection and broke quotas

**Found by** two independent models, testing collection and following up on partitions.

**How it showed.** With one link cut between the controller and another metadata server, no volume was removed, and after a minute every write got 507. A quota for 64 objects admitted 192, or refused
everything after a restart. Behind a cut between the controller and a gateway, collection deleted the start of a slow PUT. With storage on two hosts, a cut to one of them also stopped collection.

**Cause.** Each caller chose its own relays, and the collector had none: neither for the reports of usage, bucket sizes and uploads, nor for its polls of storage servers.

**Fix.** All of these use the one list of relays of [bug 55](bug-55-relays-for-every-call.md). The transport could already delay and reorder a report, so a second copy is no new case:
a confirmation is final (R19), and counts only choose what to condemn (R22).

**Test.** `TestClusterWorksBehindEachLastingCut` holds each cut while a quota fills and new volumes are collected. `TestRemovalWaitsForEveryShard/partition` had relied on the missing relay, and now cuts that too.
The five scripts that showed the bug on real processes pass.

**Cost.** None without a fault.
