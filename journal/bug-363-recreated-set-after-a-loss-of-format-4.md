# Bug 363: a replica set that is created again after a loss of format 4 has no rollback detection (open)

**Found by** an independent model, testing the fix of bug 360. The build before that fix shows it too.

**How it shows.** Commit `0afbe3f` accepts a loss, and drains three of six backend servers, whose directories are then emptied. After the upgrade the drains are canceled. If those disks later return to snapshots, 17 to 20 of 64 acknowledged keys get 404, and no rollback is reported.

**Cause.** From reading: that commit's moves passed no loss count on, so the new set has a lower one than its predecessor. The predecessor's observation then wins every merge, and is ignored for its epoch.

**Why it is open.** No fix was built. Epochs cannot simply precede loss counts, since an abandoned history has higher epochs too.

**Left to try.** Metadata servers and witnesses could drop the observations that the current layout has made obsolete.

**Test.** `TestMergeKeepsASetThatWasCreatedAgainAfterALossOfFormat4`, which is expected to fail.
