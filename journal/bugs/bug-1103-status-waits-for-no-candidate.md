# Bug 1103: the status waits 3 s for an election that cannot happen

**Found by** a timeline of the fault scenario "misses writes, and its peers' directories are missing", which once had an outage of 15 s. That run's logs are gone, and it was not reproduced.

| Step | Before | After |
|---|---|---|
| All nodes restart, and the scenario waits | 1.7 s | 1.6 to 2.0 s |
| It reads the status, and only then mounts the directories | 3.0 s | 0.06 to 0.37 s |
| The backend starts, and every gateway is ready | 1.9 s | 1.5 to 3.8 s |
| Longest outage of a cluster | 6.6, 8.3, 8.8 s | 5.0, 5.7 s |

The load average was 130 to 240 on 22 cores. The steps are from one restart before and four after.

**A wrong guess** was the wait of a metadata server for the roster (R47). The suite's addresses are all loopback, so its configured nodes skip that: the election came 0.7 s after the last backend server's start.

**Cause.** The status repeated its call of the controller for 3 s, although every metadata server was waiting for the backend.

**Fix.** It stops once every configured or joined metadata server refuses connections, or has not started its role. `TestStatusWaitsForAnElectionOnlyWhileAMetadataServerMayRun` has each case.

That wait was also two thirds of the fault in both scenarios with missing directories, so the fix had made them easier. They now hold the fault for 4.5 s themselves. The longest outages of three clusters were then 6.1, 6.2 and 6.5 s, at a load average of 120.
