# Bug 397: a few small GETs made a gateway refuse large downloads on slow links

**Found by** an independent model, testing the fix of [bug 396](bug-396-small-downloads-wait-for-slow-steps.md), which caused it.

**How it showed.** With links of 4 or 10 Mbit/s and five small GETs each second, 85 of 159 large GETs got 503 after 3 s.

**Cause.** Each small completion advanced the gate's clock, by which the wait of a joining transfer is limited, although it made no room for that transfer.

**Fix.** While steps alone fill the window, only their progress advances that clock.

**Test.** `TestSmallRequestsBesideASlowStepDoNotShortenTheWaitOfATransfer` fails without the fix. On real processes, none of 30 large GETs was refused, in one run at each bandwidth.

**Cost.** None was measured.
