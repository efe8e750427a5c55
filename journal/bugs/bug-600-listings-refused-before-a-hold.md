# Bug 600: listings were refused for memory at the start of an owner's pause (fixed)

**How it showed.** `TestListingsWaitForMemoryThroughAHandoff` began to fail with the log copies, which only changed its schedule. With other seeds it
had failed before them too, in 12 of 40: 90 of its 100 listings got 503.

**Cause.** A listing waits 600 ms for memory, and longer only if the router holds a request. The router does that once the owner counts as silent,
which took 585 ms in the failing run, and the request noticed it at 640 ms. Then every waiting listing was refused for an overload that did not exist.

**Fix.** A listing also keeps waiting if others are reading from the owners, and none has completed a round for 250 ms. Memory that
only slow clients hold still ends the wait after 600 ms.

**Test.** `TestListingWaitsForMemoryBeforeThePausedOwnerIsSilent`, with 40 seeds.
