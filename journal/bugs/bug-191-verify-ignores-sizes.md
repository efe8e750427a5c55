# Bug 191: `tenure verify` passed a store that reported wrong sizes

**Found by** an independent model, as a lead. A mock store reproduced it.

**How it showed.** A store that listed objects with a size of 0, or answered HEAD with half of the size, kept every promise in the report. Tools that synchronize files decide by those sizes.

**Cause.** The history recorded only the ETag of a listed entry or a HEAD.

**Fix.** It also records the size that each PutObject sent, and that each GET, HEAD and listing reported. Two sizes for one ETag of a key violate P3.

**Test.** `TestEachDefectBreaksItsPromise`, with the defects `DefectWrongListedSize` and `DefectWrongHeadSize`. Both passed the verification before the fix.

**Cost.** The file of `--history` has a new member, `size`.
