# Bug 59: a takeover or a rebalance of thousands of shards took over 10 s

**Found by** an independent model, testing the core, and earlier audits (`audit.md`).

**How it showed.** With 16,384 shards on a crowded machine, listings waited 42 s after an owner's death. With the whole cluster on one core, keys waited 9.8 s and listings 10.5 to 19.3 s.
With the backend at 2% of a core under a flood, keys waited 13.5 s.

**Cause.** In a profile of the run on one core, the election, the seal and the read of the log took 1.3 s. Opening 8,163 empty shards took the other 8.5 s.

- Shards opened 64 at a time, and each waited for its own commit. So there were 128 commits in sequence, each with the checkpoints of all shards, and most caused a new map in every process.
- Each checkpoint visited every shard to update the size of the unflushed log. The seal and the replay searched the checkpoints linearly for each shard.
- An owner refused a listing if any of its shards was moving, and a gateway abandoned its call whenever a map moved one. A rebalance moves eight shards at a time, so one of thousands starved listings until its end.

**Fix.** The limit of 64 covers only the work on the index, so shards share their commits. The quadratic steps are gone.
An owner answers a listing for the shards that it serves, if those are at least half, and names the others. The gateway waits for that answer, and asks again only for the rest.

On one core, keys then waited 1.3 s and listings 1.4 s. With the backend at 2% of a core, keys waited 3.8 to 4.6 s and listings up to 5.0 s in three runs, on a busy machine.
That case no longer repeats with any build: `7f9a478` took 4.7 and 5.5 s in two runs. So those runs do not show that this fix was what it needed.
Two causes of long outages on starved cores were traced and fixed since, in [bug 1480](bug-1480-takeover-on-one-saturated-core.md) and [bug 61](bug-61-lease-expires-without-fault.md).

**Tests.** `TestTakeoverOfThousandsOfShardsOnASlowBackend` and `TestListingsSucceedDuringALongRebalance` both failed before the fix. `TestTakeoverOfThousandsOfShardsOnOneCore` reports the outage on real processes, and never fails, since it depends on timing.

**Cost.** A new field in a reply. A takeover has a goroutine for each shard.
