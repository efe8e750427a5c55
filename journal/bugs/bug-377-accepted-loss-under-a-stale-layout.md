# Bug 377: `--accept-loss` followed the old layout on snapshots of drained backend servers

**Found by** an independent model, testing the fix of bug 376. `43cfe07` shows it too.

**How it showed.** Three backend servers that share slots are drained, and start on snapshots from before the drain. A metadata server with `--accept-loss` then read its map from them, while the other nodes continued on the current layout.
Of 100 keys that were created afterwards, 51 got 404 through a restarted gateway, and their second creates succeeded, in 3 of 3 runs.
After a crash of all nodes, the status advised that flag, although the remaining servers held everything. The cluster was then healthy on servers that it called drained and safe to stop.

**Cause.** R26 makes a stale layout safe because the old servers stop serving. Snapshots of a whole replica set undo that: they refuse the newer layout, since no peer has it (bug 212), and served their former slots. No call failed, so no client asked for a newer layout.
Only the witnesses' observations exposed the snapshots, and the flag gave those up, even if another replica set did not answer.

**Fix.** R32 has three more parts.

| Part | Why the others do not suffice |
|---|---|
| A server that refuses a layout serves no slot that it has moved, once a server of its own layout that is no peer has confirmed it. It keeps the keys, and serves again if that server returns with the older layout | It covers every role, without a call from each process to each server |
| Before it accepts a loss, a metadata server asks every backend, metadata and storage server for its layout. It needs a quorum of each replica set, and waits while a node could continue under a newer layout | The snapshots may be cut off from the current servers, or precede their joining |
| A starting metadata server or gateway asks every backend server if an observation has a later epoch than its layout | The same cut, without the flag |

A check that has changed the layout is repeated, since its map may be from the snapshots. The status shows such servers as not ready, and calls no backend server safe to stop.
If the drain was incomplete, the snapshots never took the newer layout, so the move never ended. Their own `--accept-loss` now replaces a peer's evidence, unless the confirming server has had their layout since they started.

**Measured** on real processes, with `--accept-loss` on one metadata server, in one run for each cell. The finder's three variants pass too.

| Snapshots | Before | After |
|---|---|---|
| Of the last three of six, cut off from the others with that metadata server | 16 of 100 new keys got 404 | None |
| The same after a crash of all nodes, and the others start late | 20 of 50 earlier keys lost | None |
| Of the first three of six | No request answered | All answered |
| The same after a crash of all nodes | 33 of 50 earlier keys lost | None |
| Of all three, from before their replacements joined, with and without a cut | 100 of 100 new keys got 404 | The flag waits, and no key is lost |
| The same, and the replacements are lost | Loss accepted | Accepted once the other nodes have restarted |
| Of all three, from before a growth to six | Loss accepted, and then no request answered | The flag waits until the added servers stop |
| The same after a crash of all nodes, or after a growth to four | Loss accepted | The same |

**Tests.** `TestNewClientIgnoresTheLayoutOnSnapshotsOfDrainedServers` and `stalelayout_test.go`, with four mutants, and `TestStatusReportsADrainedServerThatHasCaughtUpUnderAStaleLayout`.

**Cost.** Giving up a newer layout takes the additional steps above. Until then the nodes that have it may acknowledge writes, which the loss includes: 31 of 100 creates in one run. A silent backend server delays each of the two requests to all servers by 500 ms.

**Rejected.** A client could ask every server before its first call. Every process would then connect to all of them, and wait for a silent one. Withdrawing the snapshots' confirmation could leave no confirmed server during a drain of the oldest.

**Limits.** If no node with the newer layout answers, and the snapshots precede the joining of all current servers, the flag gives up that layout. The same disks remain after a real loss of those servers.
With such snapshots the status also still reports a rollback, and the flag's refusal then names the remedy.
