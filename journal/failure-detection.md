# Failure detection

## Problem

A crash may cost 1.5 s and a pause 3 s, also when the victim is the controller. With a 2 s lease that leaves no time to
elect first and start watching afterwards. Yet a slow backend or a starved observer must seal nobody, since a seal adds
load to a cluster that is already struggling. No choice here affects safety.

## What was built

- **Who watches.** All candidates watching all leases is quadratic: 40,000 lists per second at 100 servers. Instead the
  controller and two standbys watch everyone, and the others watch the controller and themselves. That measured 1,976.
- **Observed time.** A lease ages only between two successful lists, by at most two ticks for each, and only while some
  log is growing. The observer's own log is one of those, so a backend that serves reads but stalls writes ages nobody.
- **Refused connections** start a takeover at once, but only for a member that has answered before. A firewall also
  refuses, and two servers on either side of one would otherwise seal each other forever.
- **Partial partitions.** A member that most gateways cannot reach is marked isolated and releases its shards, or is
  sealed if the controller cannot reach it either. Gateways keep probing it, since it gets no requests that would show
  recovery. A controller that reaches a minority of the live members, or of the storage servers whose heartbeats still
  arrive by relay, resigns through the map.

## What failed

1. **Resetting the lease on every new batch.** The model backend lets a dead owner's last put land seconds late. One
   landed 1.3 s after a power loss and restarted the lease, so the takeover missed 3 s. With four puts in flight, the
   worst case is five leases, which is all of P5's 10 s.
2. **A fixed credit per batch instead of a reset** (commit 5ad4948). That bounds late puts, and it passed the stall
   tests. The guess behind it was that an owner keeps four renewals in flight, so that it earns credit at any backend
   latency below a lease. It does not: an idle owner renews serially, so by calculation a backend that takes 300 ms per
   call would have aged every healthy member to expiry. `TestSlowBackendSealsNobody` now covers latencies up to 1.5 s.
3. **The final rule** resets the lease if a recent probe shows that the member runs and reaches the backend, and gives
   the fixed credit otherwise. The remaining false suspicion needs two faults: a member cut off from the controller
   while the backend is slow.
4. **Staggering candidates by 83 ms per rank.** Candidates observe on unaligned 250 ms ticks, so the third in rank
   sometimes won. It had not been watching the other victim, whose takeover then needed a second lease. Candidates that
   are not standbys now wait one more tick.
5. **Counting a slow list as observed time.** On 60 seeds instead of 3, a backend that took up to 800 ms per call got a
   healthy member sealed. Time that a list takes beyond a quarter of a tick no longer ages a lease, and a batch that a
   slow list finds resets it.

## Figures

The longest write on virtual time, over three seeds each (`go test ./internal/controller -v`), and the longest outage
of real processes under `tenure bench --rate 2000` with 3 metadata servers, two runs each. The machine was shared and
overloaded (load average 66 to 170 on 32 cores); the outage without any fault was 73 to 222 ms.

| Fault | Virtual time | Real processes |
|---|---|---|
| SIGKILL of an owner, and its restart | 0.06–0.21 s | 0.36, 0.40 s |
| SIGKILL of the controller, and its restart | 0.05–0.24 s | 0.18, 0.40 s |
| SIGSTOP of an owner | 1.97–2.12 s | 2.16, 2.26 s |
| SIGSTOP of the controller | 2.06–2.17 s | 2.19, 2.22 s |
| SIGTERM of an owner or the controller, and its restart | 0.03–0.05 s | 0.08–0.16 s |
| a member that reaches only the backend | 3.5–3.8 s | not run |
| a member cut off from all gateways | 0.41 s | not run |

Among 270 processes on that machine, stopping the controller, its first standby and two more owners at once cost 3.08
and 2.73 s. The log of the second run showed one wasted tick: the election had restarted the new controller's tick
timer. It now keeps its phase. Three more runs took 2.80, 2.31 and 2.46 s, and one with 487 processes and six victims 2.37 s.
In the two that were traced, every shard was open again 0.18 and 0.23 s after the election. The 2.80 s is unexplained.

If the controller, both standbys and another owner fail silently at once, that owner's shards wait two leases.

`scripts/many-processes` kills them instead, and the longest request was 0.2 to 0.3 s with 100 processes, 1.8 s with 300 and
2.9 to 3.4 s with 1,000. The logs of one run show why 300 is slower: both standbys were among the victims, so the new controller had never had an answer from the
others, and distrusted their refused connections for 1.0 s. Dropping that rule would bring back the mutual seals across a firewall. The further
second at 1,000 was not traced.

## The second release's fault suite, on an overloaded machine

Each of the 99 scenarios ran once on each backend, which made 198 faults and 821,843 checked attempts, 250,202 of them acknowledged
writes. P1 to P4 had no violation. One outage exceeded P5, at 10.05 s: all machines lost power, one did not return, and the cluster waited for
`tenure exclude`. That command has since become 3 s faster, and the scenario's outage is 4.2 s on a less loaded machine.

The table gives the longest SDK request from a fault until recovery, over both backends. The clusters shared 22 cores of an AMD EPYC virtual
machine with other work, at a load average of 180 to 420, so these are the figures of an overloaded machine. [Scale](../docs/scale.md) has those of separate machines.

| Fault | Longest request |
|---|---|
| Kill of an owner; of the controller; of the controller's host | 1.1 s; 2.7 s; 1.0 s |
| Pause of an owner; of the controller; of the controller's host | 3.1 s; 3.8 s; 3.2 s |
| Isolation of an owner; of the controller; of the controller's host | 2.7 s; 2.9 s; 3.8 s |
| Second failure during the takeover from an owner; from the controller | 4.4 s; 4.5 s |
| Kill of a storage server; of a backend server | 1.9 s; 0.3 s |
| Pause of a storage server; of a backend server | 0.4 s; 0.8 s |
| Drain and join of an owner; of a storage server; of a backend server | 1.3 s; 1.0 s; 0.8 s |
| Rolling restart | 2.1 s |
