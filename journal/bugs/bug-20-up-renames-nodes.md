# Bug 20: `tenure up` dropped servers that held data

**Found by** two independent models, testing the operator's tools.

**How it showed.** After `storage-1` and `storage-2` of five were drained and removed as the manual says, `tenure up` wrote a file with `storage-1` to `storage-3`. 21 and 41 of 100 objects answered 503.
With backend servers the cluster did not start.

**Cause.** `up` counted the tables of each role and named its nodes 1 to N. Its check for omitted servers compared positions, so it saw nothing.

**Fix.** Nodes keep the names that the file has. Added ones are numbered above the highest, since the cluster keeps a removed name drained. A lower count omits the last tables, which is what the check examines.

**Test.** `TestNodesKeepTheirNamesAfterOthersWereRemoved`, for all four roles. It failed for each before the fix.

**Cost.** None.
