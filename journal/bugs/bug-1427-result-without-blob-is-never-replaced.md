# Bug 1427: under `create-only`, a result that has lost its blob is a miss for ever (open)

**Found by** an independent model, on real processes, with `create-only` on `cache/main/`, and `bazel-cache` on `cache/main/bazel/`. The manual's examples no longer nest them.

**How it shows.** An eviction takes a blob and leaves the result that names it. If the action's output differs between builds, every build gets a miss, and then `FAILED_PRECONDITION` for its own result.
The entry outlasted two and a half turnovers of the cache. Without `create-only`, the first build replaces it.

**Cause.** The gateway hides the entry, and the owner still protects it. Its lookup and the refused write both count as reads, so it is refreshed and never evicted.

**Not tried.** Letting a write replace an incomplete result weakens `create-only`. Counting a result as read only once it is a hit would let the eviction end the state, and needs another test.

**Test.** `TestResultWithoutItsBlobCanBeReplacedUnderCreateOnly` is expected to fail. It covers the refusal, and not the refresh.
