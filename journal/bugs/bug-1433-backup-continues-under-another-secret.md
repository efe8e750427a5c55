# Bug 1433: a backup continues in its archive after `cluster.secret` is replaced (fixed)

**Found by** an independent model, on processes of c647f681.

The secret was replaced without the manual's `tenure backup stop`. The backup added restore points, `verify` passed, and the status had no warning. A restore refused the present secret. With the previous one it succeeded, and an access key that had been rotated since got 403.

**Cause.** Only `claimArchive` compared the header's `SecretCheck`. The rounds used `checkHeader`, which compared the archive's ID.

**Fix.** Every check of the header also compares the secret, so the rounds and the pruning fail, and the status says to start a new archive. A backup that has continued in this way fails after the upgrade.

**Test.** `TestBackupAddsNoPointAfterAReplacementOfTheSecret`.
