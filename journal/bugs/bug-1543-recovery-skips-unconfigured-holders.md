# Bug 1543: a metadata server with an outdated configuration completes a recovery without some disks

**Found by** an independent model, on processes of c647f681 and 87972f03.

The plan had every disk, and the metadata server's file lacked the two storage servers to which the volumes had moved. [Bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md) then returned: during an outage of those two, all 60 objects got `500 DataLost`.

**Cause.** `CompleteRecovery` listed the volumes only of those planned servers that its configuration has, and took the others for empty.

**Fix.** It waits, and names the missing server. Any metadata server with the current file completes the recovery. Using the plan's addresses lost, since they exist only from cluster version 13, and may have changed.

**Test.** `TestRecoveryWaitsWhileTheConfigurationLacksAPlannedServer`.
