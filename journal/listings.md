# Listings beside deleted keys, and of common prefixes

## Problems

In the first release, a page of one key took 2.2 s and 14 CPU-seconds beside 2.7 million adjacent deleted keys, because an iterator
skipped tombstones without a limit and each timed-out attempt kept running. A page of 1,000 common prefixes took 1.2-1.7 s against
65 ms for keys (4 million keys, 256 shards), because every run of every shard was sought again for each prefix.

## Design

- **Skip limit.** The shards together pass 32,768 absent keys in a round, and then pause. The resume point is an absent key, which may lie in
  a common prefix that has not been returned, so it has its own flag and its own form of token. ListObjectsV2 returns a short page there.
  The other listings continue in the gateway with up to 16 times the limit. Tombstones that pause listings count toward a merge.
- **Directory table.** Each segment stores one bound for each sequence of keys in one directory. After a common prefix, each shard's next key is only
  estimated from these tables, and one shard confirms the candidate with a seek. Other delimiters, uploads and format-1 runs seek every shard.
- **Forward seek.** A seek within the current block continues from the current entry, and read-ahead survives short gaps.

## Options rejected by reasoning, not by measurement

- One skip limit for all shards, spent in key order: it serializes the backend reads of different shards.
- Tables built in memory by the first listing: the first listing stays slow, and every merge discards them.

The design above has not been measured yet.
