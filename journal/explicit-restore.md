# A restore is a new cluster

**Problem.** A restore was `tar -x` and a start. To the nodes it looked like a rollback by mistake, so they guessed the intent from which servers were silent.
Bugs 214, 275, 348, 382 and 383 all had one form: a process or disk that missed the restore was a valid member of the restored cluster. Each patch moved the guess, and that of 383 lost acknowledged writes and was reverted.

**Decision.** `tenure restore` changes `cluster.id` in the restored directories and in the configuration file. Every handshake and every `identity.json` already compare it. Nothing derives from it:
the certificates do not name it, access keys derive from `cluster.secret`, and no node reloads it. Only the label `cluster` of `tenure_node_info` changes. So the protocol and the stored data stay as they are.

| Option | Verdict |
|---|---|
| A generation number beside the cluster ID | A second field with the same checks. If it is only on the disks, a gateway or an empty disk must learn it from a peer, which may be the one that missed the restore |
| Read the map and the layout to find the backup's servers | Needs a reader for the Pebble files of the early formats that changes nothing. The backup's configuration lists the same servers |
| A backup ID that `mark` draws | Hosts would have to exchange it before they copy. An ID from the operator can be reused by mistake, so a directory remembers its last one, and refuses it after a start |
| Keep one plan, and resume it | A plan that outlives its restore gives two histories one ID. So each plan draws an ID, and names each directory's lock file by inode and birth time. `stamp.json` keeps the description until the first start, so a later plan accepts directories that an earlier one stamped |

**The configuration file** is edited in place, since saving it would drop the operator's comments. A new ID keeps the first ID as its prefix. That tells a file that an interrupted restore has changed from another cluster's, without any record of earlier plans.

**Evidence.** `test/identity/restore_test.go` applies the triggers of the five bugs in eight cases, with each node on a host of its own. With a build whose restore keeps the cluster ID, seven show their bug:
an acknowledged write in the abandoned history (214), a server that never joins (275), or an outage (214, 348, 382, 383). The eighth, an empty oldest server, did not show it in that run.

## Recognizing a copy

`synced` held the inode and the change time of `lock`, and a difference only cost a sync. Now it makes a node wait, so a false positive on every disk is an outage, and `chown -R` or a relabeling would cause one.
The test is therefore another inode, or a birth time after the recorded change time. The file's format is unchanged. Formats 1 to 4 lack the file, and their copies show a lock file that is younger than all data.

A moved directory and an unpacked one are the same bytes. A mark settles it for new backups. For the rest, a copy starts once half of the other disks are in use, which a restore never reaches, since waiting copies report no disk.
Waiting for all others would block a move beside one dead host. Counting per replica set needs the layout, which the server must not load yet. The rule only names the command early: R32's evidence judges every copy that passes it.

Backups without a mark have no common value that proves one instant. Their last write times must lie within 10 minutes, which separates daily and hourly backups. A closer mixture is left to R32, as before.

## What was deleted

| Mechanism | What it did | Without it, beside undeclared snapshots |
|---|---|---|
| The wait for replaced servers | No start while most storage disks were old, and two replaced backend servers were silent | Nodes start on the newest backend disks, and answer from them |
| The exit of a node that had not joined | Left the newest layout for that of the snapshots | The node keeps the newest state |
| The exchange of an empty disk's layout | Exited once, and joined the snapshots' layout | The disk waits until it is emptied again |

The last two only restored availability. The first was a refusal, and its answers are now right ones: they come from the disks that hold every acknowledged write.
A write that is acknowledged then is lost if the operator goes on to start all other snapshots, and restarts every node. But that is a complete undeclared rollback, which loses every write since the snapshots with or without the wait.
A cluster whose servers were never replaced has always behaved so: it acknowledges deletes while only its storage disks are reverted.
