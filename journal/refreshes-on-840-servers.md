# A full cache's first refreshes on 840 servers

## The question, written before the run

Do P1 to P5 hold among 840 servers while a full cache begins to refresh its objects, and while the controller and seven owners die at that moment?
Does a listing then return exactly the acknowledged keys? Do `tenure create` and `tenure status --wait` return?

[Bug 60](bugs/bug-60-large-cluster-outages.md) is fixed for 79 processes on one machine, where a CPU quota stands for the load. That cannot show whether another loop begins among 46,000 pairs of a gateway and an owner, on links that cost CPU time.
The storm needed about 450,000 writes/s on the shape of [the last run](thousand-machines.md#840-servers-on-500-machines), so this run has the same servers, with three quarters of the load machines.
`c647f681` then runs on the same machines, to show that the load still triggers the storm. 25 small machines first check the scripts.

## The run

481 machines had 1,346 cores, of which the servers had 1,094. The build was `d1e79b17`, with TLS, 2,048 shards and default settings. Each build ran once on a new cluster, the new one first.
`tenure bench -w steady --size 1KiB --retry errors` rose in 50 s to 621,000 writes/s and 197,000 reads/s, and stayed there for 130 s, in a cache of 38 GiB. Another bucket took 7,800 creates/s, and two `tenure verify` ran throughout.
The controller and seven owners were killed 3 s after the first refresh, which came at second 92 and 91. They were restarted 30 s later. The run cost 423 core-hours, of which 165 went to starting the machines.

| | `c647f681` | `d1e79b17` | Target |
|---|---|---|---|
| The 30 s before the refreshes: p50; p99 of each 10 s | 37–39; 346–387 ms | 40–43; 209–261 ms | |
| Writes/s answered within 1 s, in the worst 10 s | 1,400, and below 3,300 for 40 s | **608,000** | |
| p50 / p99 in the first 10 s of refreshes | 5.0 / 7.9 s | 0.14 / 1.1 s | |
| The longest request | 35 s | **3.7 s** | Under 5 s: met |
| Failed; refused with `503 SlowDown`; not sent | 361; 2,964,000; 695,000 | 0; **1,993**; 0 | No failed request: met only if the client retries a refusal |
| `tenure verify`, with and without `--config` | P5 broken 43 times, for up to 51 s | **P1 to P5 kept,** at 2.7 s, in 358,000 attempts | |
| Unprotected answers | 5.7 million | **0** | None: met |
| Dials/s of gateways and owners, in the first 10 s | 25,000 | 4,600 | |
| Seals without a kill | 12 | 1 | |
| Hits that were not refreshed in time | 3.3 million | 304,000 | |
| Slow owners that were emptied; maps/s before the refreshes | 3; 4 to 5 | 79; 10 to 13 | |
| `tenure create`, from the first process's start | 53 s | 44 s | It returns: met |
| `tenure status --wait`, begun 15 s before the end of the load | 41 s | 21 s | It returns: met only once the load had ended |

Neither build gave a wrong answer. With the new one, a listing of the second bucket returned all 1,403,897 acknowledged keys, and otherwise only the object with which the script had created it. 50,000 samples were right byte for byte.
The old build's listing was not kept, nor the samples of 16 of its gateway hosts, so its dials are about 6% too low.

**The storm is gone, and the same load still triggers it in `c647f681`.** The run does not separate bug 60's fix from the other changes between those builds.
The remaining dials fell to their earlier rate when the killed servers returned, so we infer that most were refused attempts to reach those.

## Left

- **1,973 of the refusals came in the 10 s of the kill,** and 20 at the last step of the load. They were not traced.
- **`status --wait` did not return while the load ran.** Some shard was nearly always moving, and some request had waited. It returned 6 s after the load. That is [bug 1780](bugs/bug-1780-status-wait-under-load.md).
- **One owner was sealed without an injected fault,** at the last step of the load, by the rule of [bug 1370](bugs/bug-1370-repeatedly-paused-owner.md): it was slow, and had stalled during a release. Its host lost only 7% of those 16 s, and the stall was not traced.
  The longest request of those 10 s took 2.2 s, as in the periods around them.
- **The [new rule for slow owners](starved-hosts.md) more than doubles the maps.** The p99 before the refreshes was a third lower, probably through that rule, and the median 2 to 3 ms higher. The witnesses still get about 1,500 rounds a second.
- **Refreshes fell behind.** The cache reached 110% of its size, which is the documented bound, and then evicted objects that had been read. About 5 million were refreshed in time. This cache turned over in 70 s.
- Before the refreshes, the slowest 1% of the puts spent 423 of their 437 ms at the owner.
