# A status that names the problem

## The problem

In most of the defects that independent checks found in the first release, `tenure status` said "good" and
`--safe-to-stop` said yes. The causes were of three kinds:

- The status asked each node only about itself. A cut link between two nodes that both answer was invisible.
- The advice for storage and metadata servers came from the controller alone, whose view lags a failure by a poll or a lease.
- Problems were one string per node, in the order of the configuration. With two backend servers down, the cause came after
  40 copies of one gateway error, and the page of 79 nodes was six screens long.

## Broken links

| Option | Cost of one status with *n* nodes | What it misses |
|---|---|---|
| Each node pings every other | *n*² calls and connections: a million at 1,000 nodes | nothing |
| Each node lists the peers to which its calls have failed | nothing | idle links; and it reports links that have healed, and peers that were only slow |
| A background mesh of heartbeats | constant traffic, whether or not anyone looks | nothing, but it is late by its interval |
| **Each probed node pings 24 of the nodes that it needs, and each peer to which a call has failed in the last 30 s** | at most 24 *n* calls while healthy | idle links outside the sample, in a cluster of more than about 25 nodes |

These costs are computed, not measured. The last option is complete in the three-host layout, where one cut link matters
most. The ping turns a remembered failure into a present fact, so the problem disappears as soon as the link heals.

## Advice to stop a node

The advice now needs both views: the controller's, which knows each replica, and the probes, which are taken last. A node
counts as a stand-in only if it has just answered as ready. While any link is down, no server of the same role as either end is safe
to stop, because it may be the second replica or the relay. That refuses some safe stops. Working out exactly which routes remain
would repeat the routing of three packages, and a wrong yes costs far more than a wrong no.

## Lost records

A record that is invalid in both copies was first planned as a problem. But it may belong to no object, and no recovery ever
clears it, so `status --wait` would block every later procedure. It is a warning instead: the verdict is not "good", and waits pass.

## The page

- Healthy nodes are behind links, not in a `<details>` element, because the page's reload closes such an element.
- The page has no script, and a browser keeps the old page while a reload hangs. A CSS animation with a delay of 15 s grays it and shows
  a banner. A test in Chromium confirms that the animation runs during the pending navigation.
- The browser test found two faults that looking at a laptop screenshot had not: with seven-digit rates the traffic table was 381 px wide on a
  360 px screen, and five rows of copies pushed the summary past one and a half laptop screens.

## Metrics

Causing each metric's event on real processes showed that `tenure_metadata_waiting_requests` added two counts that overlap: it read
32,772 when at most 20,000 listings were waiting. Reading the code for those tests showed two more faults. `tenure_s3_requests_total` dropped
every status that a hand-kept list lacked, as the new 507 did for a while. The new metrics of buckets put bucket names on an endpoint that was
documented to have none, so they now need the password. A hot key's rate was divided by the age of its oldest sample; it is now the mean
over the 10 s that the samples cover.

## What clients get

On a real cluster, the status said "good" while a quota refused every write, and after two storage servers were paused for 3 s. It inferred the effect on
clients from the state of the servers, and took only the 5xx statuses from the gateways.

**Refusals** are now counted by reason where the response is written, so none is also a server error. A quota or a full store is a problem at any rate, since only an
operator can end it. Write rules and bad credentials are one from 10% of all requests, or else one scanner would keep a cluster unhealthy. `--wait` ignores them, so that they do not block a rolling restart.
The first version took the tenants' rates from a table that starts at its first event, and showed 16 refusals/s beside 8 requests/s. They now only divide the window's count.

**Stalls.** The latency histogram was not used: it includes the time of a slow upload and the queue of an overload, and has nothing about a request that still waits. The
gateway instead samples, four times a second, how long a gate has had work in flight without a completion, and the longest wait for an owner. A gateway that is itself paused reports none; it shows as unreachable meanwhile.

**Hits** are counted at the gateways, for each event loop. An owner's loops share its shards, so exact counts there would share a cache line.
`BenchmarkCountLookup`, with two loops on a busy machine, took 22.5 ns with a copy-on-write map (one run), and 15 to 19 ns with a direct-mapped table (three runs). In a profile of the
latter, half is the table with its atomic add, a third finding the loop, and a fifth the benchmark's own loop.

**Handoffs** were derived from successive maps by each process. A restarted server that became the controller had none, and one entry for each map showed a drain of 11 shards as 1.
Merging the histories of all servers would still have lost them in a rolling restart, so the history is in the map. SIGINT leaves no mark in the map, and making it
wait for one would fail when the backend stops at the same time. So a controller that is new to the map, and finds none of its predecessors running, records their seals as one restart. A power loss is shown the same way.
