# Bug 60: late replies open connections, which keep a large cluster overloaded for over 10 s

**Found by** [a run of 840 servers](../thousand-machines.md#the-storm-of-connections). An independent model traced the loop, and repeated it with 79 processes on one machine. The outages on one saturated core that once had this number are [bug 1480](bug-1480-takeover-on-one-saturated-core.md).

**How it showed.** When a full cache began to refresh its objects, keys were unavailable for 31 s. Dials rose from 350 to 24,000 a second, and TLS handshakes took 40% of the storage servers' CPU time.

**Cause.** Five reactions to a late reply each gave the late server more work.

1. Silence was counted while a call waited for its own process's limit on dials, and during the handshake.
2. The probe used a lane of its own, which was closed until the peer was late.
3. Every caller drew three relays at random, storage servers included, and each of those dialed the late server.
4. An adopted relay repeated every pending call.
5. Failovers had no budget, and went to any volume.

**Fix.** [The rules](../../docs/protocols/calls.md#probes) rest on one observation: the kernel of a slow process acknowledges data, and that behind a cut link does not.

- Each transport shows its connections to the monitor (`rpc.Channel`). A probe uses one that exists, on both hops through a relay too. Only evidence against the link opens another.
- While the data is acknowledged, the search for a relay waits for 2 s. All callers rank a peer's relays by rendezvous hashing, metadata servers first.
- Hedges, failovers and copies through relays share one budget for each process (`rpc/budget.go`), unless the peer is cut off. A repeated append prefers connected servers.
- The simulator has connections, and a server whose CPU is limited pays for each.

No message changed, so processes of the previous release relay for these, and the reverse.

| Measurement | Before | After |
|---|---|---|
| Connections that 20 simulated storage servers gain in 2 s of delay. They had 255, and gain 25 without any probe | 564 | 25 |
| The longest request after a stall of 600 ms, if simulated servers pay for connections | 3.6 s | 0.6 s |
| Dials to 12 storage servers with TLS, among 79 processes, once they share a core with a busy loop at nice 15 | 938 | 0 |
| The longest request in that run | 7.3 s | 1.1 s |
| The same at nice 17: dials, failed requests, and the longest request | 1,202, 11,225 and 20 s, with no recovery | 0, 0 and 2.4 s |
| The longest write behind a link that drops all packets, in four variants; behind one that drops large packets | 0.64 s; 2.3 s | 0.69 s; 2.3 s |

Each figure for processes is from one run on four cores. At nice 17, the old code had already opened its probes' connections before the trigger. With half of the nodes of each release, the last row was 0.78 s and 2.3 s.

The same 79 processes also ran on eight cores, with a CPU quota for each storage server from second 15 on. Each cell is one run, beside other work on the machine.

| Quota, of a core | `c647f681`: failed requests; the longest | Now |
|---|---|---|
| 3.2% | 0; 4.3 s | 0; 1.8 s |
| 2.6% | 24,489; 20 s, with no recovery | 0; 2.1 s |
| 2.2% | 23,969; the same | 0; 2.0 s |
| 1.9% | 24,679; the same | 0; 3.1 s |

| Option that lost | Why |
|---|---|
| Only probe on an open connection | 540 connections instead of 564, since the relays open the same ones |
| Three relays for the whole cluster | All traffic behind a cut between two zones would pass through one or two servers |
| Fill each round up with storage servers if too few metadata servers qualify | 65 to 85 connections: a server whose own packets are delayed takes every metadata server for silent |
| Only metadata servers in the first two rounds | A new planner whose links to them were still opening closed volumes in 6 of 200 seeds. So connected storage servers take part if a metadata server is silent too: 0 of 200 |
| One storage server in every first round | 91 connections, since callers disagree on which are responsive |
| Probe only on the connection of a large transfer | A proxy's buffer hides that the probe waits behind it, so a slow link would look silent |
| Open the probes' connection in advance | It doubles the connections and the handshakes of every start |
| A budget of failovers for each peer | The calls that are pending when one server pauses would exceed it, and wait for their timeout |

**Cost.**

- Behind a proxy, which acknowledges data for a cut link, a relay to a peer without an urgent connection is found after 2 s instead of 0.5 s.
- A relay that is no metadata server may be found after 1.1 s instead of 0.5 s.
- Most probes are no longer urgent. A server whose event loop takes over 400 ms for a turn now counts as silent.
- Beyond the budget, a call to a paused server waits for its timeout of 3 s.
- The monitor makes two system calls for each connection of a peer that has owed a reply for 50 ms, at each tick.

**Left.** A late peer with only connections for large transfers still gets a second one, from each process at most twice a second in all. The kernel closes a connection whose receive window stays closed for 2 s, and the next call opens another. [Among 840 servers](../refreshes-on-840-servers.md) the storm is gone.

**Tests.** `TestSlowStorageServersAttractNoNewConnections`, `TestStorageServersThatPayForConnectionsRecoverFromAStall`, `TestWaitForTheDialLimiterIsNoSilence`, `TestServerThatDoesNotReadGetsNoSecondConnectionAndNoRelay`, `TestFailoversStayWithinTheirBudgetWhileAllServersAreLate`, `TestRepeatOfALateAppendPrefersConnectedServers` and the first four in `rpc/lateness_test.go` failed before it.
