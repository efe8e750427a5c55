# Bug 110: `--safe-to-stop` approved the stop of the only serving gateway

**Found by** an independent model, testing the operator's tools.

**How it showed.** With the gateway's next address in the file, or another secret, the command printed "safe to stop" while PUTs through that gateway got 200.

**Cause.** A gateway that had not answered the command counted as not needed.

**Fix.** It counts as serving if the controller has a recent heartbeat of it, or if no controller answers. The other roles already take the controller's view, and report an unknown effect without it.

**Test.** `TestOnlyGatewayIsSafeToStopOnlyIfItIsKnownToBeDown`, which failed before the fix. The script passes on real processes.

**Cost.** The only gateway counts as needed for two leases after it has died.
