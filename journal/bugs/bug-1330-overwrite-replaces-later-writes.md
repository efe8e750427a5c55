# Bug 1330: `backup restore --overwrite --yes` replaced writes that followed its start (fixed)

**Found by** an independent model. The command replaced 100 of 100 updates that clients got acknowledged while it ran, and exited with 0.

**Cause.** With `--yes`, every version could be replaced. The `If-Match` came from the lookup just before each write, so it protected only one batch.

**Fix.** The command waits for the next step of the cluster time, passes that map to every metadata server, and prints the time. It replaces only versions with a lower `WrittenAt`, and lists the others as `differs`. `--written-before` resumes with the same time, and each error advises it.
A listing pass lost, since it approves whatever is written before it reaches a key. The present cluster time lost, since owners date a write by their own map and its age, so it separates nothing.
The cost is up to 2 s before the first write, and writes within that wait count as earlier. A cache's refresh dates a version anew, so such a version stays too.

**Test.** `TestOverwriteKeepsVersionsThatFollowItsStart`.
