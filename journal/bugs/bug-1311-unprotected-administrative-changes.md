# Bug 1311: a revocation succeeded without any witness, and a rollback undid it

**Found by** an independent model, testing suspected losses on real processes.

**How it showed.** While the storage servers stalled, `tenure key delete` and `tenure rule set` exited with 0, and no counter grew. Two backend disks then returned to snapshots, and the deleted key overwrote a create-only object.

**Cause.** The controller discarded the result of a change's round, and so did a seal.

**Fix.** P5 does not cover administration. So after a failed round the controller runs a second one, which waits up to 2 s for every reachable witness. If that fails too, and the witnesses without a record
span two hosts, the request gets a retryable error that names them. The change is in effect, but is not confirmed. A retry runs the rounds again. No message or stored form changes.

Three kinds of write still continue after a failed round, and are now counted: seals and requests for buckets, which P5 covers ([bug 1310](bug-1310-unprotected-answers.md)); drains and declarations of lost servers, which replace dead witnesses;
and the backup's progress. Failing after the first round alone was rejected: witnesses that are 250 ms away would fail every change.

**Tests.** `TestAdministrativeChangeFailsWhileItsSilentWitnessesSpanTwoHosts`, with a mutant, and `TestDrainWithoutWitnessesSucceedsAndIsCounted` failed first. `TestAdministrativeChangeWaitsForWitnessesWithSlowLinks` guards the second round.
`spec/rollback.pml` already had the rule, and the old behavior as `PROBE_COMMIT_TIMEOUT`.

**Cost.** While most witnesses are down on two or more hosts, a change of keys, roles, rules, limits, lifecycle rules, the backup or the cluster version fails after 10 s.
