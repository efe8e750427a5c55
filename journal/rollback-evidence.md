# One verdict on the evidence of a rollback

**Problem.** A metadata server's start ran two checks, joined by replacing function fields: `identity.RollbackCheck` compared map versions, and `witness.Check` compared observations.
A running server had a third copy of the rule, spread over the backend's client and the publisher, with two exceptions that cleared its error. One of those was the further case of [bug 15](bugs/bug-15-snapshots-of-current-boots.md).
No model covered any of it, and the simulation ran a loop of its own.

**Decision.** Package `witness` only collects. `rollback.CheckHistory(local, evidence)` is pure, and judges for a starting metadata server, a starting gateway, a command, a backend server whose slots move, and each new boot under a running server.
A contradiction is tested before any quorum, so "no waiver overrides a witness that answers" follows from the order of two statements.

To be judged by that function, a start now fetches the lineage of the two boots that it has read. That is two more calls for each attempt. Before, it compared them only by reading the map again, which it still does.

## The waiver

The exemption existed because `--accept-loss` could start a server without the witnesses, and that server then had to use later boots too. An operator needs some way out when most witnesses are lost (bugs 274 and 422).

| Option | Verdict |
|---|---|
| Tie the exemption to a flag of the metadata server | The flag stays in unit files, and covers every later boot, snapshots included |
| Store the waiver in the cluster map | No controller runs when it is needed, and a snapshot can contain it |
| Send it to the waiting metadata servers, with the boot IDs | A server that starts or restarts later lacks it, and so do gateways, commands and the sources of a move |
| **Keep it in the memory of each backend server, and return it with the lineage** | Chosen. It reaches every checker with the reply that it judges, and ends exactly when the disk could be exchanged. Nothing is stored, and nothing expires |

A waived witness leaves its list. It does not count as an answer: with five silent witnesses, a waiver of three leaves two silent of two.

A first design checked only the map's replica set at a start under a waiver. The client takes any boot of a set of which it has no observation, and only the silent witnesses may have one. So another set could have returned to snapshots after the waiver.
Sending every first use of a set to the witnesses would close that too, but would stop new sets while most witnesses are down. Such a start now forms a quorum in every set instead.

## The model

`spec/rollback.pml` has two metadata servers, the witnesses, and one replica set that may restart on any snapshot. Eight weakened rules each have a counterexample, among them the exemption of bug 15, a waiver that outlives its boot, and records that are read before the boot is known.
Three probes show the limits: a commit that stops waiting for the witnesses, silent witnesses that share a host, and a witness that is rolled back too.
It omits map positions, the two lists of witnesses, and further replica sets; directed tests and mutants cover those.

A first version called the witnesses one step at a time, and waived any subset. It had 14 million states with one restart. Records only grow, so one step for all witnesses is the worst case, and they are symmetric. That left 717,165 states.
The model was written after the code that it describes, and found no mistake in it.

## The simulation

It now calls `role.WaitForCurrentBackend`, also on the hostile backend, where only positions are compared. The gateway's check and the loop that leaves an abandoned history moved from `node` into `role`, so it runs those too.
Its backend servers run the check of a move's source.

## A returning witness

A witness that starts reads every replica set, and compares the lineages with the record that its disk had. It reports only once a controller has run on those disks: before that the metadata servers refuse them, and the current ones can still be mounted.

| Option | Verdict |
|---|---|
| Stop the cluster | It has acknowledged writes on the snapshots since, so no choice of disks has everything. An outage would repair nothing |
| Report until the process restarts | Built first. Any restart ended the only notice of a loss, and a crash between the first new record and the comparison prevented it (bug 641) |
| Save no new record before the comparison | A witness would record nothing while any replica set is down |
| **Carry the uncompared observations, and then the report, in each record** | Chosen. It needs no further file or sync. `tenure witness acknowledge` ends it |
