# Bug 70: the documents contradicted each other in 20 places

**Found by** an independent model, listing the promises.

**Cause.** A limit or an exception was added on the page of its feature, and the page with the general statement was not read again.

**Fix.** The general statement now names the exception or links to it, for ETags, write rules, 507, moving shards, slow uploads, storage classes, shared hosts, `verify`, flushes, restores, and the flags
`--cache-min-age`, `--wait` and `exclude`. "Refusal" no longer stands for both a recorded outcome and a 503 in the guarantees. The versions and the advice on clients were corrected with bugs 16 and 22.

Three pairs were a promise and a measurement that misses it: P5 with 779 servers, refusals below the capacity, and goodput far above it. The pages of those promises now state the measurements.
That fixes only the contradiction. The behavior belongs to bugs 53 and 60.

**Test.** None is new. `test/architecture` checks the links, and no test can compare the meaning of two pages.

**Cost.** None.
