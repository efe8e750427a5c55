# Bug 453: metadata servers wait for witnesses that have changed their addresses (open)

**Found by** the simulation, in seed 52000754 at `c1dca04`. It was not run on real processes. Nothing is lost.

**How it shows.** Two of three storage servers exchanged their addresses while the backend had no quorum, and two backend servers restarted. Requests still failed a minute after all faults had ended.

**Cause.** A running metadata server uses a restarted backend server only after half of the witnesses have answered, and calls them at the addresses in the cluster map. Their new addresses cannot enter the map without that backend server.
This is a cost of the fix of [bug 15](bug-15-snapshots-of-current-boots.md), which stays, since that bug loses writes.

**Workaround.** Restart the metadata servers with the new configuration file. A starting one also calls the addresses in that file.

**Left to try.** No fix was built. The controller's server could also call the addresses in the registrations that it cannot commit.

**Test.** `TestRunningClientUsesNewBootsAfterAWitnessHasChangedItsAddress` is expected to fail.
