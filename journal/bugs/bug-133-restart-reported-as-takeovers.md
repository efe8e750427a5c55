# Bug 133: a restart of the whole cluster was sometimes reported as takeovers

**Found by** a model, through `TestTakeoversOutlastARestartWhichIsNoTakeover`, which failed in 4 of 25 runs on starved cores.

**Cause.** A new controller reports a restart if none of the members from before its term still runs. It took those from the map that it had adopted. When two starting servers campaigned at once, that map already listed the running rival.

**Fix.** It takes them from the map that was published before its campaign.

**Test.** `TestRestartOfAllServersIsNoTakeoverWhicheverCandidateWins` runs 100 seeds, and failed at the tenth before.

**Limit.** After repeated elections the report can still be wrong: in 13 of 2,000 seeds with backend delays of up to 200 ms, and in none with 40 ms. Only the status is affected.
