# A gateway whose CPU is the limit

## Problem

At three times its capacity C, such a gateway should keep a goodput of 0.8 C. [The last figure](flow-control.md#the-refusals-share-follows-their-wait) was 0.18 to 0.22 C, and was not traced.

All runs here are of `scripts/bench-overload gateway`: two gateways at 20% of a core, 9,000 requests in flight, and data on tmpfs. The machine was shared, and its host stole about a seventh of the time.
A gateway's speed varied by 40% from second to second, in all clusters alike. So the builds of each comparison ran at the same time, and only they are comparable. Most comparisons fix C at 3,000 to 3,300 operations/s.

## Where the time goes

A temporary build printed each loop's counts and times by class, each second.

- **The 0.2 C was not the steady state.** The unchanged build kept about 0.9 C from the sixth second on. It lost nearly all of the first five, which were half of the earlier runs.
  It also gave 0.2 C when the load average was 300. The gateways were then idle at times, so the other processes were the limit.
- **Three seconds are the price of bursts.** The backlog grows to 1.5 s, and what is served from it takes over a second. Then the rest of it is refused.
- **Two more were the 40%** that refused clients got while their wait passed from 0.75 to 2 s. With fewer connections, the wait stays in that range.
- **Every pause of 125 ms emptied the regular queue,** since all of its requests were then refused. That was 220 refusals each second, beside the 590 of the refused clients' share.
- **The generator is not the limit.** It uses 0.6 cores. But it has only 9,000 requests in flight, so of 3 C it sends 1.5 C, and counts the rest as unsent.

A refusal takes about 40 µs, and a success about 95 µs. A profile of a gateway that refused nearly everything:

| Part | Share of the gateway's samples |
|---|---|
| Sending the 503, with the client's receipt over loopback | 26% |
| Reading the request from a cold socket, and `epoll` | 18% |
| Authentication and routing | 10% |
| Copying the body, and preparing the write | 11% |
| Parsing, the error document, the loop, the collector, and the few successes | 35% |

If every request is answered, the goodput g at 3 C satisfies g + r (3 − g) = 1, where r is the ratio of those costs. 0.8 C needs an r of 0.09, and the system calls alone are 0.2.
So no faster path gives both that goodput and prompt refusals. Refusing before authentication would save a fifth of a refusal, and could not spare a light key. It was not built.

What does bound the work is that a connection waits with one request. N connections that are each refused once in W seconds take a share of N × 40 µs / W.

## Changes

| Change | Evidence |
|---|---|
| The refused clients' share is their longest wait divided by 100 s, from 10 to 50%. The range with 40% is gone | With 3,000 requests in flight, 0.84 and 0.90 C against 0.74 and 0.62 C, over 30 s. 99.9 and 96% were answered within 2 s, against 99.9%. With 9,000 the share is 10% in both builds: 0.71 and 0.83 C against 0.73 and 0.89 C. These runs included the third change of the next table |
| The rest of a refused body leaves that queue | [Bug 1080](bugs/bug-1080-refused-body-waits-for-each-window.md): it waited there once for each receive window |
| A refused write's state is recycled | Allocation and page faults were about 5% of that profile. The gain is below the noise of a run |

Above 10 s, the wait settles at the square root of 100 s × N × 40 µs. By calculation, 32,768 connections wait for 11 s on one core, and for 4 s on three.

These were not kept:

| Change | Result |
|---|---|
| Dividing by 50 s | The longest wait settled at 6 to 7 s, where it reached 10 to 13 s, at a share of 13%. Goodput was 0.88 against 0.73 C over 30 s, but 0.75 against 0.83 and 0.76 C over 60 s. With clients that time out after 2 s, more requests failed in five of five pairs |
| The limit while shedding is 250 ms, and not 125 ms | Refusals in the regular queue fell from 224 to 149 each second, and from 286 to 122. Goodput was 0.86 against 0.84 C, and 0.92 against 0.80 C. But the median latency rose by 70 to 120 ms. On crowded cores many answers then took over a second: 0.68 C, against 0.77 C for the unchanged build |
| Spare time serves the newest input of refused and new connections, and no longer prefers new ones | 0.86 against 0.88 C. With clients that time out, 11,600 and 16,500 requests failed, against 22,200 and 16,100. Most builds that had it were slightly below the unchanged one with 9,000 in flight |
| Time is spare only if the whole turn has taken under 1 ms | 0.80 against 0.84 C, and 0.92 against 0.86 C |
| A turn accepts 256 connections, and not 32 | With clients that time out, 13,800 and 10,300 failures, against 11,600 and 16,500. Goodput was the same |

## Results

Gateways as the limit, in two runs of 35 s at 9,900 operations/s. A fourth cluster ran a closed loop of 1,500 clients at the same time, and completed 4,290 and 3,990 requests/s.
The script's probes found 3,020 to 3,750 operations/s in other runs, so the closed loop is the stricter measure of C.

| Goodput | Of 3,300 operations/s | Of the closed loop |
|---|---|---|
| `a182162a`, 9,000 in flight | 0.84, 0.85 | 0.67, 0.73 |
| `50b751c4`, 9,000 in flight | 0.87, 0.89 | 0.69, 0.77 |
| `50b751c4`, 3,000 in flight | 1.06, 0.98 | 0.85, 0.84 |

With the script's own probes and 60 s, `a182162a` had 0.87 and 0.76 C. So with 9,000 in flight the target is at the edge, before and after.

The other roles as the limit, with `50b751c4`, probes of 8 s and 25 s of overload, three clusters at a time: owners 0.67, 0.82 C, storage servers 1.11 and 1.26 C, and backend servers 1.02 and 0.79 C.
Such short probes overestimate C: the owners' first run refused requests at 0.8 C. With the backend, the generator sent only about 2 C. No request failed in any of these runs.

## What stands in the way

- **Clients that time out.** With a timeout of 2 s and immediate retries, the goodput was 0.3 to 0.6 C with every build, and the overload lasted 4 to over 14 s longer than its cause. With the AWS SDK it was 0.5 to 0.65 C.
  Accepting and closing a connection costs about half a request, outside any share, and the listener's backlog is first in, first out. So a new connection's request is often stale when it is accepted.
- **Refusals take seconds.** That remains of [bug 53](bugs/bug-53-bursts.md). At 1.5 C, 95% of the requests were answered within 2 s, against 100% before, at the same goodput (one pair, dividing by 50 s).
- **Large bodies.** In the row `flood-large`, about 200 of the flood's uploads of 4 MiB failed with either build, while the light key was served. That was not traced.
