# Bug 59: a takeover on starved cores takes over 10 s (open)

**Found by** an independent model, testing the core, and earlier audits (`audit.md`).

**How it shows.** With the backend at 2% of a core under a flood, keys waited 13.5 s after an owner's death. With 16,384 shards on a crowded machine, listings waited 42 s. Neither shows on idle cores.

**Cause.** Not traced. By reading, a listing fails at an owner while any of its shards is opening or being released, and starts over for all of that owner's shards.

**Attempts.** None yet, apart from making it repeat without cgroups.

**Test.** `TestTakeoverOfThousandsOfShardsOnOneCore` reports it. In one run on a loaded machine, keys waited 10.3 s and listings 10.9 s.
