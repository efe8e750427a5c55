# Bug 181: a restart behind a cut link stopped keys, or waited for 30 s

**Found by** an independent model, testing the relays, in one run. It repeats on real processes with two metadata servers on three hosts, and a cut link between their hosts.

**How it showed.**

- A backend server at an end of the link was restarted, and never caught up. After the restart of both, no partition had a quorum.
- The gateway on that server's host then answered 503 for the rest of the cut, although two replicas and a metadata server served the other gateways.
- SIGTERM of the controller took the whole timeout of 30 s, and ended in a seal.

**Cause.**

- A catch-up needs both peers (R3), and calls between backend servers had no relay.
- A gateway without a quorum has metadata servers read the map, but called them only directly. The one that it reached had no quorum either.
- A controller hands its role and shards only to members that it reaches directly, while its stop waits for as long as any member could own shards.

**Fix.** Heartbeats and merges between backend servers are relayed by other backend servers. Both are safe to repeat: each names its boot, boots only increase, and a key has one value (R1).
Reads of the map through metadata servers are relayed like every other call to them. A draining controller resigns if the only eligible member answers through a relay. That member then leads, and takes the shards.

**Tests.** `TestBackendServersRestartBehindEachCut`, `TestGatewaysServeBehindEachCutWhileABackendServerIsDown` and `TestMetadataServersHandOverBehindEachCut`. Before the fix they failed in 6, 6 and 2 of their 6 cuts.

**Left.** Requests to backend servers have no relay. While the server on the third host is down, the nodes at both ends of the link reach one replica each, so no quorum.

**Cost.** Backend servers search for a relay to a dead peer.
