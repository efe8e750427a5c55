# Bug 437: XML with many attributes exceeded a gateway's memory limit

**Found by** an independent model, testing memory under load.

**Symptom.** Four connections repeated a DeleteObjects whose root element had 480,000 attributes, in 1.9 MB. A gateway exceeded its 512 MiB.

**Cause.** A document is charged eight times its length. `encoding/xml` builds all attributes of a tag, at 48 bytes for each 4 of input and in a growing slice, before the schema can refuse the first.

**Fix.** The decoder's input counts the equals signs of each tag, and fails with `MalformedXML` beyond 64. Text, CDATA, comments and processing instructions are not counted.

**Test.** `TestAttributeLimitAppliesWhileEachTagIsRead` in `internal/gateway/s3`. On real processes `15bf3d2` exceeded the limit. With the fix the gateway refused 1,707 such requests in 15 s, and peaked at 321 MiB.

**Cost.** An element with over 64 namespace declarations is now refused. All other attributes already were.
