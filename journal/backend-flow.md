# The backend under overload

## The problem

Leases are renewed through the backend, so a backend that is merely slow must keep committing. The fault suite limited each link from an owner to a
backend server to 64 KB/s, and offered 1,500 creates/s. Within 6 s nothing committed, for over 10 s. Three mechanisms added load to a slow server:

- A put's request timed out after 1 s and was sent again, and after 2 s the log repeated the whole put. Each copy waited behind the earlier ones, whose replies were discarded.
- A put returns after two replies, so nothing paced the third replica. Its queue grew until the transport refused it, and was in the way when another replica failed.
- A server copied every cached index value as soon as the get arrived. One turn of its loop could hold a thousand of them, ahead of a fence get.

## What changed

| Mechanism | Before | Now |
|---|---|---|
| Late reply | Discarded after half the timeout, and resent | Counts until the deadline, which is 10 s for a batch over 1 KiB. One copy follows a silence, or half the timeout |
| Slowest replica | Got every write | Is skipped while it owes a reply for 100 ms longer than the second, and catches up by anti-entropy |
| Choice of replicas | Smoothed latencies, and a duplicate read every 250 ms to refresh them | The age of the unanswered calls and the last reply, which costs no message, and `rpc`'s health |
| Hedges | Unlimited, with a delay that grew with the pending reads | On `rpc`'s budget |
| Gets of values | Inline, or up to 1,024 goroutines and then a refusal | A queue for each class: 256 KiB in a turn, 32 disk reads, and dropped at the deadline |

With these the scenario passed: 688 creates/s, no lost lease, and at most 0.74 s for the prober. We measured them only together.

`BenchmarkCommitBesideIndexReads` makes a log put and a fence get beside 1,000 pending index reads. Three alternating runs on 8 cores of an idle AMD EPYC machine:

| | Before | After (`ff1e615`) |
|---|---|---|
| Median of a commit, ms | 2.7, 2.4, 2.0 | 0.97, 0.94, 0.90 |
| p99 of a commit, ms | 15.3, 11.5, 10.4 | 3.9, 4.1, 3.1 |
| Index reads/s beside them | 54,000, 69,000, 76,000 | 82,000, 86,000, 85,000 |
| Backend µs for each write of `scripts/bench publish` at 10,000/s | 104, 101, 99 | 106, 103, 104 |

So without overload the change gains nothing, and may cost 2% of the backend's time.

## Wrong guesses

- We first gave every log put the 10 s. A lost renewal then outlasted its lease, which a test of the simulator showed. A batch that fits in one packet is therefore still sent again after 1 s.
- We took `GoOnLoop` to start the next share of reads in the next turn. It runs in the same one, so the read queue sets a timer instead.
- Ranking by the last reply alone spread the index reads of every slot over all three replicas, and `BenchmarkIndexGet` took 162–186 µs of CPU time for a read, against 117–123, on a shared machine.
  Each slot now prefers one replica until another is 2 ms faster, which also leaves each page cache a third of the index.

## Fewer messages for a commit

A commit is three puts and two fence gets, with their replies.

| Option | Verdict |
|---|---|
| Each replica reads the fence after its write, and says so in the put's reply | Unsafe. The successor's fence and its list may use different quorums, so the list can miss a batch at a replica that has no fence yet. It also needs a fifth call in the backend's contract |
| Put to two replicas, and let anti-entropy make the third copy (`29e219e`) | Lost. In the runs above, a write took 507, 464 and 466 µs against 502, 480 and 471, and its p99 was 10.4, 8.1 and 7.8 ms against 10.2, 7.6 and 7.0. The gain is within the noise, and every batch has one copy fewer for seconds |

## Traffic that grew with the square of the cluster

These are from reading the code, and were not measured on a large cluster.

| Source | Change |
|---|---|
| After a failed call, every process asked each backend server in turn for the layout | It asks a peer of the failed server, and the others only if the whole set fails |
| Each waiting backend or metadata server polled every other node four times a second | Each makes at most 500 calls a second |

Heartbeats are bounded by the 256 slots, and map reads and fence gets are linear in the processes.

## Bursts of relocations, and takeovers, on a saturated backend

The scenarios that limit an owner to 192 KiB/s toward the backend passed on a new cluster, and failed on a used one. We suspected flushes, merges and resends, and logged the size and source of every record and put.

- **Relocations.** One scan appended 150–195 KB within a few milliseconds, which took 3–4 s to put, so the lease expired. The collector yields by the latency of finished copies, which comes too late for a burst, and it counts tasks instead of bytes.
  `maintenanceWindow` then limited the uncommitted bytes, and the [pacer](space-collection.md#one-pacer) has since replaced it. In the same runs the longest log put fell to about 0.5 s, and the prober's longest request from 3.4–4.2 s to 0.5–1.2 s.
  Its first version also gave credit for the refresher's reads, which log nothing; its test found that. The cost: on a saturated backend some copies wait until their new volume is condemned, and are repeated.
- **Takeovers.** With that fixed, both runs that also killed an owner still failed. A successor flushes the replayed log before it serves (R10), and its first 339 KB took 7.1 s beside its own commits.
  The status had called that stop safe, and now does not while the backend is at its capacity. An owner that crashes then can still exceed P5's 10 s. To serve before the flush, a checkpoint would have to refer to the sealed log, which we did not build.

A periodic flush takes half of such a link for up to 7 s, and doubles the latency of commits. It cost no lease, so we left it.
