# Bug 1307: the status was healthy while every backend slot had two replicas in one zone (fixed)

**Found by** an independent model, on processes of c647f681. The only backend server of a zone returned after its slots were refilled elsewhere. `tenure status --wait` returned at once, and the loss of another zone then ended every quorum.

**Cause.** The server is ready as soon as it has the layout, which still records it as down. Until its coordinator resets that, the plan omits it, and so has no pending move.

**Fix.** `backend_moving` is reported while a server that answers, and is not drained, is recorded as silent or down. Keeping the server not ready lost, since it serves what it holds, and servers of c647f681 would not do it.
A storage server had the same gap if it registered between the controller's answer and its own probe. It is now not ready until the controller lists it, like a metadata server.

**Cost.** None beyond the wait for the moves.

**Tests.** `TestBackendIsMovingUntilTheLayoutRecordsTheReturnOfAServer` and `TestStorageServerIsNotReadyUntilTheControllerListsIt`.
