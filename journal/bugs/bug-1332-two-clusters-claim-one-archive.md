# Bug 1332: two clusters claimed one empty archive (fixed)

**Found by** an independent model. Two `backup start` commands at once both succeeded, and a restore then served the other cluster's objects.

**Cause.** The header was read and then written without a condition. No reader compared a restore point with the header.

**Fix.** A cluster stores a file under `owners/`, and writes the header only if it then lists no other (R63). If both find the other's, both fail, and withdraw their files. `If-None-Match` and `link` lost, since some services ignore the first and some mounts lack the second.
Every read of a point compares its creation ID with the header's, which also covers archives that are mixed already: a restore skips such a point, `verify` names it, and pruning refuses to rely on it.
The cost is two more calls for a new archive, and a second read of the selected point. The claim needs cluster version 13.

**Test.** `TestOnlyOneClusterClaimsAnArchive` and `TestPointOfAnotherClusterIsNeverSelected`.
