# Bug 1433: a backup continues in its archive after `cluster.secret` is replaced (open)

**Found by** an independent model, on processes of c647f681.

The secret was replaced without the manual's `tenure backup stop`. The backup added restore points, `verify` passed, and the status had no warning. A restore refused the present secret. With the previous one it succeeded, and an access key that had been rotated since got 403.

**Cause.** Only `claimArchive` compares the header's `SecretCheck`. The rounds use `checkHeader`, which compares the archive's ID.

**Test.** `TestBackupAddsNoPointAfterAReplacementOfTheSecret` is expected to fail.
