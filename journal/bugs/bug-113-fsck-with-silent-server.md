# Bug 113: `fsck` listed no key while a storage machine was powered off

**Found by** an independent model, testing the operator's tools.

**How it showed.** The procedure for lost data says that `fsck` lists the affected keys before the disks are declared lost. With a server that neither answered nor refused, it stopped "after 0 of 16 shards".

**Cause.** It gave up on purpose, since each piece would have taken a timeout of 3 s.

**Fix.** A copy on a server that has answered no probe for 1.5 s is `unreachable` at once, and the check goes on.

**Test.** `TestCheckListsTheKeysOfSilentServers`, which failed before the fix. The script lists all 60 keys in 3 s.

**Cost.** None.
