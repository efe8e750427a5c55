# Bug 451: a drain that could not fit was accepted, and the status reported failing writes

**Found by** an independent model, testing the operator's tools.

**How it showed.** One of three storage servers was drained while another had a small `disk_quota`. The command accepted the drain, which never advanced. Once the small server was full, the status said that writes fail, while all succeeded.

**Cause.** The check of [bug 109](bug-109-drain-that-does-not-fit.md) also counted the free space on the host of each volume's other copy. The status never counted a draining server as writable, although the controller uses it as the last resort.

**Fix.** The command also compares the replicas whose other copy is on one host with the free space outside that host, by the controller's estimate of their size. A ready, draining server with open volumes counts as writable, also for `--safe-to-stop`.

**Tests.** `TestDrainNeedsFreeSpaceOutsideTheHostOfTheOtherCopy` and `TestDrainingServerWithOpenVolumesKeepsWritesAvailable` fail without the fix. On real processes the drain is now refused with its cause, and completes without the quota.

**Cost.** The estimate uses the server's mean volume size, so a drain that would just fit can be refused. An independent model saw that during a rebalance, and the command succeeded 8 s later.
