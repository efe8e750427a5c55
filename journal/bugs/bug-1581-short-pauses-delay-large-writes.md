# Bug 1581: constant short pauses of a storage server delay large writes beyond 10 s (open)

**Found by** an independent model, as the remainder of [bug 1580](bug-1580-repeated-stalls-delay-writes-without-limit.md). c647f681 has it too.

**How it showed.** A storage server that every volume with three copies needed ran for 10 ms after each pause of 0.45 s, beside 56 clients with puts of 4 MB.
All puts succeeded, but took up to 16 s, and 17 s with c647f681. With a fourth host and pauses of 0.35 s they took 8 s and 13 s, and 1.4 s without pauses.

**Cause.** A chunk is overdue only after 0.4 s, and a server is silent after about 0.5 s. So shorter pauses add nothing to its balance, and it counts as merely slow. Such a server is waited for.

**What a fix needs.** The balance must count the time by which a chunk's replica lags behind the others, and a rule must say how slow a server may be before bodies get a copy less.

**Test.** `TestPausesBelowTheStallDurationDelayABodyOnlyOnce`, which is expected to fail.
