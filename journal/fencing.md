# Fencing an owner with only put, get, delete and list

## Problem

One server owns each key and decides its conditions in memory. That is atomic only while there is one owner. An owner can
pause for any length of time, and a put that it began can land at any later time. The backend rejects nothing.

## Prior art

| Scheme | Used by | Why it is not enough here |
|---|---|---|
| A lock in the owner's memory, and a wait after a ring change | SeaweedFS filers | a paused owner or a late put overwrites the successor |
| Wait out the old lease | Chubby's lock-delay, TiKV's lease reads | the pause can come after the lease check |
| Storage rejects the old writer | BookKeeper, HBase, Delos, SlateDB | needs a fence or put-if-absent in storage |
| A generation in every name | Neon | needs a consistent service to issue generations |
| Write your own block, then read the others' | Disk Paxos | right idea, but it overwrites in place, which a late put undoes |

## Decision

Disk Paxos's write-then-read step, on write-once keys: put the batch, then get the fence. The successor puts the fence, then
lists the log. The price is one more backend round trip for each batch, and for each group of reads. It buys independence
from clocks, so the lease can be short and a refused connection can start a takeover at once.

## Variants considered

- **Fence get in the same message as the put.** Each replica would write the batch and then read its own copy of the fence,
  saving a round trip. Rejected on paper: the replica that sees both the batch and (later) the fence need not be in the
  quorum of the successor's list, and the replica that is in it may receive the batch after the list. It would also put a
  fifth call into the backend contract.
- **Lease reads.** They would save the fence get for reads, and make P3 depend on clocks. Not built.
- **Every header lists every shard's checkpoint.** With 85 shards on one owner that is about 4 KB in each batch, often more
  than its records. Instead, a batch carries the table only when it changes, and every header names the batch that has it.
  A seal costs one more get.
- **Logging requests against logging index changes.** Index changes were chosen. Replay is a loop of `Apply`, needs no map
  and no backend read, and is idempotent. So a checkpoint can name a whole batch as its replay start although the memtable
  was frozen in the middle of that batch.

## Details that the first sketch lacked

- A released shard has no fence. A read that began before the release could return a value after the successor had replaced
  it, so the owner checks the shard's state after the index read, not before.
- A lease that is renewed by puts alone survives while fence gets fail, although nothing commits. At most 16 batches may be
  uncommitted, and an empty batch is written only when all earlier ones are committed. That also bounds the walk of a seal.
- A read waits for the latest decision of its key's hash slot (256 for each shard), not for the shard's latest decision.
  Otherwise every read beside a stream of creates would wait for a log sync.
- A decision that needs a backend read is not resumed halfway. It fails with "needs read", the read fills a per-request
  cache while the key's queue is held, and the decision runs again from the start under the shard's mutex. So there is one
  decision path, and every decision sees the map that is current when it is logged, which R19 needs.
