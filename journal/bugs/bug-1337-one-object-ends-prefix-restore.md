# Bug 1337: one object ended every restore of its prefix (fixed)

**Found by** an independent model. A multipart object that a copy onto itself had given a SHA checksum could not be restored, and thousands of other keys stayed absent. A quota's refusal did the same.

**Cause.** Such a version has parts and a SHA of the whole, to which no parts combine, so its completion was refused. Only three kinds of refusal were failures of one key, and any other ended the command.

**Fix.** The restore begins such an upload with the checksum's value, which no S3 request can, and the completion keeps it. That needs cluster version 13: before it, the key fails with that advice. A second step that copies the object onto itself lost, since a write rule can refuse it, and a repetition would find the half-done key identical.
Every definite refusal but an absent bucket is now a line `failed`, and so is a present version that cannot be read for the comparison.

**Test.** `TestEveryKindOfObjectSurvivesBothRestores` restores the results of seeded sequences of puts, uploads, copies and patches in both ways. `TestPrefixRestore` has the quota.
