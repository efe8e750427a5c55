# Bug 24: a slow PUT outlasted the record of a deleted bucket, and was applied twice

**Found by** an independent model, following up earlier leads.

**How it showed.** With `retry_window = "10s"` and `request_age_limit = "1h"`, a PUT sent its body for 335 s. Meanwhile its retry succeeded in a bucket that was created and deleted again. The first attempt then overwrote a later version.

**Cause.** The map kept a deleted bucket's ID for `retry_window` plus 5 minutes, but owners accept a request for `request_age_limit`. The gateway no longer knew which shard held the outcome.

**Fix.** Such a record lasts `request_age_limit` longer than the controller's other outcomes. The gateway also refuses a request that is too old by its own map, from which it takes the list of deleted buckets. An owner's map can be older, so its check alone left a window.

**Test.** `TestSlowPutNeverOutlastsTheHistoryOfItsBucket`, with a mutant for each half.

**Cost.** After a name is reused, writes with a request ID ask the old bucket's owner for 125 minutes instead of 65, by default. A deletion counts toward the map's 49,000 outcomes for as long.
