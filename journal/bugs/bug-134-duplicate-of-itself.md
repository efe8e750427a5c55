# Bug 134: a node whose address was respelled exited as a duplicate of itself

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it showed.** A gateway or metadata server restarted with a host name in place of its IP address. It exited with status 3, which systemd does not restart, and named its own socket as the holder of its name.

**Cause.** The controller took any answer at the holder's address for the holder.

**Fix.** The probe asks for the configured address of the process that answers. Only the holder's own counts as a conflict.

**Test.** `TestProcessIsNoDuplicateOfItself`.

**Cost.** None.
