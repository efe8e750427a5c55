# Bug 68: small objects were relocated for ever

**Found by** an independent model, testing collection and caches.

**How it showed.** With `relocation_rate = "2MiB"`, 8,000 objects of 600 bytes had each been copied 17 to 23 times after 300 s in an idle cluster, and the copies went on.

**Cause.** Relocation spaced its pieces evenly, so each append held one to three, and was padded to 4 KiB. The new volumes were mostly padding, and were condemned in turn.

**Fix.** Pieces of up to 128 KiB, from all shards of a server, are read in groups of up to 256 KiB or 256 pieces, and each group is written as one body. Each piece keeps its checksum, and is committed by a paced task as before.

Starting the copies in bursts was rejected: how many then share an append still depends on timing.

**Test.** `TestRelocationOfSmallObjectsEnds` in internal/simulation, for three sizes and up to 64 shards. Each object was copied 13 to 15 times before, and may now be copied twice.

**Cost.** A shard that moves during a scan wastes the copies of up to a group, instead of nine pieces. A server's shards confirm a volume together, once the last of their scans has ended.
