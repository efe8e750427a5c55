# Bug 1315: a delayed first attempt applied twice under a short `retry_window`

**Found by** an independent model.

**How it showed.** With `retry_window = "10s"`, the bytes of a request were held for 175 s, and delivered after its retry and a later write. It replaced that later version.

**Cause.** A request's age counts from its arrival, and its signature is accepted for 15 minutes, or for 30 if the client's clock is ahead. The outcome had expired by then.

**Fix.** Outcomes are kept for at least those 30 minutes. Subtracting the signature's age would refuse every write of a client with a slow clock, and a higher minimum of the setting would keep existing clusters from starting.
Presigned URLs and Basic credentials do not show a request's age, which the manual states.

**Cost.** A cluster with a shorter `retry_window` stores more outcomes. `scripts/soak` needs 90 minutes to see them level off.

**Test.** `TestOutcomesOutlastTheSignatureOfADelayedAttempt`. The simulation already delays requests within the retention.
