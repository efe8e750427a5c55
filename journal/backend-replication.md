# Backend replication

## Problem

Every write waits for one put and one get of an absent fence key. Both models had to serve those in one round trip
each, follow R3, and not accumulate the thousands of log batches per second that are deleted seconds later.

Where no figure is given, the alternative was rejected on paper.

## Keys in memory

A negative lookup in Pebble costs 11-27 µs and can read the disk, so it cannot run on a connection's goroutine. A
replica therefore keeps every key and its stamp in a B-tree per group, and publishes a state only after its sync. The
fence get, lists, version checks and digests never reach Pebble, and a damaged file cannot turn into "absent" while the
server runs. The stamp is part of the Pebble key, so a start reads no separated value.

Measured with one million keys of 1,100-byte values: 180 MiB of heap, and 1.2 s to start, 0.4 s of it in opening
Pebble. That is affordable because a key is a log batch or a 64 KiB index value. It would not be with a row per object.

## Overwrites in `ordered`

| Option | Result |
|---|---|
| Read the version, then write above it | two round trips for every put |
| A leader per range | needs an election, which the backend must not offer |
| Wall clock as the version | is the other model |
| **Write at a fixed version, and repeat once above a reported conflict** | one round trip for a new key or the same bytes |

An earlier put that finished is on a replica of the first quorum, so one repetition is enough.

`widecolumn` uses the same repetition for deletes only. Otherwise garbage from a writer whose clock is an hour ahead
could not be deleted for an hour.

## Placement

Ties are broken by server order, not by hash. Twelve servers then form four disjoint triples, so two failures share a
group in 2 of 11 cases instead of nearly always. The price is that a replacement copies from two peers only. Index
shards are within 25% of the mean per server in both models (`TestLoadIsEven`). Logs are even only in expectation:
24 random names over four triples are not.

Placement depends on host and zone labels, so editing one could move keys silently. Hence the fingerprint on disks and
in requests. Requests also name their server: one process behind two configured addresses is not a quorum.

## Tombstones

| Option | Why not |
|---|---|
| None | merging by union restores every delete that one replica missed, permanently |
| A fixed retention | a peer that is cut off for longer restores its keys |
| Keep until both peers confirm | grows with the write rate while a peer is dead |
| Merge tombstones like values | replicas purge at different times, and copy them back from each other |

Digests cover values only, and a replica sends a tombstone when it sees the value on a peer. A tombstone is purged once
each peer has been merged or has been unreachable since before the value was written, so a dead peer retains at most
one tombstone per key that existed at its death.

Not solved: a rolled-back disk restores keys whose tombstones are gone, and nothing lists a deleted log again. A
starting replica could drop keys that both caught-up peers lack. That deletes data by an inference that the model does
not check, to save at most one old disk's contents, so it was left out.

## Slow replicas

Puts go to all three. Reads go to the two with the lowest smoothed latency on their lane, and to the third after 4 ms,
an error, or once per 250 ms as a probe. In the simulator a paused replica costs puts nothing, and 2,000 serial fence
gets at most one hedge in total. [The backend under overload](backend-flow.md) has what later replaced the probes.

## Mistakes

- The store created its directory without syncing the parent. The first power-loss test lost every commit.
- `msgp:limit arrays` also limits byte strings, so catch-up refused values above 1 KiB. The backend's own tests used
  short values; the whole-cluster simulation found it.
- Pebble hides a removed value before the commit returns, so a read that raced with a delete was reported as
  corruption. A read that finds nothing now waits for the commit in progress and looks again.
