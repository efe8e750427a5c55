# Bug 641: the report of lost writes ends at a restart

**Trigger.** A witness returns after the cluster has continued on rolled-back backend disks, and the cluster admits its disk. It then restarts, before or after its comparison with the backend.

**Result.** Its first exchange had replaced the saved observations, so the next process reported nothing.

**Fix.** Each record carries the observations that are not compared yet, and then the report, until `tenure witness acknowledge`. See [the evidence of a rollback](../rollback-evidence.md#a-returning-witness).

**Tests.** `TestReportOfLostWritesLastsUntilItIsAcknowledged`, `TestOnlyWitnessOfAWriteReportsItsLossWhenItReturns`.
