# Bug 1532: the status gave a wrong cause while a seal waited for log witnesses

**Found by** an independent model, on real processes, with [bug 1531](bug-1531-two-absent-log-witnesses-block-a-start.md).

**How it showed.** Every request got 503. The status had no `shards_unavailable`, and said of each running metadata server that the controller cannot reach it. Only the controller's log named the remedy.

**Cause.** The controller only logged the error of a seal. The status took the unsealed incarnation for the running process of the same name.

**Fix.** `MemberStatus.SealError` has that error. The status counts the member's shards as unavailable, and reports the error as `owner_errors`. A new kind of problem was rejected, since the remedies are those of an owner's errors.

**Cost.** The field needs cluster version 13, so until an upgrade is finalized the error is only in the log.

**Tests.** `TestStatusHasTheErrorOfASealUntilItSucceeds`, and a case of `TestStatusNamesEachFaultAndRefusesTheStopsThatItMakesUnsafe`.
