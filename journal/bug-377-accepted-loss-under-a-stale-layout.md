# Bug 377: `--accept-loss` follows the old layout on snapshots of drained backend servers (open)

**Found by** an independent model, testing the fix of bug 376. `43cfe07` shows it too.

**How it shows.** Three backend servers that share slots are drained, and start on snapshots from before the drain. A metadata server with `--accept-loss` then reads its map from them, while the other nodes continue on the current layout.
Of 100 keys that were created afterwards, 51 got 404 through a restarted gateway, and their second creates succeeded, in 3 of 3 runs.
After a crash of all nodes, the status advises that flag, although the remaining servers hold everything. The cluster is then healthy on servers that it calls drained and safe to stop.

**Cause.** From reading: a starting client uses the configured layout until a call fails, and none does. The snapshots serve their former slots, and refuse the newer layout. Only the witnesses' observations expose them, and the flag gives those up.

**Left to try.** No fix was built. A loss could be refused while a backend server has a newer confirmed layout, and the status could report a server that refuses it.

**Test.** `TestNewClientIgnoresTheLayoutOnSnapshotsOfDrainedServers`, which is expected to fail. It shows the stale read in the simulator.
