# Bug 383: restored backend servers adopt the layout of a drained server that missed the restore

**Found by** an independent model, testing the restore procedure. `15bf3d2` shows it too.

**How it shows.** Of seven backend servers, one is drained before a backup, and a whole replica set after it. The first keeps running during the restore, against the procedure.
Requests get 503, and the status advises `--accept-loss` without naming that server. After that flag, 7, 13 and 26 of 32 restored objects got 404 in three runs. With the other replica set drained, no map remained.

**Cause.** A confirmation lasts as long as its process, and a server without slots has no peer that compares its history. So it still replies with the abandoned layout as confirmed.
`canAdoptLayout` needs evidence only for slots that leave a disk. The restored servers that only gain slots therefore store that layout, and then lack the imports of those slots, which the status reports as old disks.
The flag makes them serve those slots without their keys. The other restored servers refuse the layout, as in [bug 382](bug-382-report-of-a-stopped-drained-server.md).

**Fix.** No caller adopts or records a layout from a server whose drain is complete in it (`IsConfirmedBy`). It asks an undrained server of that layout instead, since its configuration may list no other.

| Case on real processes, one run each | Before | After |
|---|---|---|
| The first replica set is drained after the backup | 26 of 32 objects got 404 after the advised flag | All are read, without the flag |
| The second one | 503, also after the flag | The same as above |
| No restore, and a gateway's configuration lists only drained servers | It serves within 0.2 s | Unchanged, also with an earlier gateway |

**Test.** `TestRestoredServersIgnoreTheLayoutOfADrainedServerThatMissedTheRestore`.

**Cost.** One more call for a node that learns of a layout from a drained server. Such a server no longer exposes snapshots of a replica set (bug 377), just as if it had been stopped, which the status permits.

**Rejected.** A first version made the drained server reply with an unconfirmed layout. A gateway without the fix, whose configuration listed only drained servers, then did not start within 8 s.

**Limit.** The fix does not cover a missed server that still has slots in the abandoned layout (bug 214).
