# Bug 23: a request that waited in a paused gateway was applied twice

**Found by** an independent model, testing retries and conditions.

**How it showed.** A PUT or PATCH reached the socket of a stopped gateway, and its retry through another gateway succeeded. The gateway resumed after `retry_window` plus `request_age_limit`,
applied the first attempt again, and undid a later acknowledged write: 8 of 8 requests.

**Cause.** The request's stamp was the cluster time at which the gateway began the write. By then authentication had read a fresh map, so an attempt whose outcome had expired looked new.
Bucket operations and the entries of DeleteObjects were stamped as late.

**Fix.** The stamp is a lower bound of the arrival. Each event loop notes the cluster time before every poll that returns all ready events, and polls again whenever that time changes. Input on a socket that was empty
has arrived since the last such poll. A connection inherits its listener's bound, which covers the accept backlog. A version is still dated by the time at which its write began.

| Option | Verdict |
|---|---|
| Close all connections when a loop has not run for some time, or use `TCP_INFO` | Both need the gateway's clock, which can stand still in a pause |
| Close all connections when the cluster time jumps | Misses a loop that is blocked while the watcher runs, and a full backlog |
| Use the time of the connection's previous request | Refuses the first write on a connection that was idle for long |

The first version trusted a socket only from its second event. A listener has no event before its first client, so in a cluster older than `request_age_limit` the first write of each started gateway got 503.
A model that tested the fix found that. The bound now holds from the first complete poll after a socket's registration, which `TestFirstConnectionOfAListenerIsNotOld` checks.

**Test.** `TestInputThatWaitsThroughAPauseKeepsItsArrivalTime` covers open, pipelined and backlogged connections, and more events than one poll returns. `TestAgeCountsFromTheArrivalOfARequest` covers every kind of write, and
`TestAgeOfABucketOperationCountsFromItsArrival` the controller. `TestWriteThatWaitedInAPausedGatewayIsTooOld` pauses a real gateway for 130 s.

**Cost.** An idle gateway's loops wake once for each step of cluster time. A write that reaches a starting gateway before its first map has no known age, and gets 503 unless the cluster is younger than `request_age_limit`.
Time that a request spends in the network or in a proxy is still not counted.
