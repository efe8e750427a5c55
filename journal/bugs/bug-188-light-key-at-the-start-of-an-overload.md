# Bug 188: a light access key was refused at the start of an overload

**Found by** a model that fixed another bug, whose change moved the default seed of `TestOverloadOfEachRoleKeepsGoodputAndOwnership`. It has been seen only in the simulator.

**How it showed.** With the owners as the limit and four gateways, 10 of 48 seeds failed: in 3 a request of a light key or below the capacity was refused, and in 7 the light key's p99 exceeded 1 s.

**Cause.** A gateway began to measure the tenants' shares only when some request's wait had ended. Owners answer in batches, so at the start of an overload no wait ended for up to a second, and the measurement lapsed again between batches.
Until then a light key's request queued like the flood's, and was refused with them.

**Fix.** The measurement begins when a request finds its gate full. All 48 seeds pass.

**Test.** `TestLightTenantIsRecognizedAtTheStartOfAnOverload`.

**Cost.** Each request takes one more mutex for 0.6 s after any gate was full, where that needed a wait of 50 ms. The simulated goodput is 808 against 813 requests/s.
`CAPACITY=4000 scripts/bench-overload metadata overload-3` on four shared cores, three alternating runs each, gave a goodput of 1.30 to 1.76 C with the fix, and 1.16 to 1.57 C without it. It recovered in 3 to 6 s, against 2 to 6 s. That is within the noise.
