# Bug 217: the status was healthy before a backend server's new host had moved its slots

**Found by** an independent model, testing the operator's tools.

**How it showed.** A backend server restarted with another `host`. `tenure status --wait` returned at once, and stopping that host then made every read fail.

**Cause.** The status computed the pending moves from the labels in the layout. A server records its new ones only after it has caught up, which is when it becomes ready.

**Fix.** `backend_moving` is also reported while the layout has another `host` or `zone` than its process has.
A first version compared the layout with the command's file. An independent model showed that `status --wait` then timed out in a rolling restart that adds zones.

**Tests.** `TestBackendIsMovingUntilTheLayoutHasChangedLabels` and `TestChangedLabelsAreReportedUntilTheLayoutHasThem`. On real processes the status was healthy too early in 8 of 8 restarts before, and in none now.

**Cost.** One more field in a backend server's status.
