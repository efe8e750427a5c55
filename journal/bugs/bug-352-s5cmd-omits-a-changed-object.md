# Bug 352: the manual's s5cmd mirror omitted an object that changed during the listing

**Found by** an independent model, testing the clients.

**How it showed.** Beside 6,000 artifacts, a manifest was replaced every 0.1 s. The command exited with 0 and left no manifest, in 5 of 5 runs.

**Cause.** s5cmd 2.3 drops each entry whose `LastModified` is later than the first page of its listing. The store's answers are right.

**Fix.** The manual mirrors only with rclone and s3cmd.

**Test.** `TestMirrorsIncludeAnObjectThatChangesDuringTheListing` runs every command of the manual's table. It failed for s5cmd, and passes for the other two.

**Cost.** s5cmd may download only objects that cannot change.
