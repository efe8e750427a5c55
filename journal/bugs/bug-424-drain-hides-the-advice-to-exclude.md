# Bug 424: a backend drain hid the advice to run `tenure exclude`

**Found by** an independent model, testing the backend's layout changes.

**How it showed.** A draining backend server restarted beside a dead peer. Writes got 503, and the status said only that it was draining.

**Cause.** The state `draining` replaced the reason for which the server was not ready.

**Fix.** That reason is a problem of its own. A draining metadata or storage server still shows only its drain.

**Test.** `TestStatusSaysWhyADrainingBackendServerIsNotReady` fails without the fix. On real processes, the status now names the command.

**Cost.** None.
