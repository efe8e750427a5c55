# Bug 1630: `tenure exclude` is refused just after the status has advised it

**Found by** `TestOneCommandRestoresServiceAfterPowerLossWithOneServerMissing`, which failed once on a loaded machine.

**Cause.** A server judged the other survivor by its last heartbeat. One that was sent while that survivor was starting had failed, and the next followed 50 ms later. The other survivor's status already advised the exclusion.

**Fix.** The check that precedes an exclusion waits up to `PeerTimeout` for the other survivor. Its conditions are unchanged, and every other refusal is immediate. Repeating the check in the command would have delayed all refusals.

**Test.** `TestExclusionCheckWaitsForASurvivorThatHasJustStarted`.
