# Bug 436: uncommitted patches exceeded a metadata server's memory limit

**Found by** an independent model, testing memory under load.

**Symptom.** Eight documents of 4 MB got 20 small patches/s while two backend servers were paused. Their owner exceeded its 512 MiB in about 4 s.

**Cause.** A patch group lives until its commit, and the key's next group does not wait for that. Each group kept its encoded body in the last member's request, which is charged only for the patch.
The test showed a second cause: a group also kept its parsed document after the cache had evicted it and released its budget.

**Fix.** The group clears the body once it is decided, and eviction clears the document.

**Test.** `TestUncommittedPatchesKeepNeitherBodiesNorEvictedDocuments` in `internal/metadata` fails without either change.
On real processes, with a pause of 9 s, `15bf3d2` exceeded the limit with one owner and with two. With the fix they peaked at 89 to 99 MiB, and no patch got an error. Without a pause the peaks were 89 MiB before and 80 MiB after.

**Cost.** None measured.
