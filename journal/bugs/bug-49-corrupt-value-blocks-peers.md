# Bug 49: one corrupt value on an old backend disk kept its intact peers from catching up

**Found by** an independent model, following up other testers' leads.

**How it showed.** A server returned on a snapshot with a corrupt log batch that the others had deleted long before. After a full restart both peers stayed at 767 of 768 groups, and 10 of 16 reads failed.

**Cause.** A catch-up must fetch every key that a peer has. No peer could repair the value, and the sweep that would delete it needed the blocked group.

**Fix.** An acknowledged key is on two disks. So a server removes a corrupt key that it found at its start, once both peers have recorded its boot and lack the key, and neither disk is empty or known to be old.
A survivor that covers an exclusion answers for the excluded peer. Skipping the key in the peers' catch-up was rejected, since it would still have blocked covers and slot moves, and stayed in the status.
A merge also no longer fails on a corrupt value that the merging replica has itself.

**Tests.** `TestCorruptValueThatOnlyAnOldDiskHasBlocksNoPeer`, and `TestCorruptValueThatMayBeAcknowledgedIsNeverRemoved` with two mutants.

**Cost.** If the only other copy was on a disk that was rolled back unnoticed, the key is now absent and no longer an error. That takes two bad disks at once.
