# Bug 458: a test of the transport could wait forever

**Found by** an independent model, reading the tests for races. It never showed in a plain run, and no deployment was affected.

**Cause.** `TestShortTimeoutExpiresBeforeLongOne` waited for the handler of a call with a timeout of 10 ms. A server that stalls for that long rightly drops the request.

**Fix.** The test repeats that call until one has reached the handler. Each must still time out.

**Test.** With a timeout of 1 µs for the first short call, the test hung before the change, and passes 100 of 100 runs after it.
