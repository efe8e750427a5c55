# Bug 61: a lease expired without a fault (open, not reproduced)

**Found by** an audit (`audit.md`), once.

**How it showed.** Owners had a fifth of a core under a flood, after two other nodes had been killed. One lost its lease, and three requests took 14 s.

**Cause.** Unknown. Six repetitions, and an independent model's runs at 10% and 3% of a core, did not show it.
In a later run with three owners at 3% of a core each and 3,000 flooding clients, no lease expired in 45 s, and no key waited for over 1.2 s. No fix was attempted, since there is no trace to derive one from.

**Test.** `TestFloodOfOwnersOnOneCoreWithoutAFault` floods five owners on one core, and reports the longest outage. That was 0.3 s in its first run.
