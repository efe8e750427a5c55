# Bug 211: the replaced process of a drained backend server registers its old address (open)

**Found by** a model following up a lead, on real processes.

**How it shows.** A backend server is drained, and replaced at a new address. Its old process starts again before the drain is canceled, and commits its address to the layout. If it keeps running, the replacement exits after the cancel.
If it is stopped, the status is healthy, but a PUT gets 503 once another backend server stops. An old process that starts after the slots have returned exits as it should.

**Cause.** Only a replica set checks the succession of processes (R25), and a drained server is in none. Each process registers once, so the replacement does not correct the layout.

**Why it stays.** No fix has been attempted yet. One must check the succession before the registration, without taking a respelled address for a duplicate (bug 134). Merely registering again would make two running processes alternate for ever.

**Test.** `TestReplacedDrainedServerRegistersNoAddress` is marked as expected to fail.
