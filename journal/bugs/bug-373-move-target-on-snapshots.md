# Bug 373: the target of a backend move served slots from snapshots that precede their import

**Found by** a model checking the invariant of [bug 363](bug-363-recreated-set-after-a-loss-of-format-4.md), and then shown on real processes.

**How it showed.** Three of nine backend servers are drained, and the disks of three targets are copied during the move. Then 64 creates are acknowledged, the metadata servers crash, and the drain ends. After a return to those snapshots, 37 keys got 404 under a healthy status.
Snapshots of three drained servers, mounted after their drain was canceled, gave 404 for 16 of 64 keys. Only 7 were readable 10 s after the current disks had returned.

**Cause.** The observations of those writes name the source set, and no client had used the target since its snapshots. Its servers took the newest layout from the others, and served the slots with what they had copied.

**Fix.** Each disk stores the epoch up to which it holds its set's imports, and a move completes only once two targets have stored it. A replica serves no later slot until it has merged it from a peer that holds the import (R32).
If none does, the status names the old disks. A backend server's `--accept-loss` ends the wait, and raises the set's loss count.
On real processes the drained servers' snapshots then gave no 404, and the current disks served all 64 keys.

| Attempt or option | Verdict |
|---|---|
| Take no layout with a completed move unless a peer has stored its switch | The first fix, with no change of format. It missed drained servers and snapshots from between a switch and its import, and caused [bug 374](bug-374-lagging-target-reported-as-a-rollback.md). It is removed |
| Let metadata servers use each set after a move | None may run then |
| Take the layout, and mark the disk as old | It misses a snapshot that has stored the switch |
| Refuse every disk that has stored only the switch | In format 5, a current disk looks the same after a power loss just behind the import. That would stop a healthy cluster |
| Import again from the sources | They may have deleted the slot, and cannot tell that from an empty one |

**Tests.** `internal/backend/epochs_test.go` mounts snapshots from a copy, from a drain and from a switch, and two beside an empty disk. Each of the four lists no key without the check.
Two more tests replace both importers, and upgrade from format 5. On real processes, a cluster of `43cfe07` whose slots had moved was upgraded, and then had disks emptied and slots moved.

**Cost.** Data directory format 6. A move takes one more sync on each target, after the slot serves again. A target that missed an import counts for that slot only after a merge.
Giving up such a rollback needs `--accept-loss` on those backend servers too. The upgrade trusts a disk's stored layout, so it misses a snapshot of format 5 from between a switch and its import.
