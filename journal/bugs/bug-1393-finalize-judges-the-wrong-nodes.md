# Bug 1393: `tenure upgrade finalize` succeeded without an upgrade, and refused an absent node (fixed)

**Found by** an independent model, on processes of c647f681. The command exited with 0 while every node that answered had the previous release. With `--absent`, it was refused for over two minutes after that node's power loss, and without end while the node hung.

**Cause.** The target version came only from the nodes that answered. And a connection of an older release counted until its socket closed, which that of a silent process does late or never.

**Fix.** `tenure upgrade` aims at least at its own binary's version. `tenure status` does not, so a newer command alone raises no warning.
An older peer counts only while it has sent a frame within 5 s. One that resumes later exits with its reason, and no safety rule depends on the list (R45).
Omitting the absent nodes' addresses lost: a dead pod has no DNS record, and a node may call from another address. Sending the caller's name lost, since the older release would have to send it.

**Cost.** One comparison for each request, and an atomic store for one of an older release. The refusal lasts for up to 5 s after a node has gone silent.

**Tests.** `TestSilentPeerOfThePreviousReleaseIsNotListed`, and both tests of `test/upgrade`, which had required the two wrong answers. A running command of the older release now causes the refusal there.
