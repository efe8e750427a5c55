# Bug 1394: the runbook for a lost machine could not pass its first wait

**Found by** an independent model, which ran the manual's steps as written.

**Cause.** It said to replace one server at a time, with `status --wait` in between. That waits for the whole cluster, including the machine's three other nodes.

**Fix.** It replaces one machine at a time, and starts all of its nodes before the wait.

**Test.** `TestLostMachineIsReplacedAsTheManualSays` takes the nodes and the wait from the manual.
