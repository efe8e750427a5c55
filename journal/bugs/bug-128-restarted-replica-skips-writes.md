# Bug 128: a restarted backend server had gaps in its logs

**Found by** an independent model, attacking the fix of bug 10, which caused it.

**How it showed.** One backend server restarted under load, and a second later its peers lost their disks. After `--accept-loss` no shard opened, since each log lacked a batch.

**Cause.** A boot stored no write until the client had verified it, which was only after its catch-up. The writes in between reached it with the next anti-entropy, up to 5 s later.

**Fix.** A boot that a quorum of the other two has recorded may store writes at once, since it is about to merge those two. The write whose quorum reveals the boot is sent to it again.

**Test.** `TestRestartedReplicaMissesNoWrite`, with a busy and an idle client.

**Cost.** One repeated write for each client and restart. A replica that puts skip because it lags still has gaps for up to 5 s: see bug 131.
