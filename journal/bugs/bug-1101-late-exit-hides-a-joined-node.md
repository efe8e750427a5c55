# Bug 1101: the late exit of an earlier process hides a joined node

**Found by** writing `spec/roster.pml`. It was never seen in a run.

**Cause.** A keeper has one entry for each address, and took any announcement of another boot as the later one. If the exit of a process arrived after its successor's announcement,
the roster omitted a running node for up to a second, and a start or a creation would not have asked it (R47).

**Fix.** An exit replaces only the entry of its own process. `TestExitIsFinalOnlyForItsProcess` failed first.
