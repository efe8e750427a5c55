# Bug 383: restored backend servers adopt the layout of a drained server that missed the restore

**Found by** an independent model, testing the restore procedure. `15bf3d2` shows it too.

**How it shows.** Of seven backend servers, one is drained before a backup, and a whole replica set after it. The first keeps running during the restore, against the procedure.
Requests get 503, and the status advises `--accept-loss` without naming that server. After that flag, 7 and 13 of 32 restored objects got 404 in two runs. With the other replica set drained, no map remained.

**Cause.** A confirmation lasts as long as its process, and a server without slots has no peer that compares its history. So it still replies with the abandoned layout as confirmed.
`canAdoptLayout` needs evidence only for slots that leave a disk. The restored servers that only gain slots therefore store that layout, and then lack the imports of those slots, which the status reports as old disks.
The flag makes them serve those slots without their keys. The other restored servers refuse the layout, as in [bug 382](bug-382-report-of-a-stopped-drained-server.md).

**What holds.** The backup is intact. Stop every backend server, including the drained ones, and repeat the restore.

**Test.** `TestRestoredServersIgnoreTheLayoutOfADrainedServerThatMissedTheRestore` is expected to fail.

**Failed attempts.** A drained server first replied that its layout was unconfirmed. A gateway whose configuration lists only drained servers then served nothing.

In `f31f998`, no caller adopted a layout from a server whose drain was complete. All 32 restored objects were then read without the flag, and bug 382 ended too.
An independent model then canceled that server's drain. All servers adopted the abandoned layout, and 35 of 64 writes that had been acknowledged since the restore became unreadable, in 3 of 3 runs.
No backup holds those writes, while the present outage acknowledges none, so the change was reverted.

**Left to try.** By reading, the branch `isSameHistory` of `requestLayout` needs the same exception, and `lacksSelf` may too.
That exception alone is probably insufficient. A later model found these gaps by reading, and built and tested no fix:

- `isDrainComplete` describes only the reply. A confirmed coordinator also sends each layout that it commits to every server, and the handler of `OfferLayout` treats that as confirmed.
- After a cancel, the missed server is a peer again. For a replica set that it once had, `buildFormerHeartbeat` answers with the lineage from before the backup and the abandoned layout's version. `hasPeerWithLayout` can count that as evidence.
- `IsNewerThan` compares only the fingerprint, the version and the servers' identities. So the missed server cannot tell a restored layout from one that is merely behind.

**Closed by [the explicit restore](../explicit-restore.md),** which supersedes the open cases and expected failures above. The drained server has the earlier cluster ID, so no restored server hears its layout: `TestRestoreIgnoresADrainedServerThatKeepsRunning`. The plan also refuses while that server answers.
After an undeclared revert the outage stays, and no key reads as absent (`TestSnapshotsBesideTheLayoutOfADrainedServerHideNoKey`).
