# Restarts that clients do not notice

## Problem

A rolling upgrade restarts every node, and no request may take over 1 s. On a shared machine, real processes showed only the machine's noise: the same load had a maximum of 2.3 s without any restart.
So `TestRollingRestartDelaysNoRequestForLong` follows the manual's procedure in the simulation, where only the protocol's own waits remain. The figures are the longest request of 30 seeds, with 3 or 16 metadata servers and 3 to 5 storage servers.

## What it found

| Role | Before | After | Cause |
|---|---|---|---|
| Backend | Below 60 ms | 27 ms | The other two replicas are a quorum |
| Storage | 589 ms | 9 ms | The server exited before its last heartbeat. The planner noticed at the next poll, and after the previous server's restart every open volume could be on this one |
| Metadata, controller and planner too | About 400 ms | 198 ms | The owner exited before a gateway had the last map. A refused connection names no version, so the gateway waited for its throttled refresh |

## Changes

- **A stopping storage server reports `Stopping`, and takes appends until its open volumes are replaced,** for at most 1 s. The planner needed one condition: such a server accepts no volumes.
- **A stopping owner answers for 250 ms after its handover.** Its refusals name the map to read. This alone took the longest request from 403 to 205 ms.
- **Tried and removed: a follower leaves a source that is stopping** ("Let a follower leave a source that is stopping"). Alone it left 403 ms, and with the previous change it gave 218 ms against 205.

The remaining 200 ms are the interval at which a burst of maps is pushed, while a request waits for the map that names its shard's next owner.

## Real processes

[The figures of `dfb4f638`](figures-of-dfb4f638.md#a-rolling-upgrade) have three runs of 40 gateways, 24 metadata and 24 storage servers on a machine that ran nothing else. The longest requests were 692, 848 and 578 ms.
The build from before these changes was not measured there. In the second run the virtual CPUs waited 314 s for the host's, against 88 and 44 s.

**One effect was unexplained,** and [came from the script](cluster-version.md#the-median-around-the-finalization). The median was 15 to 21 ms through the servers' restarts, 51 to 82 ms during the gateways', and 44, 391 and 74 ms in the last few seconds, around the finalization.
The order of the roles was fixed, so the runs cannot separate the restarted gateways from the age of the store or a disk that slows. `ROLES="gateway backend storage metadata"` would.
