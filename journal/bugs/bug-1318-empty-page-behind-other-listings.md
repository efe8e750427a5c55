# Bug 1318: concurrent listings returned empty pages

**Found by** an independent model.

**How it showed.** With 128 listings at once behind 600,000 deleted keys, a quarter got an empty truncated page, which clients take for an absent directory. Alone, a listing took 0.3 s.

**Cause.** The 12 s after which a page may be empty (bug 504) included the waits for other listings.

**Fix.** Only the listing's own rounds count. If its waits reach 12 s in all before it has an entry, it gets 503. A listing that is alone still advances through any number of deleted keys.

**Cost.** In such an overload, a listing can be held for up to twice as long, and its retry repeats the search.

**Test.** `TestWaitForOtherListingsGivesNoEmptyPage`.
