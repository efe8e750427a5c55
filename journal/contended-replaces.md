# Many writers of one key with If-Match

## Problem

With 256 writers, one key took 140–156 replaces/s, against about 530 with one. Each loser stored two synced copies of garbage, and the winner queued behind 20,000 of them per second.

## Options for refusing early

| Option | Verdict |
|---|---|
| Ask the owner before every conditional upload | Adds a round trip to the winner and to every create. Not built |
| Have the owner reserve the next version for one gateway | One upload for each version in the whole cluster, but the winner pays the round trip. Not built |
| **Each gateway lets the first replace of an ETag upload, and sends the others without a body** | The winner pays nothing. At most one loser for each other gateway uploads |
| **Above 1 MiB, read the key while the upload begins** | Nobody waits, and it also covers creates and retries |

Either way the body is read, since a recorded refusal needs its fingerprint.

## Measurements

Replaces/s of one 8 KiB key on an otherwise idle 32-core machine, in three alternating runs of 2.5 s. The floor, the same topology with only the unavoidable work, made 739–850 serial writes/s.
All three builds precede the last change of the gateway's batching.

| | One writer | 16 writers | 256 writers | p99 with 256, ms |
|---|---|---|---|---|
| Every body is stored | 433–564 | 250–288 | 138–156 | 13–15 |
| Early refusal, and hot bodies from the owner | | 349–380 | 218–228 | 10–11 |
| The same, with refusals 500 µs apart | 508–542 | 322–340 | 300–310 | 63 |
| Every body is stored, beside 10,000 creates/s | 224–265 | 159–178 | 105–119 | 17–25 |
| Early and paced refusal, beside those creates | 252–261 | 220–226 | 205–219 | 64–65 |

Cheap refusals were not enough: closed-loop losers came back at 27,000/s. Pacing them gains a third with 256 writers, at the price of slower 412s, and cost 10% with 16. So 32 refusals now pass without
a delay. That last step was run only on a busy machine, where it could not be compared. One writer gains nothing from any of this, since its time is two syncs and a fence get in series.
The hot bodies' share of the gain was not measured separately.

## The client's loop

128 Python threads updated one key without pause, on a busy machine, one run each.

| Loop | Result |
|---|---|
| No backoff | 84 writers had no commit after 6 s |
| Exponential backoff with jitter, reset by a success | All had committed after 23–32 s: the last winner starts at once, and keeps winning |
| **A backoff that shrinks by only 10% with a success** | 12–20 s, with about five commits for each writer, which is what a fair random choice needs |
| **The same behind one queue for each process** | 2 s, with no refusal |
