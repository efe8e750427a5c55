# Bug 43: slow or stalled uploads stopped other access keys' writes

**Found by** two independent models, one reviewing the code and one testing under load.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside two slow uploads in very small chunks, another key's PUT got 503 after 12 s | A small body was received only up to an estimate of its framing. The rest was read from the client under the owner's permit | It is received to its end first. Framing beyond 2 MiB gets 400 | `TestStoreIsCalledOnlyAfterASmallBodyInShortChunksHasArrived` |
| Beside 220 stalled uploads, another key's fast PUTs got 503 after 10 s | They filled both budgets for arriving bodies, which all keys shared | The second budget is divided by access key, as in [bug 52](bug-52-shares-of-memory.md) | `TestStalledBodiesOfOneAccessKeyDoNotDelayAnother` |

Both cases now pass on real processes.

**Cost.** One access key's slow uploads get three quarters of their budget. Its stalled uploads can still delay its own fast ones: nothing tells the two apart before they stall, and memory cannot be taken back.
