# Bug 111: two retries across an upgrade from the first releases got another answer

**Found by** an independent model, testing upgrades.

| Request | Its retry got | Cause | Fix |
|---|---|---|---|
| A lifecycle with a top-level `Prefix`, which format 1 or 2 had accepted | `IdempotencyParameterMismatch` | Format 3 added fields for the form of a rule, and the fingerprint is a hash of the encoding | If the recorded fingerprint is that of the rules without those fields, the retry takes it |
| A conditional CreateMultipartUpload of format 1 | The upload's ID without its suffix | That release's gateway appended the conditions to the ID | The owner, which already moves those conditions into the upload, records the ID with the suffix |

**Test.** `TestRetryOfAnEarlierReleasesLifecycleRulesGetsItsOutcome` and `TestRetryOfFormat1CreateUploadKeepsItsCondition`.

**Cost.** Under one ID, the same rules in another form may count as a retry. An upload that has already ended no longer shows its format, so that retry gets the ID without the suffix.
