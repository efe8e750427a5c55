# Bug 65: a cache evicted objects that were read

**Found by** an independent model, testing collection and caches.

**How it showed,** with no fault, in three ways:

| Case | Result | Cause | Fix |
|---|---|---|---|
| The minimum age kept a cache over its size | 40 of 40 objects that were read every second were evicted | That time counted as a wait for late refreshes, so after 15 s the cutoff moved with the hand | The wait restarts whenever the refreshes have reached what the minimum age permitted at its start |
| The size was lowered to a quarter | 32 to 47 of 80 | The hand's credit was capped at the new size, and ran out | The excess counts as growth, and the credit may cover the whole contents |
| The size was removed and set again | 60 of 60 | The marks were discarded, but the filter of repeated hits still had them | The filter is cleared when the caches or their lifetimes change, and when a shard arrives |

`tenure_collector_dropped_hits_total` also missed marks that the cutoff had passed before the hand, and whole files of marks. It now counts both.

**What failed.** Letting a round pass half of the contents, instead of half of the size, raised the peak of a cache in which everything is read from 1.16 to 1.31 times its size. A round now passes more only above twice the size.

**Test.** `TestCacheAboveItsSizeByItsMinimumAgeKeepsWhatIsRead`, `TestLoweredCacheSizeKeepsWhatWasRead` and `TestObjectIsMarkedAgainOnceItCanBeRefreshedAgain`. Six of their seven cases failed before.

**Cost.** A lowered size may refresh every object once.
