# An independent check of client histories at format 7

A model that wrote none of the code checked the changes since `684e2d1` on real processes, with both backend models. **No request got a wrong answer.**
It found five bugs in how the cluster leaves a rollback. All are fixed, [bug 614](bugs/bug-614-running-controller-writes-to-snapshots.md) after this check had ended.
The last runs used `956f7d69`, and `5eb74fb6`, which has the same product code. Earlier ones used main as it grew, and the log copies before they landed.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| P1 | guarantees.md | After each fault every touched key is read. Most runs end with a read and a listing of all keys, and `tenure fsck` |
| P2, P3 | guarantees.md | Each key's history of puts, copies, uploads, patches, deletes, reads and listings must be linearizable. Bodies are compared byte for byte |
| P4 | guarantees.md, s3.md | Attempts are abandoned, duplicated and replayed under one ID, also after an upgrade or a restore. A tenth of the PUT attempts are chunked |
| P5 | guarantees.md | Probers measure the longest wait during each single fault |
| A rollback is repaired or refused, and the current disks then serve | recovery.md | The script follows the status, and the history must stay linearizable |
| A restore returns to the instant of the backup, and refuses mistakes | backup.md | The recorded histories are cut at the backup, and continued |
| A recovery loses only what it says | recovery.md | Keys whose last write preceded every disk by 11 s must stay. If the plan lists no loss after a power loss, all must |
| Pipelined responses equal a serial execution | pipelining.md | Each is predicted, up to the first 503 or closed connection |
| A revoked key writes nothing | operations.md | Its prefix is listed after `key delete` returns, and again later |
| A cache evicts nothing while it has room, or below its minimum age | retention.md | Reads of a small and of a large cache |

## Method

Each node has a network namespace. The checker has its own SigV4 client and its own model of a key, and uses Porcupine. It shares no code with `tenure verify` or the simulation.
For disk faults, each data directory is an ext4 image on XFS, where a clone of the image is an atomic snapshot that keeps the inodes. It lacks what was not synced, so a clone also serves as a power loss.

To show that the checker sees errors, all storage and backend disks were rolled back together by 1 s, which nobody can notice. It reported 190 violations of P2 and P4.
On `684e2d1` it also reported the refused identical uploads of bug 507.

## Counts

The recorded runs made 3.1 million attempts, and compared 655,000 replays with their first outcomes.

| Faults | Count | Result |
|---|---|---|
| Kills, pauses, reboots, cut links, drains and wipes, alone or two at once | 225 | No violation. In the last run's 19 single faults, the longest wait was 5.9 s, after four of five metadata servers died |
| Rollbacks of one to five backend disks by 10 ms to 4 s, with dead or paused owners, and a witness that is down, paused, wiped or rolled back | 56 | 20 were served without an operator. The others were refused, and all but two of those then served on the current disks |
| Power loss of every node, in the same runs | 9 | Served again |
| Frozen, slow, cut, drained, wiped or many dead storage servers, mostly with a second fault | 38 | No violation. Where the status named a waiver, it worked |
| Five backend servers that die past `repair_delay` or are drained, and return with current, old or empty disks; some rounds take a storage server | 34 | No violation |
| Recoveries from random disks, some interrupted; and recoveries or restores after a power loss under load | 15; 16 | No violation |
| Restores with mixed backups, a missed or running host, kills, an omitted or repeated command; 12 from backups of `684e2d1` | 18 | No violation. Unmarked backups that are under 10 minutes apart can be mixed, as backup.md says |
| Upgrades of a `684e2d1` cluster that was killed under load | 3 | Every replay got its first outcome |
| A metadata server and a gateway that are paused in their start check, across a rollback | 16 | No 404 |

159,000 pipelined responses equaled the prediction. Of 20,500 requests that were repeated after a 503 or a closed connection, 13 had another outcome, which pipelining.md permits.
Directed checks passed for authorization, revocation during a body, retries after a narrowed grant, chunked bodies around 16 MiB, identical and nearly identical completions, evicted uploads, and bugs 502 to 504, 507, 508 and 511.

## Finds

| Bug | What happened | In `684e2d1` | State |
|---|---|---|---|
| [610](bugs/bug-610-recovery-dates-a-disk-by-a-refused-start.md) | `tenure recover` dated a snapshot at the refused start before it, and so understated the loss | No such command | Fixed in `7aa9b1d0`, and rechecked |
| [611](bugs/bug-611-storage-servers-refuse-the-current-disks.md) | On the current disks, storage servers kept advising a recovery, although a waiver sufficed | Not run; it has no waiver | Fixed in `ce2459d9`, and rechecked |
| [612](bugs/bug-612-owner-paused-across-a-repaired-rollback.md) | An owner that was paused across a repaired rollback stayed unready, and advised a recovery | It repairs no rollback | Fixed in `1e2fa7c7`, and rechecked |
| [613](bugs/bug-613-maps-on-refused-snapshots.md) | With five or six backend servers, a refused start committed maps on the snapshots, so the current disks were refused too | No, in 9 rounds | Fixed in `2255331e`; 17 of 17 rounds passed |
| [614](bugs/bug-614-running-controller-writes-to-snapshots.md) | The same, if one metadata server keeps running. It took 3 rounds. With all of them running, 12 of 12 passed | No, in 12 rounds | Fixed in `a11ee9f8` |

Three backend servers have one replica set, and so hid the last two.
A wrong guess: the first dead end was blamed on the script, which overwrote its current disks at a second rollback. The logs showed an election on the snapshots, and a run with one rollback then failed alike.

## Not covered

- Volumes above 256 MiB, which need 8 GiB on each server; three replicas; zones; more than eight storage or six backend servers; full disks; corrupt blocks; clock jumps; expiry.
- Bugs 501, 505, 506, 509, 510 and 512 had no directed run. Nor had the fingerprints of formats 1 to 5, or drained and later servers that run during a restore.
- Restores and recoveries ran as one command on one machine, not as `inspect`, `plan` and `apply` on several. Recoveries from old disks ran without collection.
- The machine was crowded. Waits above 10 s occurred only with two or more faults that break the assumptions of P5, and were not measured again on idle cores.

## A repetition at `d982c276`

Three product changes followed the check. A model that had written none of them ran the same rollback scripts again for about two minutes each, on both backend models,
and the reproduction of bug 614. The checker found no violation in about 270,000 attempts.
